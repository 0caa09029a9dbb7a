#pragma once

#include <algorithm>
#include <array>
#include <memory>
#include <sstream>
#include <stdexcept>
#include <string>
#include <vector>

#include "receipt.h"
#include "weft.h"

namespace weft::pytorch {

// Reaches Python as the exception for its status. WEFT_PENDING stands for a wait that has run out.
class Error : public std::runtime_error {
 public:
  // backward() makes a plain RuntimeError of what(), so that begins with the exception's name.
  Error(weft_status status, const std::string& message)
      : std::runtime_error(name_of(status) + ": " + message), status_(status), message_(message) {}

  weft_status status() const { return status_; }
  std::string name() const { return name_of(status_); }
  const std::string& message() const { return message_; }

  // PyTorch reads this only to pass the error on, as from a future to the caller of backward().
  const char* what() const noexcept override {
    sign_receipts();
    return std::runtime_error::what();
  }

  // For the failures of which it tells. The first is for that of its own call.
  const std::vector<std::shared_ptr<Receipt>>& receipts() const { return receipts_; }
  void add_receipt(const std::shared_ptr<Receipt>& receipt) {
    if (std::ranges::count(receipts_, receipt) == 0) receipts_.push_back(receipt);
  }
  void sign_receipts() const noexcept {
    for (const std::shared_ptr<Receipt>& each : receipts_) each->sign();
  }

  Error reworded(const std::string& message) const {
    Error same(status_, message);
    same.receipts_ = receipts_;
    return same;
  }

 private:
  static std::string name_of(weft_status status) {
    static constexpr std::array kNames = {
        "",         "StillPending", "Invalid",     "Refused", "Mismatch", "TimedOut",
        "PeerLost", "Aborted",      "Unavailable", "Storage", "Excluded"};
    return std::string(static_cast<size_t>(status) < kNames.size() ? kNames[status] : "") + "Error";
  }

  weft_status status_;
  std::string message_;
  std::vector<std::shared_ptr<Receipt>> receipts_;
};

template <typename... Parts>
Error error(weft_status status, const Parts&... parts) {
  std::ostringstream text;
  (text << ... << parts);
  return {status, text.str()};
}

// For a call that is wrong in itself, before anything has been started.
template <typename... Parts>
void require(bool holds, const Parts&... parts) {
  if (!holds) throw error(WEFT_INVALID, parts...);
}

inline void check(weft_status status) {
  if (status != WEFT_OK) throw Error(status, weft_last_error());
}

}  // namespace weft::pytorch
