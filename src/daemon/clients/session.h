#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "daemon/clients/abort_logs.h"
#include "daemon/clients/file_dispatcher.h"
#include "daemon/clients/group_table.h"
#include "daemon/clients/hole_filler.h"
#include "daemon/clients/reclaimer.h"
#include "io/local_socket.h"

namespace weft::clients {

// One client's connection. Everything that it says is checked here before anything believes it.
class Session {
 public:
  struct Services {
    const Daemon& daemon;
    GroupTable& groups;
    FileDispatcher& files;
    AbortLogs& aborts;
    Reclaimer& reclaimer;
    Instant& next_expiry;  // Brought forward for each operation that may have to wait for ranks.
    HoleFiller* holes = nullptr;  // For tenants' memory.
    bool is_crowded = false;      // As this client arrives: see SlotTable.
  };

  Session(Descriptor socket, User& user, const Services& services)
      : socket_(std::move(socket)), user_(user), place_(user.take_place()), services_(services) {}

  User& user() const { return user_; }
  const ClientPlace& place() const { return place_; }
  int socket() const { return socket_.get(); }
  Descriptor take_socket() { return std::move(socket_); }

  // The client's next message. Its socket is read only when its ring is empty, so nothing that it
  // said before it went is missed.
  Received receive(std::span<char> buffer);

  // The client wakes the daemon for its first message, and then not again until after this.
  void stop_polling() const {
    if (account_ != nullptr) ring().stop_watching();
  }

  // If so, nothing may come on the socket to tell of them.
  bool has_messages_in_ring() const { return account_ != nullptr && !ring().is_empty(); }

  // Returns false for a message that the library would never send. The session is then over.
  bool handle(Received& received, Instant now);

  // Whether its further messages must stay in the socket, which holds their descriptors for free.
  bool must_wait_for_room() const;

  // Whether its client has ended in order, and so will not connect again.
  bool has_left_all() const;

  // The client has gone. Fails every group that it had not left.
  void close(Instant now);

  // Fails the client's groups, if the holes in its memory have passed its user's share. It stays
  // connected: the library takes a lost connection to mean that nobody writes to its buffers.
  void stop_if_overdrawn(Instant now);

 private:
  struct Member {
    LocalGroup* group = nullptr;
    int rank = 0;
  };

  MessageRing& ring() const { return account_->memory->table().messages; }
  bool greet(const Received& received, Instant now);
  bool name_job(std::string_view name);
  bool join(std::string_view message, Instant now);
  bool restore(std::string_view message, Instant now);
  bool submit(std::string_view message, Instant now);
  bool review_timeouts(std::string_view message, Instant now);
  bool note_output_settled(std::string_view message, Instant now);
  bool note_dependency(std::string_view message);
  bool abort(std::string_view message, Instant now);
  bool leave(std::string_view message, Instant now);
  bool ask_for_vote(std::string_view message, Instant now);
  bool order_file(Received& received, Instant now);
  bool take_failure_notice(std::string_view message, Instant now);

  // A question is answered at once, in its slot, with a number or an error. It has no answer if the
  // library would never ask it.
  template <typename Question>
  struct Asked {
    Question question;
    std::string_view tail;
    Slot& slot;
    Instant now;
  };
  using Answer = std::optional<Result<int>>;
  template <typename Question>
  bool answer(std::string_view message, Instant now);
  Answer answer_to(const Asked<FindCaller>& asked) const;
  Answer answer_to(const Asked<FindSender>& asked) const;
  Answer answer_to(const Asked<FindTag>& asked) const;
  Answer answer_to(const Asked<OfferSend>& asked) const;
  Answer answer_to(const Asked<FindHost>& asked) const;
  Answer answer_to(const Asked<SendEcho>& asked) const;

  Result<std::shared_ptr<ClientMemory>> map_memory(const Received& received);
  Status standing() const { return loans_ != nullptr ? loans_->standing() : Status(); }
  Status borrow(std::initializer_list<Loans::Bytes> parts);
  std::optional<std::string_view> pop_from_ring(std::span<char> buffer);
  std::optional<Reply> open_reply(uint32_t slot);
  Status admit(const Join& join, std::span<const HostId> hosts, Instant now);
  void attach_record(LocalGroup& group, const Join& join, bool is_replacement, Instant now);
  void release(const Member& member, Departure how, Instant now);

  Descriptor socket_;
  User& user_;
  ClientPlace place_;
  Services services_;
  std::shared_ptr<Account> account_;  // None before the greeting.
  std::shared_ptr<Loans> loans_;      // Only a tenant's has them.
  Owner owner_;
  std::map<MemberNumber, Member> members_;
  std::string job_;
};

// Tells a client why it will not be served.
void turn_away(int socket, std::string_view reason);

}  // namespace weft::clients
