#include "io/http/server.h"

#include <fmt/core.h>
#include <poll.h>

#include <array>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <optional>

#include "io/held_port.h"
#include "io/http/codec.h"

namespace weft::http {
namespace {

struct PoolSize {
  size_t threads;
  size_t requests;  // Running or queued. All lanes together stay well below the connections' limit.
};

// By lane. Quick answers are made under one lock, so more threads would only crowd out its owner.
constexpr PoolSize kPoolSizes[] = {{1, 64}, {8, 32}, {16, 64}, {48, 48}};

// Without a limit, the kernel would hold megabytes for each peer that does not read.
constexpr int kSendBufferBytes = 128 << 10;

constexpr Duration kTimeToClose = 1s;

Response refusal(int status, std::string_view reason) {
  return {
      status, {{"content-type", "application/json"}}, fmt::format(R"({{"error":"{}"}})", reason)};
}

// The kernel gives a connection to one of its own addresses that address as its source too.
bool has_local_peer(const Descriptor& socket) {
  Address own;
  Address peer;
  socklen_t own_size = sizeof(own);
  socklen_t peer_size = sizeof(peer);
  return getsockname(socket.get(), own.raw(), &own_size) == 0 &&
         getpeername(socket.get(), peer.raw(), &peer_size) == 0 &&
         (peer.is_loopback() || peer.with_port(0) == own.with_port(0));
}

}  // namespace

struct Server::Connection {
  enum class Phase { kReading, kAnswering, kWriting, kClosing };

  Connection(Server& server, Descriptor accepted)
      : number(++server.accepted_),
        socket(std::move(accepted)),
        deadline(server.loop_, [this, &server] { server.close(*this); }),
        parser(server.limits_.request_bytes) {}

  uint64_t number;
  Descriptor socket;
  std::optional<Watch> watch;
  Timer deadline;
  Parser<Request> parser;
  Phase phase = Phase::kReading;
  bool is_trusted = false;
  bool wants_body = true;
  std::string reply;
  size_t sent = 0;
};

struct Server::Pool {
  explicit Pool(PoolSize size) : threads(size.threads), room(size.requests) {}

