#pragma once

#include <list>
#include <memory>
#include <string_view>

#include "core/files/failed_sends.h"
#include "daemon/clients/abort_logs.h"
#include "daemon/clients/intents.h"
#include "daemon/clients/local_group.h"
#include "daemon/clients/user.h"
#include "io/event_loop.h"

namespace weft::clients {

// Sees to it that no client's send vanishes before the file service has it on disk.
//
// Until then, a send is in its client's memory, which outlives the client, and if that lasts also
// in its user's log, which outlives the daemon. It leaves the log only once its journal or its
// failure is saved. The same goes for its intent, which outlives a power cut too, but which a
// client can write only while it reaches the state directory.
class SendRecords {
 public:
  SendRecords(EventLoop& loop, const Daemon& daemon, AbortLogs& logs);

  // Records the sends whose intents earlier daemons have left. `user_with` gives null for a user
  // whom this daemon does not serve.
  using UserFinder = std::function<const User*(UserId)>;
  void take_over_intents(const std::filesystem::path& state, UserFinder user_with, Instant now);
  Intents& intents() { return intents_; }
  void welcome(const User& user, const Account& account, Instant now);  // See Intents::welcome.

  // See FileRequest::note_journaled.
  void note_journaled(UserId user, const LeftSend& send, Instant now);

  // The file service has taken this order.
  void note_taken(const FileRequest& request, const Reply& reply, Instant now);

  // To be called before the send's slots can be used again.
  void note_end(TransferId id, Instant now);

  // The client of an order that the file service has yet to take has gone.
  void note_left(FileRequest& request);

  // Ends such an order, and records its failure unless it was cancelled.
  void fail(const FileRequest& request, const Reply& reply, const Error& error, Instant now);

  // Why an order fails whose library has taken it back, or whose client has gone.
  Error loss_of(const Slot& slot, std::string_view name) const;

  // Records the sends that a client has gone without giving to this daemon.
  void collect_from(const User& user, const Account& account, Instant now);

  // Records a send that was left to an earlier daemon.
  void record_loss(const User& user, const LeftSend& send, Instant now);

  void take_notice(const User& user, const Account& account, const FailureNotice& notice,
                   std::string_view name, Instant now);

  // Answers an order of the kind kFindFileFailure.
  void find_failure(const User& user, const FileOrder& order, const Reply& reply) const;

 private:
  // An order that the file service has taken, and has yet to journal.
  struct Unjournaled {
    TransferId id = 0;
    UserId user = kOperator;  // It holds this user's log, as an order does whose client has gone.
    std::shared_ptr<SendNotes> notes;
    LeftSend send;
  };

  FailedSends& failures() const { return daemon_.host.files().failures(); }
  Error loss(std::string_view name, std::string_view reason) const;
  void record(const User& user, const LeftSend& send, Error error, Instant now,
              ClientTag client = nullptr);
  void follow_disk(Instant now);
  void follow_intents(Instant now);
  void look_again(Instant now);

  const Daemon& daemon_;
  AbortLogs& logs_;
  Intents intents_{daemon_.host.files().disk()};
  UserFinder user_with_;
  std::list<Unjournaled> unjournaled_;
  Timer timer_;
  bool is_timer_set_ = false;
};

}  // namespace weft::clients
