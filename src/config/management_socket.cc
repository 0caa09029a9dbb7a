#include "config/management_socket.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <array>

#include "io/stranger_socket.h"
#include "io/udp_socket.h"

namespace weft {
namespace {

constexpr int kBufferBytes = 8 << 20;  // A controller hears from every host at once.
constexpr int kMostAtOnce = 256;

// Checking a tag takes time in proportion to the datagram, on the thread that also moves packets.
constexpr ssize_t kMostBytesAtOnce = 256 << 10;

constexpr Duration kProtestPeriod = 10ms;
constexpr Duration kComplaintPeriod = 10s;

}  // namespace

Result<std::unique_ptr<ManagementSocket>> ManagementSocket::open(EventLoop& loop,
                                                                 const Cluster& cluster,
                                                                 NodeId self, Handler handler) {
  const Result<KeyWatch> keys = KeyWatch::start(cluster);
  if (!keys) return keys.error();
  auto socket = open(loop, cluster, self, ControlCodec(keys->keys()), std::move(handler));
  if (socket) (*socket)->keys_ = *keys;
  return socket;
}

Result<std::unique_ptr<ManagementSocket>> ManagementSocket::open(EventLoop& loop,
                                                                 const Cluster& cluster,
                                                                 NodeId self, ControlCodec codec,
                                                                 Handler handler) {
  Address local = cluster.launcher_address(0).with_port(0);
  if (cluster.contains(self)) {
    local = cluster.management_address(self);
  } else if (!local.is_loopback()) {
    local = *Address::resolve(local.family() == AF_INET ? "0.0.0.0" : "::");
  }
  Result<Descriptor> socket = open_udp_socket(local, kBufferBytes);
  if (!socket) return socket.error();
  std::unique_ptr<ManagementSocket> opened(new ManagementSocket(
      loop, cluster, std::move(codec), self, std::move(*socket), std::move(handler)));
  if (cluster.contains(self) && !self.is_switch()) opened->keep_strangers_apart(loop, local);
  return opened;
}

ManagementSocket::ManagementSocket(EventLoop& loop, const Cluster& cluster, ControlCodec codec,
                                   NodeId self, Descriptor socket, Handler handler)
    : cluster_(cluster),
      self_(self),
      codec_(std::move(codec)),
      handler_(std::move(handler)),
      socket_(std::move(socket)),
      watch_(loop, socket_.get(), [this](uint32_t) { receive(socket_); }) {}

void ManagementSocket::keep_strangers_apart(EventLoop& loop, const Address& local) {
  Result<Descriptor> socket = open_stranger_socket(socket_, local, kBufferBytes);
  if (!socket) return spdlog::warn("event=one_control_queue error={:?}", socket.error().message);
  strangers_ = std::move(*socket);
  strangers_watch_.emplace(loop, strangers_.get(), [this](uint32_t) { receive(strangers_); });
  list_passes();
}

// If it fails, senders under a new key are still heard, as strangers.
void ManagementSocket::list_passes() {
  if (strangers_.is_open()) static_cast<void>(expect_passes(socket_, codec_.passes_of(self_)));
}

void ManagementSocket::refresh_keys() {
  if (!keys_ || !keys_->refresh()) return;
  codec_.set_keys(keys_->keys());
  list_passes();
}

void ManagementSocket::follow(const Labels& changes) {
  use_names(changes);
  for (const auto& [node, label] : changes) {
    planned_.erase(node);
    if (label.address.empty()) continue;
    if (const Result<Address> address = Cluster::management_address(label)) {
      planned_[node] = *address;
    }
  }
}

std::optional<Address> ManagementSocket::listed_address_of(NodeId node) const {
  if (const auto found = planned_.find(node); found != planned_.end()) return found->second;
  if (cluster_.contains(node)) return cluster_.management_address(node);
  return std::nullopt;
}

// A fabric's first plan gives its hosts another port, to which each moves only when it restarts
// with the plan's file. That may be before the plan is applied, or never.
std::optional<Address> ManagementSocket::second_address_of(NodeId node) const {
  const std::optional<Address> before = cluster_.address_before_plan(node);
  const std::optional<Address> listed = before ? listed_address_of(node) : std::nullopt;
  if (!before || !listed || listed->with_port(0) != before->with_port(0)) return std::nullopt;
  if (listed->port() != before->port()) return before;
  if (moved_early_.contains(node)) return before->with_port(kPlannedHostPort + 1);
  return std::nullopt;
}

void ManagementSocket::note_address(NodeId sender, const Address& from) {
  if (!cluster_.contains(sender)) visitors_[sender] = from;
  if (address_of(sender) != from) strays_[sender] = from;
  const std::optional<Address> before = cluster_.address_before_plan(sender);
  if (before && from.port() != before->port() && from.port() == kPlannedHostPort + 1) {
    moved_early_.insert(sender);
  }
}

std::optional<Address> ManagementSocket::address_of(NodeId node) const {
  if (std::optional<Address> listed = listed_address_of(node)) return listed;
  const auto found = visitors_.find(node);
  return found == visitors_.end() ? std::nullopt : std::optional(found->second);
}

void ManagementSocket::send(const ControlMessage& message) {
  const std::optional<Address> to = address_of(message.to);
  if (to) send_to(*to, message);
  if (const std::optional<Address> also = second_address_of(message.to)) send_to(*also, message);
  const auto stray = message.may_be_elsewhere ? strays_.find(message.to) : strays_.end();
  if (stray != strays_.end() && stray->second != to) send_to(stray->second, message);
}

void ManagementSocket::send_to(const Address& address, const ControlMessage& message) {
  refresh_keys();
  // Control messages may be lost, so one that the kernel will not take is simply that.
  const std::vector<std::byte> datagram = codec_.seal(codec_.with_pass(message));
  sendto(socket_.get(), datagram.data(), datagram.size(), 0, address.raw(), address.size());
}

void ManagementSocket::receive(const Descriptor& socket) {
  refresh_keys();
  std::array<std::byte, 65536> datagram;
  ssize_t bytes = 0;
  for (int count = 0; count < kMostAtOnce && bytes < kMostBytesAtOnce; ++count) {
    Address from = cluster_.launcher_address(0);
    socklen_t from_size = from.size();
    const ssize_t size =
        recvfrom(socket.get(), datagram.data(), datagram.size(), 0, from.raw(), &from_size);
    if (size < 0) return;
    bytes += size;
    const std::optional<ControlMessage> message = codec_.open(std::span(datagram).first(size));
    const bool is_for_us = message && message->to == self_ && !message->body.empty();
    if (is_for_us) note_address(message->from, from);
    check_fit(ControlCodec::claimed_sender(std::span(datagram).first(size)), from, message);
    if (is_for_us) handler_(*message);
  }
}

// A host answers only when it is polled, so one that cannot read a poll, or would answer it to the
// wrong address, would seem dead. It *protests* instead, with an empty message to wherever the poll
// came from. That is no longer than any poll, and a controller never answers it.
void ManagementSocket::check_fit(NodeId sender, const Address& from,
                                 const std::optional<ControlMessage>& message) {
  const bool is_poll = self_.is_host() && sender.is_controller();
  if (!is_poll && !(self_.is_controller() && sender.is_host())) return;
  const std::optional<Address> expected = listed_address_of(sender);
  const std::optional<Address> second = second_address_of(sender);
  const bool is_elsewhere = expected && expected != from && second != from;
  if (!message) {
    if (is_elsewhere) return;  // Anybody can send nonsense in another's name.
    complain(sender, "holds another key. Copy the right `key` file to it, or to this machine");
  } else if (is_elsewhere) {
    complain(sender, fmt::format("has another cluster.toml: its address is {} there and {} here",
                                 from.text(), expected->text()));
  } else if (message->body.empty()) {
    complain(sender, "has another cluster.toml, which gives the controller another address");
  } else {
    return;
  }
  if (is_poll && clock_now() >= next_protest_at_) {
    next_protest_at_ = clock_now() + kProtestPeriod;
    send_to(from, {self_, sender});
  }
}

void ManagementSocket::complain(NodeId sender, const std::string& how) {
  if (mismatch_handler_) mismatch_handler_(sender, how);
  if (!cluster_.contains(self_) || clock_now() < next_complaint_at_) return;
  next_complaint_at_ = clock_now() + kComplaintPeriod;
  spdlog::error("event=mismatch error={:?}", sender.name() + " " + how);
}

}  // namespace weft
