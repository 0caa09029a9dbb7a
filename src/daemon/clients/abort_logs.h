#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <vector>

#include "client_protocol/abort_log.h"
#include "client_protocol/slot.h"
#include "core/base/users.h"
#include "io/worker.h"

namespace weft::clients {

// The daemon's side of the users' logs of aborts: see abort_log.h.
//
// Whoever may write to a file can make it any size. So only the operator's lies in the daemon's
// folder. A tenant's is a link from there into /dev/shm, where tenants can write anyway.
class AbortLogs {
 public:
  // Finds the logs that earlier daemons have handed out.
  void keep_in(const std::filesystem::path& folder);

  // For a client of this user. Not open if the log cannot be had.
  std::shared_ptr<const Descriptor> lend(UserId user);

  // Keeps a log that is lent, for a send that outlives its client.
  void hold(UserId user);

  // Once for each hold(), and for each lend() when the client has gone and all its messages have
  // been read.
  void take_back(UserId user);

  // What the clients of earlier daemons have left.
  std::map<UserId, std::vector<LoggedAbort>> read_inherited() const;

  // The sends that they left to a daemon which never woke. Each is settled by this.
  std::vector<std::pair<UserId, LeftSend>> take_lost_sends();

  // This daemon has journaled that send, or saved its file.
  void erase(UserId user, SendNotes& send);

  // It has failed that send, whose entry stays until erase_settled(): once the failure is saved.
  void settle(UserId user, SendNotes& send);
  void settle(UserId user, const LogEntry& entry);
  bool has_settled() const { return !settled_.empty(); }
  void erase_settled();

  // None of those clients has a rank any more of which this daemon has not heard.
  void drop_inherited();

 private:
  struct Log {
    std::filesystem::path path;
    size_t holders = 0;
  };

  std::filesystem::path entry_of(UserId user) const { return folder_ / std::to_string(user); }
  std::filesystem::path make_log(UserId tenant);
  void erase(UserId user, std::vector<LogEntry> entries);

  std::filesystem::path folder_;
  // Kept open, since even closing a copy would wait for a disk that hangs.
  std::shared_ptr<Descriptor> operators_ = std::make_shared<Descriptor>();
  std::map<UserId, Log> tenants_;
  std::map<UserId, std::vector<LogEntry>> settled_;  // Each user counts as a holder.
  std::vector<UserId> inherited_;                    // Tenants. Each counts as a holder.
  Worker linker_{true};                              // The folder's disk may be slow.
  Worker remover_{true};                             // A tenant can make any work on its file slow.
};

}  // namespace weft::clients
