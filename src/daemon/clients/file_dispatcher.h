#pragma once

#include <list>
#include <map>
#include <string_view>

#include "core/files/file_request.h"
#include "daemon/clients/local_group.h"
#include "daemon/clients/user.h"
#include "io/descriptor.h"
#include "io/disk/directory_disk.h"
#include "io/event_loop.h"

namespace weft::clients {

// Hands clients' orders to the host's file service, and its completions to whoever still waits.
class FileDispatcher {
 public:
  FileDispatcher(EventLoop& loop, const Daemon& daemon)
      : daemon_(daemon), proof_timer_(loop, [this, &loop] { follow_proofs(loop.now()); }) {}

  // Without a `source`, it is a question. If the file is to be sent, the descriptor is taken.
  void order(const User& user, const FileOrder& order, std::string_view name, Descriptor& source,
             Reply reply, Instant now);
  void hand_out_completions();

  // The client has gone. Its transfers go on.
  void forget(const Account& account);

 private:
  struct Waiter {
    Reply reply;
    FileAction action = FileAction::kSend;
    CallerId caller = kNoCaller;
  };

  // An order whose descriptor another thread is examining, since its file system may be hung.
  struct Unproven {
    FileRequest request;
    Reply reply;
    DiskTaskOf<ProvenSource> proof;
    bool is_awaited = true;
    bool is_cancelled = false;  // The receiver has yet to say whether that was in time.
  };

  void follow_proofs(Instant now);
  bool settle(Unproven& order, Instant now);
  void cancel_unproven(const FileCompletion& cancellation);
  void submit(FileRequest request, Reply reply, bool is_awaited, Instant now);
  void complete(const FileCompletion& completion);

  const Daemon& daemon_;
  std::multimap<TransferId, Waiter> waiters_;
  CallerId last_caller_ = kNoCaller;
  std::list<Unproven> unproven_;
  Timer proof_timer_;
};

}  // namespace weft::clients
