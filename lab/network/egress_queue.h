#pragma once

#include <algorithm>
#include <cstdint>

#include "core/node/backlog_meter.h"
#include "core/settings/timing.h"
#include "core/wire/packet.h"
#include "lab/network/packet_line.h"

namespace weft {

struct PortCounters {
  uint64_t packets_sent = 0;
  uint64_t bytes_sent = 0;
  uint64_t packets_trimmed = 0;
  uint64_t packets_dropped = 0;  // Even the queue for headers was full.
  BacklogMeter backlog;
};

// What waits for one outgoing link of a switch. Data that does not fit is cut to its header rather
// than dropped, and headers go first. So congestion is reported within a round trip, and a packet
// that vanishes without trace means a fault.
class EgressQueue {
 public:
  EgressQueue(const Settings& settings, PacketPool& pool)
      : pool_(pool),
        drop_above_(settings.buffer_bytes),
        probe_reserve_(probe_reserve(settings)),
        longest_wait_(settings.base_round_trip() + settings.stall_allowance) {}

  bool is_empty() const { return bytes() == 0; }
  bool holds_notice() const { return !notices_.empty(); }
  int64_t bytes() const { return data_bytes_ + urgent_bytes_; }

  void push(Packet&& packet, Instant now) {
    int64_t& held = packet.is_urgent() ? urgent_bytes_ : data_bytes_;
    if (held > 0 && held + packet.size() > room_for(packet)) {
      ++counters_.packets_dropped;
      return;
    }
    const bool warns = packet.kind == PacketKind::kProbe && warn_if_overloaded(packet, now);
    held += packet.size();
    PacketLine& line = warns ? notices_ : line_for(packet);
    line.push(pool_, std::move(packet), now);
  }

  Instant waiting_since() const {
    return std::min({notices_.first_arrival(), urgent_.first_arrival(), data_.first_arrival()});
  }

  Packet pop(Instant now) {
    PacketLine& line = first_line_by(std::max(now, waiting_since()));
    const Instant arrived_at = line.first_arrival();
    Packet packet = std::move(line.pop(pool_));
    (packet.is_urgent() ? urgent_bytes_ : data_bytes_) -= packet.size();
    ++counters_.packets_sent;
    counters_.bytes_sent += packet.link_bytes();
    counters_.backlog.count_unless_stalled(packet.link_bytes(),
                                           arrived_at <= counters_.backlog.last_start, now);
    return packet;
  }

  const PortCounters& counters() const { return counters_; }

 private:
  // Notices may fill the whole buffer, and probes all but a quarter of their reserve.
  int64_t room_for(const Packet& packet) const {
    const PacketKind kind = packet.kind;
    if (kind == PacketKind::kNotice || !packet.is_urgent()) return drop_above_;
    return drop_above_ - (kind == PacketKind::kProbe ? probe_reserve_ / 4 : probe_reserve_);
  }

  PacketLine& line_for(const Packet& packet) {
    if (!packet.is_urgent()) return data_;
    return packet.kind == PacketKind::kNotice ? notices_ : urgent_;
  }

  // The most urgent line that held a packet by then.
  PacketLine& first_line_by(Instant time) {
    if (notices_.first_arrival() <= time) return notices_;
    return urgent_.first_arrival() <= time ? urgent_ : data_;
  }

  // While even headers are dropped or stuck here, a probe that does not return proves no fault. So
  // probes are marked, and now and then one is sent ahead with the news. Returns whether it is.
  bool warn_if_overloaded(Packet& probe, Instant now) {
    const bool is_stuck = urgent_.first_arrival() < now - longest_wait_;
    if (!is_stuck && urgent_bytes_ <= drop_above_ - probe_reserve_) return false;
    probe.mark_congested();
    if (now < next_warning_) return false;
    next_warning_ = now + longest_wait_;
    return true;
  }

  PacketPool& pool_;
  PacketLine notices_;  // Behind a flood of probes or headers, a switch would seem silent.
  PacketLine urgent_;
  PacketLine data_;
  int64_t data_bytes_ = 0;
  int64_t urgent_bytes_ = 0;
  int64_t drop_above_;
  int64_t probe_reserve_;
  Duration longest_wait_;
  Instant next_warning_ = Instant::min();
  PortCounters counters_;
};

}  // namespace weft
