#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "core/base/durable_value.h"
#include "core/files/file_context.h"
#include "core/files/file_request.h"

namespace weft {

inline constexpr char kFailedSendsName[] = "transfers/failed";  // Of a DurableValue.

struct FailedSend {
  TransferId id = 0;
  HostId receiver = 0;
  UserId user = kOperator;
  std::string name;
  Error error;
  CalendarTime time{};
};

inline FailedSend failure_of(const FileRequest& request, Error error) {
  return {request.id, request.receiver, request.user, request.name, std::move(error)};
}

// Keeps the failures of sends that no application has been told of, for whoever asks later.
class FailedSends {
 public:
  // Beyond this the user with the most loses its oldest, so that nobody pushes out another's.
  static constexpr size_t kMost = 4096;

  using Listener = std::function<void(const FailedSend&)>;

  explicit FailedSends(FileContext& context)
      : context_(context), record_(context.disk, kFailedSendsName) {}

  void set_listener(Listener listener) { listener_ = std::move(listener); }

  // Takes over those of earlier incarnations. Nothing is written before this.
  void load(const DurableValue::Found& found, Instant now);
  bool is_loaded() const { return is_loaded_; }

  void add(FailedSend failure, Instant now);

  // Removes the send's journal once its failure is saved, so that a power cut leaves one of them.
  void add_in_place_of_journal(FailedSend failure, Instant now);

  // The transfer has been sent again, cancelled, or found saved after all.
  void forget(TransferId id, Instant now);

  const FailedSend* find(TransferId id) const;

  // Those of the last week, each with its age, the latest first.
  std::vector<std::pair<const FailedSend*, Duration>> recent(Instant now) const;

  void advance(Instant now);
  Instant deadline() const { return record_.deadline(); }

 private:
  void remove_journal(TransferId id, Instant now);

  FileContext& context_;
  DurableValue record_;
  Listener listener_;
  std::vector<FailedSend> failures_;  // The oldest first.
  std::set<TransferId> journals_;     // That are yet to be removed.
  bool is_loaded_ = false;
  bool has_changed_ = false;  // Since they were last stored.
};

}  // namespace weft
