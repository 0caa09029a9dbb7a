#pragma once

#include <filesystem>
#include <map>
#include <memory>

#include "daemon/clients/closer_process.h"
#include "daemon/clients/outcome_loader.h"
#include "daemon/clients/reserved_places.h"
#include "daemon/clients/session.h"
#include "daemon/clients/socket_access.h"
#include "io/event_loop.h"
#include "io/subordinate_ids.h"

namespace weft::clients {

// Serves a host's applications. It calls the Host from the loop's handlers, so after each
// turn of the loop its owner must look at the Host again, and call deliver_completions().
//
// It keeps nothing on disk. Destroying it fails no group: the clients wait for the next daemon.
class ClientServer {
 public:
  // It goes on from what the last daemon and its clients have left in `records`, and beside the
  // socket. With a salt it serves tenants too: see User.
  static Result<std::unique_ptr<ClientServer>> start(EventLoop& loop, const Daemon& daemon,
                                                     RecordTable& records,
                                                     const std::filesystem::path& socket,
                                                     const std::optional<FabricKey>& salt);
  ~ClientServer();

  void deliver_completions(Instant now);

  // When a client last sent anything.
  Instant last_served() const { return last_served_; }
  Instant last_asked() const { return last_asked_; }  // Pings do not count.

  const GroupTable& groups() const { return groups_; }

 private:
  struct Connection {
    Kept kept;  // Of a tenant's socket. First, so that it goes last.
    ReservedPlaces::Holder holder;
    std::unique_ptr<Session> session;
    std::unique_ptr<Watch> watch;  // None while the client is paused.
    uint32_t events = 0;           // That it is watched for.
  };

  ClientServer(EventLoop& loop, const Daemon& daemon, RecordTable& records,
               std::unique_ptr<PresenceWatch> presences, std::filesystem::path path,
               Descriptor listener, const std::optional<FabricKey>& salt);

  void prepare_for_tenants();
  void accept_clients();
  bool accept_client();
  Result<User*> identify(int socket);
  User& user_with(UserId id);
  std::shared_ptr<Share> share_of(UserId tenant);
  Status check_room_for(const User& user, pid_t process) const;
  void watch(Connection& connection);
  bool poll_rings();
  void stop_polling();
  enum class Source { kRing, kRingAndSocket };
  void serve(Connection& connection, Source source);
  bool serve_one(Connection& connection);
  void release_attachments(Connection& connection, Received& received);
  void pause(Connection& connection);
  void resume_clients();
  void drop(Session& session);
  void hang_up(Descriptor socket, const User* user, Kept kept = {}, ClientPlace place = {});
  void expire();
  void pass_on_aborts(const std::set<GroupId>& groups);
  void stop_overdrawn_clients();

  EventLoop& loop_;
  Daemon daemon_;
  std::filesystem::path path_;
  Kept kept_listener_;  // Connections that wait to be accepted can hold descriptors too.
  Descriptor listener_;
  Watch listener_watch_;
  Timer listener_rest_;
  Timer resumption_;
  bool has_paused_ = false;
  std::optional<FabricKey> salt_;
  std::map<UserId, User> users_;
  std::map<UserId, std::shared_ptr<Share>> shares_;
  std::shared_ptr<SubordinateIds> subordinate_ids_;  // The host's file service has it too.
  ReservedPlaces places_;
  Timer end_of_reservations_;
  SocketAccess access_;
  Closer sockets_;                     // For connections that are no tenant's.
  std::unique_ptr<HoleFiller> holes_;  // Null if no tenant is served.
  Reclaimer reclaimer_;
  AbortLogs aborts_;
  GroupTable groups_;
  FileDispatcher files_;
  OutcomeLoader saved_outcomes_{loop_, daemon_};
  Instant last_served_{};
  Instant last_asked_{};
  Instant next_expiry_ = kNever;
  Timer expiry_;
  std::map<int, Connection> connections_;
  std::map<int, Connection*> polled_;  // Those of them that need not wake the loop.
  std::unique_ptr<char[]> buffer_;
};

}  // namespace weft::clients