  boost::asio::thread_pool threads;
  size_t room;
};

Result<Descriptor> Server::listen(const Address& address) {
  Descriptor socket(::socket(address.family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int yes = 1;
  setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
  setsockopt(socket.get(), SOL_SOCKET, SO_SNDBUF, &kSendBufferBytes, sizeof kSendBufferBytes);
  if (!bind_beside_holder(socket, address.raw(), address.size())) {
    return system_error(address.text());
  }
  return socket;
}

Server::Server(EventLoop& loop, Descriptor listener, Handlers handlers, const ServerLimits& limits)
    : loop_(loop),
      handlers_(std::move(handlers)),
      limits_(limits),
      listener_(std::move(listener)),
      listener_watch_(loop, listener_.get(), [this](uint32_t) { accept(); }),
      listener_rest_(loop, [this] { listener_watch_.change(EPOLLIN); }) {
  for (const PoolSize size : kPoolSizes) pools_.push_back(std::make_unique<Pool>(size));
}

Server::~Server() {
  is_closing_ = true;
}

void Server::accept() {
  Descriptor socket(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!socket.is_open()) {
    if (errno == EAGAIN || errno == ECONNABORTED) return;
    // Out of descriptors, most likely. The peer stays in the queue, and would keep us spinning.
    listener_watch_.change(0);
    listener_rest_.set(loop_.now() + 100ms);
    return;
  }
  const auto waits_for_peer = [](const Connection& other) {
    return other.phase != Connection::Phase::kAnswering;
  };
  if (connections_.size() >= limits_.connections && !close_oldest(waits_for_peer)) return;
  auto connection = std::make_unique<Connection>(*this, std::move(socket));
  watch(*connection, EPOLLIN, limits_.time_to_ask);
  connections_[accepted_] = std::move(connection);
}

void Server::serve(Connection& connection) {
  if (connection.phase == Connection::Phase::kReading) return read_request(connection);
  if (connection.phase == Connection::Phase::kWriting) return write_reply(connection);
  discard_input(connection);
}

void Server::read_request(Connection& connection) {
  std::array<char, 4096> bytes;
  const ssize_t count = recv(connection.socket.get(), bytes.data(), bytes.size(), 0);
  if (count < 0 && errno == EAGAIN) return;
  if (count <= 0) return close(connection);
  switch (connection.parser.feed({bytes.data(), static_cast<size_t>(count)})) {
    case Progress::kIncomplete:
      return;
    case Progress::kComplete:
      return dispatch(connection, connection.parser.take());
    case Progress::kTooLarge:
      return start_reply(connection, refusal(413, "the request is too long"));
    case Progress::kMalformed:
      return start_reply(connection, refusal(400, "the request is not HTTP"));
  }
}

void Server::dispatch(Connection& connection, Request request) {
  connection.wants_body = request.method != "HEAD";
  if (!connection.wants_body) request.method = "GET";
  if (request.headers.contains("content-encoding")) {
    return start_reply(connection, refusal(415, "send the body without compression"));
  }
  request.is_local = has_local_peer(connection.socket);
  const Lane lane = handlers_.choose_lane(request);
  Pool& pool = *pools_[static_cast<size_t>(lane)];
  if (pool.room == 0) {
    return start_reply(connection, refusal(503, "too many requests are waiting. Try again"));
  }
  --pool.room;

  // Nothing closes a connection in this phase, so it is still there when its answer is ready.
  connection.phase = Connection::Phase::kAnswering;
  request.is_trusted = connection.is_trusted = lane == Lane::kTrusted || lane == Lane::kOrders;
  request.is_abandoned = [this, socket = connection.socket.get()] {
    pollfd peer{socket, POLLRDHUP, 0};
    return is_closing_ || poll(&peer, 1, 0) > 0;
  };
  connection.watch.reset();
  connection.deadline.set(kNever);
  boost::asio::post(pool.threads, [this, &connection, &pool, request = std::move(request)] {
    loop_.post([this, &connection, &pool, response = handlers_.answer(request)]() mutable {
      ++pool.room;
      start_reply(connection, std::move(response));
    });
  });
}

void Server::start_reply(Connection& connection, Response response) {
  std::string reply = encode_head(response);
  if (connection.wants_body) reply += response.body;
  const auto holds_reply = [](const Connection& other) { return !other.reply.empty(); };
  while (unsent_bytes_ + reply.size() > limits_.unsent_bytes) {
    if (!close_oldest(holds_reply)) break;
  }
  unsent_bytes_ += reply.size();
  connection.reply = std::move(reply);
  connection.phase = Connection::Phase::kWriting;
  watch(connection, EPOLLOUT, limits_.time_to_read);
}

void Server::write_reply(Connection& connection) {
  const std::string_view rest = std::string_view(connection.reply).substr(connection.sent);
  const ssize_t count = send(connection.socket.get(), rest.data(), rest.size(), MSG_NOSIGNAL);
  if (count < 0 && errno == EAGAIN) return;
  if (count < 0) return close(connection);
  connection.sent += count;
  if (connection.sent < connection.reply.size()) return;

  // Closing a socket with unread input resets it, and the peer could then lose the reply.
  unsent_bytes_ -= std::exchange(connection.reply, {}).size();
  shutdown(connection.socket.get(), SHUT_WR);
  connection.phase = Connection::Phase::kClosing;
  watch(connection, EPOLLIN, kTimeToClose);
}

void Server::discard_input(Connection& connection) {
  std::array<char, 64 << 10> bytes;
  const ssize_t count = recv(connection.socket.get(), bytes.data(), bytes.size(), 0);
  if (count == 0 || (count < 0 && errno != EAGAIN)) close(connection);
}

void Server::watch(Connection& connection, uint32_t events, Duration patience) {
  connection.watch.emplace(
      loop_, connection.socket.get(), [this, &connection](uint32_t) { serve(connection); }, events);
  connection.deadline.set(loop_.now() + patience);
}

void Server::close(const Connection& connection) {
  unsent_bytes_ -= connection.reply.size();
  connections_.erase(connections_.find(connection.number));
}

bool Server::close_oldest(const std::function<bool(const Connection&)>& is_eligible) {
  for (const auto& [number, connection] : connections_) {
    if (connection->is_trusted || !is_eligible(*connection)) continue;
    close(*connection);
    return true;
  }
  return false;
}

}  // namespace weft::http
