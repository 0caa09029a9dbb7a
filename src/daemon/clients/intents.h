#pragma once

#include <deque>
#include <filesystem>
#include <functional>
#include <map>
#include <set>
#include <vector>

#include "client_protocol/send_intent.h"
#include "core/base/disk.h"
#include "core/files/file_request.h"

namespace weft::clients {

// The daemon's side of its clients' intents: see send_intent.h.
class Intents {
 public:
  using Found = std::vector<std::pair<UserId, LeftSend>>;

  explicit Intents(Disk& disk) : disk_(disk) {}

  // Starts to read those that earlier daemons have left. Until this is called, none are kept.
  void keep_in(const std::filesystem::path& state, Instant now);
  bool is_loading() const { return loading_ != nullptr; }
  Found take_inherited(Instant now);  // Once, and without those that have been heard of since.

  // Makes that user's folder. Returns whether its clients should write intents.
  bool prepare_for(UserId user, Instant now);

  // An order has come, so an intent that was released for an earlier one is needed again.
  void hold(UserId user, const LeftSend& send);
  // It is to go once advance() hears that the disk tells of transfer `id`, or need not.
  void release(UserId user, const LeftSend& send, TransferId id);
  // Ahead of all later work on the disk. The next sync makes that durable.
  void remove(UserId user, const LeftSend& send, Instant now);

  // Returns whether it must be called again.
  bool advance(const std::function<bool(TransferId)>& is_settled, Instant now);

 private:
  Disk& disk_;
  std::filesystem::path state_;
  DiskTaskOf<Found> loading_;
  std::set<std::string> heard_of_;  // While it is loading.
  std::set<UserId> prepared_;
  std::map<UserId, std::map<std::string, TransferId>> released_;
  std::deque<SyncTask> jobs_;  // A disk may skip those that are dropped.
  SyncTask sync_;              // Of the last released ones to be removed.
};

}  // namespace weft::clients
