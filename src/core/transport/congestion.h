#pragma once

#include <array>
#include <memory>
#include <unordered_map>
#include <vector>

#include "core/transport/window.h"
#include "core/wire/messages.h"

namespace weft {

// The windows that a packet to one destination counts against, by Hop.
class WindowSet {
 public:
  WindowSet(Window* uplinks, Window* downlinks, Window* last_hop)
      : windows_{last_hop, downlinks, uplinks}, count_(uplinks != nullptr ? kHops : 1) {}

  // When a packet may next be sent: kNever until an acknowledgement makes room.
  Instant opens_at() const {
    Instant latest;
    for (const Window* window : all()) {
      if (!window->has_room()) return kNever;
      latest = std::max(latest, window->opens_at());
    }
    return latest;
  }

  void packet_sent(Instant now) {
    for (Window* window : all()) window->packet_sent(now);
  }

  void add_in_flight(int packets) {
    for (Window* window : all()) window->add_in_flight(packets);
  }

  // Windows ignore the negative delays of idle links: growing faster on them only overshoots.
  void learn(std::array<Duration, kHops> delays) {
    Duration in_all{};
    for (Duration& delay : delays) {
      delay = std::max(delay, Duration());
      in_all += delay;
    }
    for (size_t index = 0; index < count_; ++index) {
      windows_[index]->learn(delays[kLastHop - index], in_all);
    }
  }

  void shrink_for_trim(Hop hop) {
    if (static_cast<size_t>(kLastHop - hop) < count_) windows_[kLastHop - hop]->shrink_for_trim();
  }

  Window& last_hop() { return *windows_[0]; }

 private:
  std::span<Window* const> all() const { return {windows_.data(), count_}; }

  std::array<Window*, kHops> windows_;  // From the last hop backwards.
  size_t count_;
};

// A host's windows. A path has three queues, shared by different sets of its packets: the uplinks
// by all that leave the leaf, the downlinks by all to one leaf, the last hop by all to one host.
// Each set has a window, fed by that queue's stamp. So an incast slows only the packets that are
// part of it, and an all-to-all of short streams still learns that the uplinks are full.
class Congestion {
 public:
  Congestion(const Settings& settings, const Timing& timing, HostId self)
      : shape_(settings.shape),
        own_leaf_(shape_.leaf_of(self)),
        law_(settings, timing),
        fabric_law_(WindowLaw::for_fabric(settings, timing)),
        uplinks_(fabric_law_, 2 * law_.largest, shape_.hosts_per_leaf),
        downlinks_(shape_.leaves,
                   Window(fabric_law_, 2 * law_.largest, 2.0 * shape_.hosts() / shape_.spines)) {}

  WindowSet windows_to(HostId destination) {
    Window* last_hop =
        &last_hops_.try_emplace(destination, law_, law_.largest, shape_.hosts()).first->second;
    const LeafId leaf = shape_.leaf_of(destination);
    if (leaf == own_leaf_) return {nullptr, nullptr, last_hop};
    return {&uplinks_, &downlinks_[leaf], last_hop};
  }

  const WindowLaw& law() const { return law_; }

 private:
  const Shape& shape_;
  LeafId own_leaf_;
  WindowLaw law_;
  WindowLaw fabric_law_;
  Window uplinks_;
  std::vector<Window> downlinks_;
  std::unordered_map<HostId, Window> last_hops_;
};

}  // namespace weft
