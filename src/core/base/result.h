#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <variant>

#include "core/base/check.h"

namespace weft {

enum class ErrorCode : uint8_t {
  kInvalid,      // The request itself is wrong.
  kRefused,      // The destination is not known to this host.
  kMismatch,     // Ranks disagree about what they are doing.
  kTimedOut,     // No progress for as long as the caller allowed.
  kPeerLost,     // A rank, or its memory, is gone.
  kAborted,      // Somebody gave up on purpose.
  kUnavailable,  // A daemon, a port or a controller cannot be had.
  kStorage,      // A disk is full or failing, or a file changed.
  kExcluded,     // A group goes on without this rank. No group fails with it.
};

// An operating failure. The message says what happened, to whom, and what to do.
struct Error {
  ErrorCode code = ErrorCode::kInvalid;
  std::string message;
  std::optional<uint16_t> culprit;  // The host to look at first, if the message blames one.
  bool culprit_is_guess = false;    // It was only waited for, so no vote holds this against it.
  bool culprit_was_out = false;     // A guess rests on an outage. Only the host that made it knows.
};

template <typename Value = std::monostate>
class [[nodiscard]] Result {
 public:
  Result() = default;
  Result(Value value) : state_(std::move(value)) {}
  Result(Error error) : state_(std::move(error)) {}

  bool ok() const { return state_.index() == 0; }
  explicit operator bool() const { return ok(); }

  Value& operator*() { return *checked(std::get_if<0>(&state_)); }
  const Value& operator*() const { return *checked(std::get_if<0>(&state_)); }
  Value* operator->() { return &**this; }
  const Value* operator->() const { return &**this; }
  const Error& error() const { return *checked(std::get_if<1>(&state_)); }

 private:
  template <typename Part>
  static Part* checked(Part* part) {
    WEFT_CHECK(part != nullptr);
    return part;
  }

  std::variant<Value, Error> state_;
};

// Success is `return {};`.
using Status = Result<>;

}  // namespace weft
