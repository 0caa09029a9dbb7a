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
      : daemon_(daemon),
        proof_timer_(loop, [this, &loop] { follow_proofs(loop.now()); }),
        line_timer_(loop, [this, &loop] { follow_line(loop.now()); }) {}

  // Without a `source`, it is a question. If the file is to be sent, the descriptor is taken.
  void order(const User& user, const FileOrder& order, std::string_view name, Descriptor& source,
             Reply reply, Instant now);
  void hand_out_completions();

  // A bequeathed order that finds no place is always kept, with its descriptor, since nobody is
  // left to give it again. To bound those, its client must not be read while this is false.
  static bool has_room_for_bequests(const User& user);

  // The client has gone. Its transfers go on, but not those whose descriptors it has kept.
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
    UserId share = kOperator;
    bool is_awaited = true;
    bool is_cancelled = false;  // The receiver has yet to say whether that was in time.
  };

  // An order that waits for one of the host's places.
  struct InLine {
    FileRequest request;
    Reply reply;
    User user;
    Instant advanced_at;
    std::shared_ptr<Descriptor> source;  // None if the client will give the order again.
    bool is_awaited = true;
    bool is_cancelled = false;
  };

  // Of the host's places for sends, or of a user's.
  size_t places_used() const;
  size_t places_used_by(const User& user) const;
  bool has_place_for(const User& user, const FileRequest& request) const;
  void join_line(const User& user, FileRequest request, Descriptor& source, Reply reply,
                 Instant now);
  void follow_line(Instant now);
  void offer_places(Instant now);
  void take_place(InLine order, Instant now);
  void follow_proofs(Instant now);
  bool settle(Unproven& order, Instant now);
  void cancel_unbegun(const FileCompletion& cancellation);
  void submit(FileRequest request, Reply reply, bool is_awaited, Instant now);
  void complete(const FileCompletion& completion);

  const Daemon& daemon_;
  std::multimap<TransferId, Waiter> waiters_;
  CallerId last_caller_ = kNoCaller;
  std::list<Unproven> unproven_;
  Timer proof_timer_;
  std::list<InLine> line_;  // Bounded by the clients' requests.
  Instant send_ended_at_;
  Timer line_timer_;
};

}  // namespace weft::clients
