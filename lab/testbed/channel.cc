#include "lab/testbed/channel.h"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <netinet/tcp.h>
#include <openssl/crypto.h>
#include <sys/socket.h>

#include <array>
#include <cstring>

namespace weft::testbed {
namespace {

constexpr size_t kChallengeBytes = 16;
constexpr size_t kLengthBytes = sizeof(uint32_t);
constexpr size_t kTagBytes = sizeof(FabricKey::Bytes);

constexpr size_t kLongestFirstMessage = 1 << 20;  // All that a stranger can make us hold.
constexpr size_t kLongestMessage = 64 << 20;
constexpr size_t kMostUnsentBytes = 2 * kLongestMessage;

}  // namespace

Channel::Channel(EventLoop& loop, Descriptor socket, Side side, const FabricKey& key,
                 Handlers handlers)
    : socket_(std::move(socket)),
      side_(side),
      key_(key),
      handlers_(std::move(handlers)),
      challenge_(kChallengeBytes, '\0') {
  const int on = 1;
  setsockopt(socket_.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof(on));
  watch_.emplace(loop, socket_.get(), [this](uint32_t events) { handle(events); });
  fill_with_entropy(std::as_writable_bytes(std::span(challenge_)));
  outgoing_ = challenge_;
  flush();
}

void Channel::send(const google::protobuf::MessageLite& message) {
  if (!watch_) return;
  if (!session_) return held_.push_back(message.SerializeAsString());
  seal(message.SerializeAsString());
  flush();
}

void Channel::handle(uint32_t events) {
  if (events & EPOLLOUT) flush();
  std::array<char, 64 << 10> bytes;
  const ssize_t count = recv(socket_.get(), bytes.data(), bytes.size(), MSG_DONTWAIT);
  if (count == 0) return close("it closed the connection");
  if (count < 0) {
    if (errno != EAGAIN && errno != EINTR) close(std::strerror(errno));
    return;
  }
  incoming_.append(bytes.data(), count);
  if (!session_ && incoming_.size() >= kChallengeBytes) take_challenge();
  while (session_) {
    if (!deliver_one()) return;
  }
}

void Channel::take_challenge() {
  const std::string theirs = incoming_.substr(0, kChallengeBytes);
  incoming_.erase(0, kChallengeBytes);
  session_ = key_.derive("run channel " +
                         (side_ == Side::kCaller ? challenge_ + theirs : theirs + challenge_));
  for (const std::string& body : std::exchange(held_, {})) seal(body);
  flush();
}

// False if there is no whole message left, or no channel.
bool Channel::deliver_one() {
  if (incoming_.size() < kLengthBytes) return false;
  uint32_t length = 0;
  std::memcpy(&length, incoming_.data(), kLengthBytes);
  length = ntohl(length);
  if (length > (is_trusted() ? kLongestMessage : kLongestFirstMessage)) {
    close("it does not speak this protocol");
    return false;
  }
  if (incoming_.size() < kLengthBytes + length + kTagBytes) return false;

  const std::string body = incoming_.substr(kLengthBytes, length);
  const Side sender = side_ == Side::kCaller ? Side::kCalled : Side::kCaller;
  const std::string tag = tag_of(sender, received_, body);
  if (CRYPTO_memcmp(tag.data(), incoming_.data() + kLengthBytes + length, kTagBytes) != 0) {
    close("it holds another token");
    return false;
  }
  ++received_;
  incoming_.erase(0, kLengthBytes + length + kTagBytes);

  const std::weak_ptr<int> lifetime = lifetime_;
  const auto received = handlers_.received;
  const bool was_understood = received(body);
  if (lifetime.expired()) return false;
  if (!was_understood) close("it sent a message that cannot be read");
  return was_understood;
}

void Channel::seal(const std::string& body) {
  const uint32_t length = htonl(static_cast<uint32_t>(body.size()));
  outgoing_.append(reinterpret_cast<const char*>(&length), kLengthBytes);
  outgoing_ += body;
  outgoing_ += tag_of(side_, sent_++, body);
}

void Channel::flush() {
  const ssize_t count =
      ::send(socket_.get(), outgoing_.data(), outgoing_.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  if (count > 0) outgoing_.erase(0, count);
  if (outgoing_.size() > kMostUnsentBytes) {
    shutdown(socket_.get(), SHUT_RDWR);  // The next read then closes the channel.
    outgoing_.clear();
  }
  if (std::exchange(waits_for_room_, !outgoing_.empty()) != !outgoing_.empty()) {
    watch_->change(waits_for_room_ ? EPOLLIN | EPOLLOUT : EPOLLIN);
  }
}

void Channel::close(const std::string& reason) {
  watch_.reset();
  socket_ = {};
  const auto closed = handlers_.closed;
  closed(reason);
}

std::string Channel::tag_of(Side sender, uint64_t number, std::string_view body) const {
  const FabricKey tag =
      session_->derive(fmt::format("{}{} {}", static_cast<char>(sender), number, body));
  return {reinterpret_cast<const char*>(tag.bytes.data()), kTagBytes};
}

Result<std::pair<Descriptor, Descriptor>> socket_pair() {
  int ends[2];
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends) != 0) {
    return system_error("cannot make a socket; raise `ulimit -n`");
  }
  return std::pair(Descriptor(ends[0]), Descriptor(ends[1]));
}

}  // namespace weft::testbed
