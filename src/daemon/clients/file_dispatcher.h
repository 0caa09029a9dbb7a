#pragma once

#include <list>
#include <map>
#include <set>
#include <string_view>
#include <tuple>

#include "core/files/file_request.h"
#include "daemon/clients/abort_logs.h"
#include "daemon/clients/local_group.h"
#include "daemon/clients/send_records.h"
#include "daemon/clients/user.h"
#include "io/descriptor.h"
#include "io/disk/directory_disk.h"
#include "io/event_loop.h"

namespace weft::clients {

// Hands clients' orders to the host's file service, and its completions to whoever still waits.
// A client's sends to one name reach the service in the order in which they came.
class FileDispatcher {
 public:
  FileDispatcher(EventLoop& loop, const Daemon& daemon, AbortLogs& logs);
  FileDispatcher(const FileDispatcher&) = delete;

  // Without a `source`, it is a question. If the file is to be sent, the descriptor is taken.
  void order(const User& user, const FileOrder& order, std::string_view name, Descriptor& source,
             Reply reply, Instant now);
  void hand_out_completions();

  // For an order to send whose descriptor has not arrived.
  void refuse(const User& user, const FileOrder& order, std::string_view name, const Reply& reply,
              const Error& error, Instant now);

  SendRecords& records() { return records_; }

  // A detached order that finds no place is always kept, with its descriptor, since nobody is
  // left to give it again. To bound those, its client must not be read while this is false.
  static bool has_room_for_detached(const User& user);

  // The client has gone. Its transfers go on, but not those whose descriptors it has kept.
  void forget(const User& user, const Account& account, Instant now);

 private:
  struct Waiter {
    Reply reply;
    FileAction action = FileAction::kSend;
    CallerId caller = kNoCaller;
    HostId receiver = 0;
    std::string name;
  };

  // An order to send that the file service has yet to see. It waits for one of the host's places,
  // and then for another thread to examine its descriptor, since its file system may be hung.
  struct Order {
    FileRequest request;
    Reply reply;
    User user;
    Instant advanced_at;
    std::shared_ptr<Descriptor> source;  // In line: none if the client will give the order again.
    DiskTaskOf<ProvenSource> proof;      // Null once it waits only for earlier sends to its name.
    bool is_cancelled = false;           // The receiver has yet to say whether that was in time.
  };

  // One client's sends to one name.
  using Sequence = std::tuple<const Account*, HostId, std::string>;

  static Sequence sequence_of(const FileRequest& request, const Reply& reply) {
    return {&reply.account(), request.receiver, request.name};
  }
  std::set<Sequence> offered_sequences();

  // Of the host's places for sends, or of a user's.
  size_t places_used() const;
  size_t places_used_by(const User& user) const;
  bool fits(const User& user, size_t own, size_t used) const;
  bool has_place_for(const User& user, const FileRequest& request) const;
  void join_line(const User& user, FileRequest request, Descriptor& source, Reply reply,
                 bool was_offered, Instant now);
  void follow_line(Instant now);
  void offer_places(Instant now);
  void take_place(Order order, Instant now);
  void follow_proofs(Instant now);
  Status follow_proof(Order& order, const Order* earlier, Instant now) const;
  ClientTag client_of(TransferId id) const;
  void cancel_unbegun(const FileCompletion& cancellation);
  void submit(FileRequest request, Reply reply, Instant now);
  void complete(const FileCompletion& completion);

  // The file service asks through this, since either of the two may end first.
  const std::shared_ptr<FileDispatcher*> self_ = std::make_shared<FileDispatcher*>(this);
  const Daemon& daemon_;
  const size_t places_;
  SendRecords records_;
  std::multimap<TransferId, Waiter> waiters_;
  CallerId last_caller_ = kNoCaller;
  std::map<uint64_t, Order> unproven_;  // In the order in which they got their places.
  uint64_t places_given_ = 0;
  Timer proof_timer_;
  std::list<Order> line_;                    // Bounded by the clients' requests.
  std::map<const Slot*, Sequence> offered_;  // Orders that their clients have yet to give again.
  Instant send_ended_at_;
  Timer line_timer_;
};

}  // namespace weft::clients
