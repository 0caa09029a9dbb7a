#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <span>

#include "check/protocol.h"
#include "core/wire/bytes.h"

namespace weft::check {

// How a probe begins on an IP network, after the two bytes that name kChecker as its source. Like
// those of ProbeSocket it has no tag, and is never answered.
struct ProbeHeader {
  BigEndian<uint64_t> round;
  BigEndian<uint32_t> probe;
};

// On an IP network probes go to the lanes' own ports, since those are what a firewall must let
// through. The lanes count them here. Any thread may use it.
class ProbeInbox {
 public:
  void begin_round(uint64_t round) {
    const std::lock_guard lock(mutex_);
    round_ = round;
    packets_.clear();
  }

  // Returns whether the datagram is a probe of this round.
  bool take(std::span<const std::byte> datagram) {
    if (datagram.size() < sizeof(ProbeHeader)) return false;
    const auto header = load<ProbeHeader>(datagram.data());
    const std::lock_guard lock(mutex_);
    if (round_ != header.round) return false;
    if (packets_.size() < kMostProbes || packets_.contains(header.probe)) ++packets_[header.probe];
    return true;
  }

  std::map<uint32_t, uint32_t> packets_by_probe() const {
    const std::lock_guard lock(mutex_);
    return packets_;
  }

 private:
  mutable std::mutex mutex_;
  std::optional<uint64_t> round_;
  std::map<uint32_t, uint32_t> packets_;
};

}  // namespace weft::check
