#pragma once

#include <array>
#include <mutex>
#include <optional>
#include <vector>

#include "core/wire/discards.h"
#include "core/wire/ip_header.h"
#include "daemon/udp/datagram.h"
#include "daemon/udp/far_clock.h"
#include "daemon/udp/link_socket.h"
#include "daemon/udp/receive_pool.h"
#include "io/event_loop.h"

namespace weft {

// One end of a cable that is carried in UDP. It holds outgoing frames until they are due, and gives
// each incoming packet the time, on this machine's clock, at which it crossed the cable.
class UdpLink {
 public:
  static Result<UdpLink> open(const Cluster& cluster, NodeId self, Port port);

  int descriptor() const { return socket_.descriptor(); }

  // From now on callers hold `mutex`, and the link lets go of it while the kernel copies packets.
  // Only one thread at a time may receive, and use a pool. Any number may enqueue and flush.
  void share_under(std::mutex& mutex) { shared_under_ = &mutex; }

  // Reads the socket once, into `pool`, and calls visit(bytes, arrived_at) for each packet.
  // Returns false if there was nothing to read.
  template <typename Visitor>
  bool receive(EventLoop& loop, ReceivePool& pool, Visitor visit);

  // When the neighbour sent the datagram that was read last.
  Instant last_sending() const { return last_sending_; }

  // The frame is sent once its time of arrival has come. If it may wait, that can be up to the
  // cluster's `far_tick` later.
  void enqueue(Frame frame);

  // Sends the frames that are due, unless another thread is still sending earlier ones.
  void flush(EventLoop& loop);
  Instant next_flush(Instant now) const;

  // Whether the last flush() found the socket full.
  bool is_blocked() const { return is_blocked_; }

  // No switch dates a packet further back than this: a longer stall costs link time, as an outage
  // would. A host must see all of its own stall, or it would take that for a queue in the network.
  static Duration oldest_age(const Settings& settings) { return settings.stall_allowance / 4; }

  int receive_capacity() const { return receive_capacity_; }

  Discards discards() const {
    return {.malformed = malformed_datagrams_, .socket_overflows = overflows_};
  }

 private:
  // An older date is more likely to be another machine's clock that has been set.
  static constexpr Duration kOldestAtHost = 10s;

  struct LastArrival {
    Instant time;
    Instant surely_after;  // On the neighbour's clock.
  };

  void drop_data_due_before(Instant time);
  Instant due_at() const;
  void send_due(Instant now);

  template <typename Call>
  auto unlocked(Call call) const {
    if (shared_under_ != nullptr) shared_under_->unlock();
    const auto result = call();
    if (shared_under_ != nullptr) shared_under_->lock();
    return result;
  }

  LinkSocket socket_;
  int receive_capacity_ = 0;
  std::optional<FarClock> far_clock_;  // Only for a neighbour on another machine.
  Duration oldest_age_{};
  Instant last_sending_{};
  Duration far_tick_{};
  Instant next_far_tick_{};
  std::array<LastArrival, 2> last_arrivals_{};  // By class: data, then priority.
  std::vector<Frame> outgoing_;                 // In order of arrival.
  std::vector<Frame> leaving_;                  // Those that are being sent.
  std::mutex* shared_under_ = nullptr;
  bool is_at_host_ = false;
  bool is_blocked_ = false;
  uint64_t malformed_datagrams_ = 0;
  uint32_t overflows_ = 0;
};

template <typename Visitor>
bool UdpLink::receive(EventLoop& loop, ReceivePool& pool, Visitor visit) {
  const std::optional<Datagrams> datagrams =
      unlocked([this, room = pool.room()] { return socket_.receive(room); });
  if (!datagrams) return false;
  if (datagrams->overflows != 0) overflows_ = datagrams->overflows;
  pool.fill(datagrams->bytes.size());
  const Instant now = loop.refresh_now();
  const Duration oldest = is_at_host_ ? kOldestAtHost : oldest_age_;

  const auto take_packet = [&](std::span<const std::byte> bytes, Instant sent, Duration age) {
    // Ages are rounded and clocks drift, and a cable must keep its packets in order all the same.
    // Only within a class, though: a process hands on priority packets before data that it is still
    // holding. And a switch may go back, for a late packet, to time that it had left idle.
    LastArrival& last = last_arrivals_[has_priority(bytes)];
    const Instant earliest = sent - age < last.surely_after ? Instant::min() : last.time;
    last.surely_after = sent - datagram::Age::at_most(age);
    if (far_clock_) sent = far_clock_->translate(sent, now);
    last_sending_ = sent;
    last.time = std::clamp(sent - age, std::max(earliest, now - oldest), now);
    visit(bytes, last.time);
  };
  for (std::span rest = datagrams->bytes; !rest.empty();) {
    const size_t size = std::min(datagrams->each, rest.size());
    if (!datagram::for_each_packet(rest.first(size), take_packet)) ++malformed_datagrams_;
    rest = rest.subspan(size);
  }
  return true;
}

}  // namespace weft
