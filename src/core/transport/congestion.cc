#include "core/transport/congestion.h"

#include <algorithm>

namespace weft {
namespace {

constexpr int kRoundTripsRemembered = 2;

// The uplinks serve all destinations at once, so their window may be this many times one's.
constexpr float kFabricWindows = 2;

}  // namespace

Congestion::Congestion(const Settings& settings, Timing& timing)
    : settings_(settings),
      timing_(timing),
      round_trip_(timing),
      law_(settings, timing),
      fabric_(law_, kFabricWindows, settings.shape.hosts_per_leaf) {}

Destination& Congestion::destination(HostId host, bool crosses_spines) {
  const Destination fresh{host, crosses_spines, Window(law_, 1, settings_.shape.hosts()),
                          DelayMeter(timing_)};
  return destinations_.try_emplace(host, fresh).first->second;
}

void Congestion::learn_delay(Destination& to, Duration delay, Instant now) {
  to.delays.add_delay(delay);
  to.window.learn(delay, delay);
  if (!to.crosses_spines) return;

  if (quickest_ == nullptr || quickest_ == &to ||
      to.delays.mean_delay() < quickest_->delays.mean_delay() ||
      now - quickest_heard_at_ > kRoundTripsRemembered * timing_.feedback) {
    quickest_ = &to;
    quickest_heard_at_ = now;
  }
  // The more senders a host has, the likelier it is that the queue is on its own link.
  const Duration in_fabric = delay / to.contenders;
  fabric_.learn(quickest_ == &to ? in_fabric : std::min(in_fabric, quickest_->delays.mean_delay()),
                delay);
}

void Congestion::learn_round_trip(const Destination& to, Duration sample) {
  if (round_trip_.add(sample, to.crosses_spines)) law_ = WindowLaw(settings_, timing_);
}

bool Congestion::is_congested(const Destination& to) const {
  return to.delays.mean_delay() > timing_.full_queue / 2;
}

void Congestion::learn_drop(Destination& to) {
  to.window.shrink_for_drop();
  if (to.crosses_spines && to.contenders == 1) fabric_.shrink_for_drop();
}

}  // namespace weft
