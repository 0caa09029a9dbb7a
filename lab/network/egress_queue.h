#pragma once

#include <algorithm>
#include <cstdint>

#include "core/node/backlog_meter.h"
#include "core/settings/timing.h"
#include "core/wire/packet.h"
#include "lab/network/idle_meter.h"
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
  EgressQueue(const Settings& settings, Hop hop, PacketPool& pool)
      : pool_(pool),
        hop_(hop),
        trim_above_(trim_threshold(settings)),
        drop_above_(settings.buffer_bytes),
        probe_reserve_(probe_reserve(settings)),
        longest_wait_(settings.base_round_trip() + settings.stall_allowance),
        idle_(settings, Timing(settings)) {}

  bool is_empty() const { return bytes_ == 0; }
  bool holds_notice() const { return !notices_.empty(); }
  int64_t bytes() const { return bytes_; }

  void push(Packet&& packet, Instant now) {
    if (!packet.is_urgent() && !is_empty() && bytes_ + packet.size() > trim_above_) {
      packet.trim();
      packet.stamps[hop_] = Stamp::of(data_.empty() ? Duration() : now - data_.first_arrival());
      ++counters_.packets_trimmed;
    }
    if (!is_empty() && bytes_ + packet.size() > room_for(packet.kind)) {
      ++counters_.packets_dropped;
      return;
    }
    const bool warns = packet.kind == PacketKind::kProbe && warn_if_overloaded(packet, now);
    bytes_ += packet.size();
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
    idle_.count(packet.link_bytes(), arrived_at, now);
    if (&line == &data_) packet.stamps[hop_] = Stamp::of(now - arrived_at - idle_.credit());
    bytes_ -= packet.size();
    ++counters_.packets_sent;
    counters_.bytes_sent += packet.link_bytes();
    counters_.backlog.count_unless_stalled(packet.link_bytes(),
                                           arrived_at <= counters_.backlog.last_start, now);
    return packet;
  }

  const PortCounters& counters() const { return counters_; }

 private:
  // Notices may fill the whole buffer, and probes all but a quarter of their reserve.
  int64_t room_for(PacketKind kind) const {
    if (kind == PacketKind::kNotice) return drop_above_;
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
    if (!is_stuck && bytes_ <= drop_above_ - probe_reserve_) return false;
    probe.trim();
    if (now < next_warning_) return false;
    next_warning_ = now + longest_wait_;
    return true;
  }

  PacketPool& pool_;
  PacketLine notices_;  // Behind a flood of probes or headers, a switch would seem silent.
  PacketLine urgent_;
  PacketLine data_;
  int64_t bytes_ = 0;
  Hop hop_;
  int64_t trim_above_;
  int64_t drop_above_;
  int64_t probe_reserve_;
  Duration longest_wait_;
  Instant next_warning_ = Instant::min();
  IdleMeter idle_;
  PortCounters counters_;
};

}  // namespace weft
