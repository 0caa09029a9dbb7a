#include "daemon/clients/client_server.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

namespace weft::clients {
namespace {

constexpr size_t kMostClients = 256;

// A client that floods gets no more than this before the link, and the others, have their turn.
constexpr int kMessagesPerTurn = 16;

// With this many waiting to be closed, a client that passes more descriptors is paused.
constexpr size_t kMostDescriptorsWaiting = 16;
constexpr Duration kPause = 5ms;

// In a process with threads, the kernel waits several milliseconds whenever its table of
// descriptors has to grow. It never shrinks, so it is grown once, before any packet moves.
void grow_descriptor_table(const Descriptor& any) {
  const Descriptor highest(fcntl(any.get(), F_DUPFD_CLOEXEC, 4 * kMostClients - 1));
}

}  // namespace

Result<std::unique_ptr<ClientServer>> ClientServer::start(EventLoop& loop, const Daemon& daemon,
                                                          const std::filesystem::path& socket) {
  Result<Descriptor> listener = listen_at(socket);
  if (!listener) {
    return Error{ErrorCode::kUnavailable, fmt::format("{} cannot listen for applications at {}",
                                                      daemon.name(), listener.error().message)};
  }
  grow_descriptor_table(*listener);
  return std::unique_ptr<ClientServer>(
      new ClientServer(loop, daemon, socket, std::move(*listener)));
}

ClientServer::ClientServer(EventLoop& loop, const Daemon& daemon, std::filesystem::path path,
                           Descriptor listener)
    : loop_(loop),
      daemon_(daemon),
      path_(std::move(path)),
      listener_(std::move(listener)),
      listener_watch_(loop, listener_.get(), [this](uint32_t) { accept_client(); }),
      listener_rest_(loop, [this] { listener_watch_.change(EPOLLIN); }),
      resumption_(loop, [this] { resume_clients(); }),
      groups_(daemon_),
      files_(loop, daemon_),
      expiry_(loop, [this] { expire(); }),
      buffer_(new char[kLongestMessage]) {}

ClientServer::~ClientServer() {
  unlink(path_.c_str());
}

void ClientServer::deliver_completions(Instant now) {
  while (const std::optional<Completion> completion = daemon_.host.take_completion()) {
    groups_.complete(*completion, now);
  }
  files_.hand_out_completions();
}

void ClientServer::accept_client() {
  // A client must not be refused for want of addresses that are about to be freed.
  const bool is_behind =
      reclaimer_.mappings_waiting() + reclaimer_.descriptors_waiting() >= kMostClients ||
      (reclaimer_.mappings_waiting() > 0 && !ClientMemory::has_room_for_another());
  Descriptor socket(
      is_behind ? -1 : accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!socket.is_open()) {
    if (!is_behind && errno == EAGAIN) return;
    // Clients come and go faster than they can be cleared away, or descriptors have run out. The
    // client stays in the queue, and would keep us spinning.
    listener_watch_.change(0);
    listener_rest_.set(loop_.now() + 100ms);
    return;
  }
  if (!is_peer_trusted(socket.get())) {
    turn_away(socket.get(),
              fmt::format("it serves only user {} and root: run as that user", geteuid()));
    return hang_up(std::move(socket));
  }
  if (connections_.size() >= kMostClients) {
    turn_away(socket.get(), fmt::format("it has {} clients already", kMostClients));
    return hang_up(std::move(socket));
  }
  Connection& connection = connections_[socket.get()];
  connection.session = std::make_unique<Session>(
      std::move(socket), Session::Services{daemon_, groups_, files_, reclaimer_, next_expiry_});
  watch(connection);
}

void ClientServer::watch(Connection& connection) {
  connection.watch = std::make_unique<Watch>(loop_, connection.session->socket(),
                                             [this, &connection](uint32_t) { serve(connection); });
}

void ClientServer::serve(Connection& connection) {
  Session& session = *connection.session;
  last_served_ = loop_.now();
  const Instant expiry = next_expiry_;
  for (int turn = 0; turn < kMessagesPerTurn && connection.watch != nullptr; ++turn) {
    Received received = receive_message(session.socket(), {buffer_.get(), kLongestMessage});
    if (received.transfer == Transfer::kLater) break;
    const bool is_message = received.transfer == Transfer::kDone;
    const bool goes_on = is_message && session.handle(received, loop_.now());
    if (received.attachment.is_open()) release_attachments(connection, received);
    if (goes_on) continue;
    if (is_message) spdlog::warn("dropped a client that broke the protocol");
    drop(session);
    break;
  }
  if (next_expiry_ != expiry) expiry_.set(next_expiry_);
}

void ClientServer::release_attachments(Connection& connection, Received& received) {
  reclaimer_.close(std::move(received.attachment));
  for (Descriptor& surplus : received.surplus) reclaimer_.close(std::move(surplus));
  if (reclaimer_.descriptors_waiting() < kMostDescriptorsWaiting) return;
  connection.watch.reset();
  resumption_.set(loop_.now() + kPause);
}

void ClientServer::resume_clients() {
  if (reclaimer_.descriptors_waiting() >= kMostDescriptorsWaiting) {
    return resumption_.set(loop_.now() + kPause);
  }
  for (auto& [socket, connection] : connections_) {
    if (connection.watch == nullptr) watch(connection);
  }
}

void ClientServer::drop(Session& session) {
  session.close(loop_.now());
  Descriptor socket = session.take_socket();
  connections_.erase(socket.get());
  hang_up(std::move(socket));
}

// The client hears of it at once. Closing may take long, since unread messages can hold files.
void ClientServer::hang_up(Descriptor socket) {
  shutdown(socket.get(), SHUT_RDWR);
  reclaimer_.close(std::move(socket));
}

void ClientServer::expire() {
  next_expiry_ = groups_.expire(loop_.now());
  expiry_.set(next_expiry_);
}

}  // namespace weft::clients
