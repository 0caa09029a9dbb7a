#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "core/base/durable_value.h"
#include "core/files/file_context.h"
#include "core/files/file_request.h"

namespace weft {

inline constexpr char kFailedSendsName[] = "transfers/failed";  // Of a DurableValue.

// Tells connected clients apart. Null stands for none.
using ClientTag = const void*;

struct FailedSend {
  static constexpr HostId kUnknownReceiver = 0xffff;  // The record that said so is damaged.

  TransferId id = 0;
  HostId receiver = 0;
  UserId user = kOperator;
  std::string name;
  Error error;
  std::optional<HostKey> receiver_key;
  CalendarTime time{};
  ClientTag client = nullptr;  // That sent it, and may yet look at it. It is not stored.
};

inline FailedSend failure_of(const FileRequest& request, Error error) {
  return {request.id,   request.receiver, request.user,
          request.name, std::move(error), request.receiver_key};
}

// Stands for the send, or the sends, of which only the file at `path` could have told.
FailedSend failure_to_read(HostId self, TransferId id, const std::string& path,
                           const std::string& reason);

inline std::string name_of_receiver(HostId receiver) {
  return receiver == FailedSend::kUnknownReceiver ? "(unknown)" : host_name(receiver);
}

// Keeps the failure of every send, whoever was waiting for it, until an application has been told,
// or the transfer has been sent again, cancelled or found saved.
class FailedSends {
 public:
  // Beyond this the user with the most loses its oldest, so that nobody pushes out another's.
  // The list then says how many it has lost. Failures of connected clients are counted apart, since
  // most of those are about to be seen.
  static constexpr size_t kMost = 4096;

  using Listener = std::function<void(const FailedSend&)>;

  explicit FailedSends(FileContext& context)
      : context_(context), record_(context.disk, kFailedSendsName) {}

  // It also hears of those that this incarnation has added already.
  void set_listener(Listener listener);

  // Says which connected client, if any, has sent a transfer that is failing.
  void set_client_finder(std::function<ClientTag(TransferId)> find) {
    client_of_ = std::move(find);
  }
  void note_gone(ClientTag client);

  // Takes over those of earlier incarnations. Nothing is written before this.
  void load(const DurableValue::Found& found, Instant now);
  bool is_loaded() const { return is_loaded_; }

  // Whether a power cut would leave all that are still listed, or those of one transfer.
  bool is_saved() const { return failures_.lower_bound(saved_up_to_) == failures_.end(); }
  bool is_saved(TransferId id) const;

  // Whether the disk has work left for the list, as after a failure was forgotten.
  bool is_storing() const { return stores_due_ > 0 || record_.deadline() != kNever; }

  void add(FailedSend failure, Instant now);

  // Removes the send's journal once its failure is saved, so that a power cut leaves one of them.
  void add_in_place_of_journal(FailedSend failure, Instant now);

  // An application has been told of it, or has cancelled the transfer.
  void forget(TransferId id, HostId receiver, Instant now);

  // For a cancellation that no receiver can answer, because it has left the cabling.
  void forget_if_receiver_has_left(TransferId id, Instant now);

  // Both forget it too. The first must come before the new send writes its journal. The second
  // spares a mismatch, since the file that is saved under the identity is then another.
  void note_sent_again(TransferId id, HostId receiver, Instant now);
  void note_saved(TransferId id, HostId receiver, Instant now);

  const FailedSend* find(TransferId id) const;  // The latest, whichever its receiver.
  const FailedSend* find(TransferId id, HostId receiver) const;

  // Those of the last week, each with its age, the latest first.
  std::vector<std::pair<const FailedSend*, Duration>> recent(Instant now) const;

  // Nobody can clear the count of those for which there was no room.
  bool is_operators_to_clear(const FailedSend& listed) const {
    return listed.user == kOperator && &listed != &in_place_of_dropped_;
  }

  // Unknown once another host has its number.
  HostId receiver_to_show(const FailedSend& failure) const;

  void advance(Instant now);
  Instant deadline() const { return std::min(record_.deadline(), retry_at_); }

 private:
  using Number = uint64_t;  // Grows with each failure. Those below kFirstOwn are inherited.
  static constexpr Number kFirstOwn = 2 * kMost;

  struct Allowance {
    std::map<UserId, std::set<Number>> by_user;
    size_t used = 0;
  };

  Allowance& allowance_of(const FailedSend& failure) {
    return failure.client != nullptr ? of_connected_ : of_gone_;
  }
  void insert(Number number, FailedSend failure);
  FailedSend erase(Number number);
  void note_dropped(uint64_t count, CalendarTime time);
  std::vector<Number> numbers_of(TransferId id) const;
  bool is_to(const FailedSend& failure, HostId receiver) const;
  bool has_receiver_left(const FailedSend& failure) const;
  void settle(Number number, Instant now);
  void note_change();
  void retry_store();
  void remove_journal(TransferId id, Instant now);

  FileContext& context_;
  DurableValue record_;
  Listener listener_;
  std::function<ClientTag(TransferId)> client_of_;
  std::map<Number, FailedSend> failures_;
  std::map<std::pair<TransferId, HostId>, Number> by_transfer_;
  Allowance of_connected_;
  Allowance of_gone_;
  uint64_t dropped_ = 0;
  FailedSend in_place_of_dropped_;
  std::map<TransferId, Number> journals_;  // That are yet to be removed, with their failures.
  Number next_number_ = kFirstOwn;
  Number stored_up_to_ = kFirstOwn;
  Number saved_up_to_ = kFirstOwn;
  int stores_due_ = 0;
  Instant retry_at_ = kNever;  // Of a store that has failed.
  bool is_loaded_ = false;
};

}  // namespace weft
