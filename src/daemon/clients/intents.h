#pragma once

#include <deque>
#include <filesystem>
#include <functional>
#include <map>
#include <set>
#include <tuple>
#include <vector>

#include "client_protocol/send_intent.h"
#include "core/base/disk.h"
#include "core/files/file_request.h"

namespace weft::clients {

inline constexpr char kUnknownName[] = "(unknown)";  // In an intent that cannot be read.

// The daemon's side of its clients' intents: see send_intent.h.
class Intents {
 public:
  using Found = std::vector<std::pair<UserId, LeftSend>>;

  explicit Intents(Disk& disk) : disk_(disk) {}

  // Starts to read those that earlier daemons have left. Until this is called, none are kept.
  void keep_in(const std::filesystem::path& state, Instant now);
  bool is_loading() const { return loading_ != nullptr; }

  // Once. Each comes with whether its transfer has been heard of since.
  std::vector<std::tuple<UserId, LeftSend, bool>> take_inherited(Instant now);

  // Tells a client where to write intents, and makes that folder. Returns whether any are kept.
  bool welcome(UserId user, const std::shared_ptr<SlotTable>& client, Instant now);

  // An order has come, so an intent that was released for an earlier one is needed again.
  void hold(UserId user, const LeftSend& send);
  // It is to go once advance() hears that the disk tells of transfer `id`, or need not.
  void release(UserId user, const LeftSend& send, TransferId id);
  // Ahead of all later work on the disk. The next sync makes that durable. It also removes those
  // of the same transfer that clients have died with before they gave their orders.
  void remove(UserId user, const LeftSend& send, Instant now);
  void note_departure(UserId user) { listings_.erase(user); }

  // Returns whether it must be called again.
  bool advance(const std::function<bool(TransferId)>& is_settled, Instant now);
  Instant next_retry() const;  // When else it must be called.

 private:
  // One that could not be made, as on a full disk, is tried until it can.
  struct Folder {
    SyncTask making;
    Instant retry_at = kNever;
    bool has_failed = false;
    std::vector<std::weak_ptr<SlotTable>> waiting;
  };

  void make(UserId user, Instant now);
  bool follow_folders(Instant now);

  Disk& disk_;
  std::filesystem::path state_;
  DiskTaskOf<Found> loading_;
  std::set<std::tuple<UserId, uint64_t, HostId>> heard_of_;  // While it is loading.
  std::set<UserId> prepared_;
  // What each folder held after its user's last client had gone. Only jobs look inside.
  std::map<UserId, std::shared_ptr<std::optional<std::vector<LeftSend>>>> listings_;
  std::map<UserId, Folder> unprepared_;
  std::map<UserId, std::map<std::string, TransferId>> released_;
  std::deque<SyncTask> jobs_;  // A disk may skip those that are dropped.
  SyncTask sync_;              // Of the last released ones to be removed.
};

}  // namespace weft::clients
