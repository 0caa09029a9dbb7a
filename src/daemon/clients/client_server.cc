#include "daemon/clients/client_server.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <algorithm>

#include "io/clock.h"
#include "io/process.h"

namespace weft::clients {
namespace {

constexpr size_t kMostClients = 256;

// Each greedy tenant halves what is left of those, so a shared daemon has more in reserve. They are
// for a tenant's first clients, enough for one job, and the last of them for the operator. All of
// them together take three quarters of a process's 128 TiB of addresses.
constexpr size_t kMostReservedClients = 1280;
constexpr size_t kLeastReservedClients = 128;
constexpr size_t kFirstClients = 8;
constexpr size_t kOperatorsClients = 16;

// After a restart. Clients try every 50 ms, so this is ample even on a machine that is overloaded.
constexpr Duration kLongestReservation = 30s;

// Two for each client, and as many again are left for files.
constexpr size_t kDescriptorsPerPlace = 4;

// A client that floods gets no more than this before the link, and the others, have their turn.
constexpr int kMessagesPerTurn = 16;
constexpr int kClientsPerTurn = 32;
constexpr size_t kMostPolledRings = 16;

// With this many of its user's waiting to be closed, a client that passes more descriptors is
// paused. With the larger number, so are all that user's clients.
constexpr size_t kMostDescriptorsWaiting = 16;
constexpr size_t kMostDescriptorsStuck = 256;
constexpr Duration kPause = 5ms;

size_t count_shared_places() {
  rlimit descriptors{};
  getrlimit(RLIMIT_NOFILE, &descriptors);
  return std::clamp<size_t>(descriptors.rlim_cur / kDescriptorsPerPlace,
                            kMostClients + kLeastReservedClients,
                            kMostClients + kMostReservedClients);
}

// In a process with threads, the kernel waits several milliseconds whenever its table of
// descriptors has to grow. It never shrinks, so it is grown once, before any packet moves.
void grow_descriptor_table(const Descriptor& any, bool is_shared) {
  const size_t places = is_shared ? count_shared_places() : kMostClients;
  const Descriptor highest(fcntl(any.get(), F_DUPFD_CLOEXEC, kDescriptorsPerPlace * places - 1));
}

}  // namespace

Result<std::unique_ptr<ClientServer>> ClientServer::start(EventLoop& loop, const Daemon& daemon,
                                                          RecordTable& records,
                                                          const std::filesystem::path& socket,
                                                          const std::optional<FabricKey>& salt) {
  auto presences = PresenceWatch::open(socket.parent_path());  // Before any client can connect.
  Result<Descriptor> listener = listen_at(socket);
  if (!listener) {
    return Error{ErrorCode::kUnavailable, fmt::format("{} cannot listen for applications at {}",
                                                      daemon.name(), listener.error().message)};
  }
  if (salt && chmod(socket.c_str(), 0666) != 0) {
    return system_error("cannot share " + socket.string());
  }
  grow_descriptor_table(*listener, salt.has_value());
  return std::unique_ptr<ClientServer>(new ClientServer(loop, daemon, records, std::move(presences),
                                                        socket, std::move(*listener), salt));
}

ClientServer::ClientServer(EventLoop& loop, const Daemon& daemon, RecordTable& records,
                           std::unique_ptr<PresenceWatch> presences, std::filesystem::path path,
                           Descriptor listener, const std::optional<FabricKey>& salt)
    : loop_(loop),
      daemon_(daemon),
      path_(std::move(path)),
      kept_listener_(kOperator, listener, Kept::Kind::kOwnSocket),
      listener_(std::move(listener)),
      listener_watch_(loop, listener_.get(), [this](uint32_t) { accept_clients(); }),
      listener_rest_(loop, [this] { listener_watch_.change(EPOLLIN); }),
      resumption_(loop, [this] { resume_clients(); }),
      salt_(salt),
      places_(records, has_process_ended, read_boot_id()),
      end_of_reservations_(loop, [this] { places_.stop_reserving(); }),
      access_(loop, path_),
      groups_(daemon_, records, std::move(presences), loop.refresh_now()),
      files_(loop, daemon_, aborts_),
      expiry_(loop, [this] { expire(); }),
      buffer_(new char[kLongestMessage]) {
  loop.set_memory_poller({[this] { return poll_rings(); }, [this] { stop_polling(); }});
  if (salt_) prepare_for_tenants();
  if (places_.vacant() > 0) end_of_reservations_.set(loop.refresh_now() + kLongestReservation);
  aborts_.keep_in(path_.parent_path() / "aborts");
  for (const auto& [id, send] : aborts_.take_lost_sends()) {
    if (id == kOperator || salt_) files_.records().record_loss(user_with(id), send, loop_.now());
  }
  const std::filesystem::path state = path_.parent_path() / kStateBesideSocket;
  const auto served = [this](UserId id) {
    return id == kOperator || salt_ ? &user_with(id) : nullptr;
  };
  files_.records().take_over_intents(state, served, loop_.now());
  saved_outcomes_.load(state, served);
  expire();
}

void ClientServer::prepare_for_tenants() {
  subordinate_ids_ = std::make_shared<SubordinateIds>();
  daemon_.host.files().set_shares([ids = subordinate_ids_, &loop = loop_](UserId user) {
    if (user != kOperator) ids->refresh(loop.now());
    return ids->share_of(user);
  });
  holes_ = std::make_unique<HoleFiller>(loop_, [this] { stop_overdrawn_clients(); });
  holes_->keep_count_in(path_.parent_path() / "fills");
  if (!holes_->sees_holes()) {
    spdlog::warn(
        "userfaultfd is forbidden, so all memory that a tenant lends counts against its share");
  }
}

ClientServer::~ClientServer() {
  loop_.set_memory_poller({});
  unlink(path_.c_str());
}

void ClientServer::deliver_completions(Instant now) {
  const Instant due = groups_.take_completions(now);
  if (due < next_expiry_) {
    next_expiry_ = due;
    expiry_.set(next_expiry_);
  }
  files_.hand_out_completions();
}

// After a restart all come at once, and each turn of the loop grows longer with every client whose
// joins are being read. Taken one in a turn, the last would wait for seconds.
void ClientServer::accept_clients() {
  for (int turn = 0; turn < kClientsPerTurn; ++turn) {
    if (!accept_client()) return;
  }
}

// Returns whether one was admitted.
bool ClientServer::accept_client() {
  // A client must not be refused for want of addresses that are about to be freed.
  const bool is_behind =
      reclaimer_.mappings_waiting() + sockets_.waiting() >= kMostClients ||
      (reclaimer_.mappings_waiting() > 0 && !ClientMemory::has_room_for_another());
  Descriptor socket(
      is_behind ? -1 : accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!socket.is_open()) {
    if (!is_behind && errno == EAGAIN) return false;
    // Clients come and go faster than they can be cleared away, or descriptors have run out. The
    // client stays in the queue, and would keep us spinning.
    listener_watch_.change(0);
    listener_rest_.set(loop_.now() + kPause);
    return false;
  }
  const Result<User*> user = identify(socket.get());
  const pid_t seen = process_of_peer(socket.get());
  const pid_t process = seen > 0 ? seen : ReservedPlaces::kUnseen;
  if (user && !check_room_for(**user, process)) places_.release_ended(has_process_ended);
  if (const Status room = user ? check_room_for(**user, process) : user.error(); !room) {
    turn_away(socket.get(), room.error().message);
    hang_up(std::move(socket), user ? *user : nullptr);
    if (user && (*user)->is_tenant()) access_.bar_if_stuck(**user);
    return false;
  }
  Connection& connection = connections_[socket.get()];
  connection.holder = {(*user)->share_id(), process};
  places_.note_arrival(connection.holder);
  if ((*user)->is_tenant()) connection.kept = Kept((*user)->id(), socket, Kept::Kind::kOwnSocket);
  // A tenant may take half of the places that are free, so this is about half of its share.
  const size_t taken = connections_.size() + ((*user)->is_tenant() ? (*user)->places() : 0);
  connection.session = std::make_unique<Session>(
      std::move(socket), **user,
      Session::Services{daemon_, groups_, files_, aborts_, reclaimer_, next_expiry_, holes_.get(),
                        taken > kMostClients / 2});
  watch(connection);
  return true;
}

Result<User*> ClientServer::identify(int socket) {
  if (is_peer_trusted(socket)) return &user_with(kOperator);
  if (!salt_) {
    return Error{ErrorCode::kUnavailable,
                 fmt::format("it serves only user {} and root: run as that user, or have the "
                             "fabric made with --shared",
                             geteuid())};
  }
  const Result<uid_t> tenant = user_of_peer(socket);
  if (!tenant) return tenant.error();
  return &user_with(*tenant);
}

User& ClientServer::user_with(UserId id) {
  if (id != kOperator && !users_.contains(id)) users_.try_emplace(id, id, *salt_, share_of(id));
  return users_[id];
}

std::shared_ptr<Share> ClientServer::share_of(UserId tenant) {
  subordinate_ids_->refresh(loop_.now());
  const UserId id = subordinate_ids_->share_of(tenant);
  std::shared_ptr<Share>& share = shares_[id];
  if (share == nullptr) share = std::make_shared<Share>(id);
  return share;
}

Status ClientServer::check_room_for(const User& user, pid_t process) const {
  // Its connections that have yet to be closed count too, or it could pile those up.
  if (places_.awaits({user.share_id(), process}) && user.places() < kMostClients) return {};
  const size_t own = user.places() + places_.vacant_of(user.share_id());
  const size_t taken = connections_.size() + places_.vacant();
  const auto fits_in = [&](size_t places) {
    return is_within_share(user.id(), own, places - std::min(places, taken));
  };
  if (fits_in(kMostClients)) return {};
  if (salt_) {
    const size_t places = count_shared_places();
    if (!user.is_tenant() && own < kMostClients && fits_in(places)) return {};
    // Of half of the places a tenant gets only one, so that the most users find one.
    const size_t for_jobs =
        std::max(places / 2, kMostClients + kLeastReservedClients - kOperatorsClients);
    if (user.is_tenant() && own < kFirstClients &&
        fits_in(own == 0 ? places - kOperatorsClients : for_jobs)) {
      return {};
    }
  }
  return Error{ErrorCode::kUnavailable,
               user.is_tenant() ? fmt::format("user {} has {} clients already, which is its share",
                                              user.id(), own)
                                : fmt::format("it has {} clients already", kMostClients)};
}

// The socket can always be written, so to wait for that gives the client a part in the next turn.
void ClientServer::watch(Connection& connection) {
  if (!polled_.contains(connection.session->socket())) connection.session->stop_polling();
  const uint32_t events = connection.session->has_messages_in_ring() ? EPOLLIN | EPOLLOUT : EPOLLIN;
  if (connection.watch == nullptr) {
    connection.watch = std::make_unique<Watch>(
        loop_, connection.session->socket(),
        [this, &connection](uint32_t) { serve(connection, Source::kRingAndSocket); }, events);
  } else if (events != connection.events) {
    connection.watch->change(events);
  }
  connection.events = events;
}

bool ClientServer::poll_rings() {
  bool has_served = false;
  for (auto next = polled_.begin(); next != polled_.end();) {
    Connection& connection = *next++->second;
    if (connection.watch == nullptr || !connection.session->has_messages_in_ring()) continue;
    loop_.refresh_now();
    serve(connection, Source::kRing);
    has_served = true;
  }
  return has_served;
}

void ClientServer::stop_polling() {
  for (const auto& [socket, connection] : std::exchange(polled_, {})) {
    if (connection->watch != nullptr) watch(*connection);
  }
}

void ClientServer::serve(Connection& connection, Source source) {
  Session& session = *connection.session;
  User& user = session.user();
  const int socket = session.socket();
  last_served_ = loop_.now();
  // A tenant could make every look at its memory slow, at no charge to its share of the time.
  if (!user.is_tenant() && polled_.size() < kMostPolledRings) polled_.emplace(socket, &connection);
  const Instant expiry = next_expiry_;
  for (int turn = 0; turn < kMessagesPerTurn && connection.watch != nullptr; ++turn) {
    if (!user.has_time_left(loop_.now()) || user.closer().waiting() >= kMostDescriptorsStuck) {
      pause(connection);
      break;
    }
    const Duration before = user.is_tenant() ? thread_time() : Duration{};
    const bool has_more = serve_one(connection);
    if (user.is_tenant()) user.charge(thread_time() - before, loop_.now());
    if (!has_more || (source == Source::kRing && !session.has_messages_in_ring())) break;
  }
  if (connections_.contains(socket) && connection.watch != nullptr) watch(connection);
  if (next_expiry_ != expiry) expiry_.set(next_expiry_);
}

// Returns false if there was no message, or the connection is gone.
bool ClientServer::serve_one(Connection& connection) {
  Session& session = *connection.session;
  Received received = session.receive({buffer_.get(), kLongestMessage});
  if (received.transfer == Transfer::kLater) return false;
  const bool is_message = received.transfer == Transfer::kDone;
  std::string_view front = received.message;
  if (take<MessageKind>(front) != MessageKind::kPing) last_asked_ = loop_.now();
  const bool goes_on = is_message && session.handle(received, loop_.now());
  release_attachments(connection, received);
  if (goes_on && session.must_wait_for_room()) pause(connection);
  if (goes_on) return true;
  if (is_message) {
    spdlog::warn("dropped a client of user {} that broke the protocol", session.user().id());
  }
  drop(session);
  return false;
}

void ClientServer::release_attachments(Connection& connection, Received& received) {
  if (!received.attachment.is_open() && received.surplus.empty()) return;
  const Closer& closer = connection.session->user().closer();
  closer.close(std::move(received.attachment));
  for (Descriptor& surplus : received.surplus) closer.close(std::move(surplus));
  if (closer.waiting() >= kMostDescriptorsWaiting) pause(connection);
}

void ClientServer::pause(Connection& connection) {
  connection.watch.reset();
  // If each pause put the timer off, one client could keep the others paused.
  if (!std::exchange(has_paused_, true)) resumption_.set(loop_.now() + kPause);
}

void ClientServer::resume_clients() {
  has_paused_ = false;
  for (auto& [socket, connection] : connections_) {
    if (connection.watch != nullptr) continue;
    if (connection.session->user().closer().waiting() < kMostDescriptorsWaiting &&
        !connection.session->must_wait_for_room()) {
      watch(connection);
    } else {
      pause(connection);
    }
  }
}

void ClientServer::drop(Session& session) {
  session.close(loop_.now());
  Descriptor socket = session.take_socket();
  polled_.erase(socket.get());
  auto connection = connections_.extract(socket.get());
  connection.mapped().watch.reset();
  const ReservedPlaces::Holder& holder = connection.mapped().holder;
  session.has_left_all() ? places_.note_goodbye(holder) : places_.note_departure(holder);
  hang_up(std::move(socket), &session.user(), std::move(connection.mapped().kept), session.place());
}

// The client hears of it at once. Closing may take long, since unread messages can hold files, so a
// tenant's connection is closed by its own threads, and keeps its place until then.
void ClientServer::hang_up(Descriptor socket, const User* user, Kept kept, ClientPlace place) {
  shutdown(socket.get(), SHUT_RDWR);
  if (user == nullptr || !user->is_tenant()) return sockets_.close(std::move(socket));
  user->closer().close(std::move(socket), std::move(kept), std::move(place));
}

void ClientServer::stop_overdrawn_clients() {
  for (auto& [socket, connection] : connections_) {
    connection.session->stop_if_overdrawn(loop_.now());
  }
}

void ClientServer::expire() {
  next_expiry_ = groups_.expire(loop_.now(), std::bind_front(&ClientServer::pass_on_aborts, this));
  expiry_.set(next_expiry_);
  if (groups_.knows_all_ranks()) aborts_.drop_inherited();
}

// These groups have ranks that went while no daemon could hear their last words.
void ClientServer::pass_on_aborts(const std::set<GroupId>& groups) {
  for (auto& [id, aborts] : aborts_.read_inherited()) {
    if (id != kOperator && !salt_) continue;
    for (LoggedAbort& abort : aborts) {
      const User& user = user_with(id);
      const GroupId group = user.group_id(abort.key);
      if (!groups.contains(group)) continue;
      groups_.adopt_failure(group, std::move(abort.hosts), abort.error, user.share_id(),
                            loop_.now());
    }
  }
}

}  // namespace weft::clients
