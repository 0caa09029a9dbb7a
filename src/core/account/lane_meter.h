#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "core/account/call_account.h"
#include "core/wire/burst.h"

namespace weft {

// What a driver has measured of its thread and machine, since any fixed time. See Activity.
struct ProcessorTimes {
  Duration computing{};
  Duration without_core{};
  Duration paused{};
  Duration stolen{};
  Duration on_disk{};
};

// The running totals of one lane, whatever calls it has. A call's part of them is the difference
// between two readings, so counting costs the same however many calls overlap.
struct LaneMeter {
  // Bytes of data on the link, for the few groups that are busiest.
  struct Group {
    uint64_t id = 0;
    uint64_t sent = 0;
    uint64_t received = 0;
    Instant used_at = Instant::min();
  };
  using Groups = std::array<Group, 6>;

  void count_sent(const Burst& burst) {
    const auto bytes = static_cast<uint64_t>(burst.link_bytes());
    PacketCount& count = sent[burst.first().kind];
    count.packets += burst.size();
    count.bytes += bytes;
    bytes_sent += bytes;
    if (burst.first().attempt > 0 && burst.first().carries_application_bytes()) {
      repeated_packets += burst.size();
    }
  }

  void count_received(const Packet& packet) {
    PacketCount& count = received[packet.kind];
    ++count.packets;
    count.bytes += packet.link_bytes();
  }

  Group& group(uint64_t id, Instant now) {
    auto found = std::ranges::find(groups, id, &Group::id);
    if (found == groups.end()) {
      found = std::ranges::min_element(groups, {}, &Group::used_at);
      *found = {.id = id};
    }
    found->used_at = now;
    return *found;
  }

  // Only a lane that a driver calls by itself counts these five. The first does so for the others.
  uint64_t bytes_sent = 0;
  uint64_t repeated_packets = 0;
  std::optional<ProcessorTimes> processor;
  PacketCounts sent{};
  PacketCounts received{};

  int operations = 0;  // Under way.
  Groups groups{};
};

}  // namespace weft
