#pragma once

#include <algorithm>
#include <cstdint>

#include "core/node/backlog_meter.h"
#include "core/settings/settings.h"
#include "core/wire/packet.h"
#include "lab/network/packet_line.h"

namespace weft {

struct PortCounters {
  uint64_t packets_sent = 0;
  uint64_t bytes_sent = 0;
  uint64_t packets_dropped = 0;  // For want of room.
  BacklogMeter backlog;
};

// What waits for one outgoing link of a switch: two classes, of which the urgent one goes first.
// Each drops what does not fit in its buffer.
class EgressQueue {
 public:
  EgressQueue(const Settings& settings, PacketPool& pool)
      : pool_(pool), buffer_bytes_(settings.buffer_bytes) {}

  bool is_empty() const { return bytes() == 0; }
  int64_t bytes() const { return data_bytes_ + urgent_bytes_; }

  void push(Packet&& packet, Instant now) {
    int64_t& held = packet.is_urgent() ? urgent_bytes_ : data_bytes_;
    if (held > 0 && held + packet.size() > buffer_bytes_) {
      ++counters_.packets_dropped;
      return;
    }
    held += packet.size();
    PacketLine& line = packet.is_urgent() ? urgent_ : data_;
    line.push(pool_, std::move(packet), now);
  }

  Instant waiting_since() const { return std::min(urgent_.first_arrival(), data_.first_arrival()); }

  Packet pop(Instant now) {
    PacketLine& line = urgent_.first_arrival() <= std::max(now, waiting_since()) ? urgent_ : data_;
    const Instant arrived_at = line.first_arrival();
    Packet packet = std::move(line.pop(pool_));
    (packet.is_urgent() ? urgent_bytes_ : data_bytes_) -= packet.size();
    count_sent(packet);
    counters_.backlog.count_unless_stalled(packet.link_bytes(),
                                           arrived_at <= counters_.backlog.last_start, now);
    return packet;
  }

  void count_sent(const Packet& packet) {
    ++counters_.packets_sent;
    counters_.bytes_sent += packet.link_bytes();
  }

  void prefetch_packets() const { data_.prefetch(pool_); }

  const PortCounters& counters() const { return counters_; }

 private:
  PacketPool& pool_;
  PacketLine urgent_;
  PacketLine data_;
  int64_t data_bytes_ = 0;
  int64_t urgent_bytes_ = 0;
  int64_t buffer_bytes_;
  PortCounters counters_;
};

}  // namespace weft
