#include "lab/testbed/channel.h"

#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <array>
#include <cstring>

namespace weft::testbed {
namespace {

constexpr size_t kLengthBytes = sizeof(uint32_t);
constexpr size_t kLongestMessage = 64 << 20;
constexpr size_t kMostUnsentBytes = 2 * kLongestMessage;

}  // namespace

Channel::Channel(EventLoop& loop, Descriptor socket, std::unique_ptr<TlsSession> tls,
                 Handlers handlers)
    : socket_(std::move(socket)), tls_(std::move(tls)), handlers_(std::move(handlers)) {
  const int on = 1;
  setsockopt(socket_.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof(on));
  watch_.emplace(loop, socket_.get(), [this](uint32_t events) { handle(events); });
  flush();
}

void Channel::send(const google::protobuf::MessageLite& message) {
  if (!watch_) return;
  const uint32_t length = htonl(static_cast<uint32_t>(message.ByteSizeLong()));
  std::string frame(reinterpret_cast<const char*>(&length), kLengthBytes);
  message.AppendToString(&frame);
  if (tls_) {
    tls_->encrypt(frame);
  } else {
    outgoing_ += frame;
  }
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
  has_answered_ = true;
  Status decrypted;
  if (tls_) {
    decrypted = tls_->decrypt(std::string_view(bytes.data(), count), incoming_);
    flush();  // The next handshake message, or the alert that tells the peer why we close.
  } else {
    incoming_.append(bytes.data(), count);
  }
  const std::weak_ptr<int> lifetime = lifetime_;
  while (const std::optional<std::string> message = take_message()) {
    is_trusted_ = true;
    const auto received = handlers_.received;
    const bool was_understood = received(*message);
    if (lifetime.expired()) return;
    if (!was_understood) return close("it sent a message that cannot be read");
  }
  if (!decrypted) return close(decrypted.error().message);
  if (announced_length() > kLongestMessage) close("it does not speak this protocol");
}

// Of the next message. Zero until its whole prefix has arrived.
size_t Channel::announced_length() const {
  uint32_t length = 0;
  if (incoming_.size() >= kLengthBytes) std::memcpy(&length, incoming_.data(), kLengthBytes);
  return ntohl(length);
}

std::optional<std::string> Channel::take_message() {
  const size_t length = announced_length();
  if (incoming_.size() < kLengthBytes + length) return std::nullopt;
  std::string message = incoming_.substr(kLengthBytes, length);
  incoming_.erase(0, kLengthBytes + length);
  return message;
}

void Channel::flush() {
  if (tls_) tls_->take_output(outgoing_);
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

Result<std::pair<Descriptor, Descriptor>> socket_pair() {
  int ends[2];
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends) != 0) {
    return system_error("cannot make a socket; raise `ulimit -n`");
  }
  return std::pair(Descriptor(ends[0]), Descriptor(ends[1]));
}

}  // namespace weft::testbed
