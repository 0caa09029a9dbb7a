#pragma once

#include <set>
#include <utility>
#include <vector>

#include "core/base/time.h"
#include "core/topology/node_id.h"

namespace weft {

// Limits the packets that polls and their answers have on the way, to what a socket's buffer holds.
// Each answer makes room for another poll, so polls go as fast as they are served. One that is not
// answered gives up its room after a while, so dead hosts are polled at `spacing` for each packet.
class PollWindow {
 public:
  PollWindow(int hosts, Duration spacing) : spacing_(spacing), polls_(hosts) {}

  // When there will be room, unless an answer comes first.
  Instant opens_at(Instant now) {
    while (!lapses_.empty() && lapses_.begin()->first <= now) release(lapses_.begin()->second);
    return packets_ < kPackets ? now : lapses_.begin()->first;
  }

  void hold(HostId host, int packets, Instant now) {
    release(host);
    packets_ += packets;
    polls_[host] = {now + std::max(packets_, kPackets) * spacing_, packets};
    lapses_.emplace(polls_[host].lapses_at, host);
  }

  void release(HostId host) {
    if (lapses_.erase({polls_[host].lapses_at, host}) > 0) packets_ -= polls_[host].packets;
  }

 private:
  static constexpr int kPackets = 128;

  struct OpenPoll {
    Instant lapses_at;
    int packets = 0;
  };

  const Duration spacing_;
  std::vector<OpenPoll> polls_;  // By host.
  std::set<std::pair<Instant, HostId>> lapses_;
  int packets_ = 0;
};

}  // namespace weft
