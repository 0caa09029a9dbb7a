#include "core/transport/congestion.h"

#include <algorithm>
#include <utility>

namespace weft {
namespace {

constexpr int kDelaysInMean = 16;
constexpr int kErrorsInNoise = 64;

// The uplinks serve all destinations at once, so their window may be this many times one's.
constexpr float kFabricWindows = 2;

}  // namespace

Congestion::Congestion(const Settings& settings, Timing& timing,
                       std::shared_ptr<SharedWindows> shared)
    : settings_(settings),
      timing_(timing),
      round_trip_(timing),
      law_(settings, timing.whole_link()),
      shared_(std::move(shared)) {
  if (timing.lanes() > 1 && !shared_) shared_ = std::make_shared<SharedWindows>();
  if (settings.shape.is_hashed()) slowness_.emplace(timing);
  for (int plane = 0; plane < settings.shape.planes; ++plane) {
    uplinks_.push_back({make_window(-1 - plane, kFabricWindows, most_on_uplinks(timing.census)),
                        Pacer(settings, timing)});
  }
}

// Where switches hash, nobody knows who shares a link.
int Congestion::most_on_uplinks(const Census& census) const {
  return settings_.shape.is_hashed() ? census.hosts : census.hosts_on_leaf;
}

Window Congestion::make_window(int key, float scale, int most_contenders) {
  Window window(law_, scale, most_contenders);
  if (shared_) window.share(shared_->find_or_add(key, window.state()), timing_.lanes());
  return window;
}

void Congestion::set_census(const Census& census) {
  if (most_on_uplinks(census) != most_on_uplinks(timing_.census)) {
    for (Uplinks& each : uplinks_) each.window.set_floor(most_on_uplinks(census));
  }
  timing_.set_census(census);
}

Destination& Congestion::destination(HostId host, int plane, bool crosses_spines) {
  const int key = host * settings_.shape.planes + plane;
  if (const auto known = destinations_.find(key); known != destinations_.end()) {
    return known->second;
  }
  const Destination fresh{host, plane, crosses_spines, make_window(key, 1, timing_.census.hosts),
                          DelayMeter(timing_)};
  return destinations_.emplace(key, fresh).first->second;
}

Congestion::Room Congestion::room(const Destination& to) const {
  const int in_flight = to.window.in_flight();
  Room room{std::min(to.window.packets(), to.receive_window),
            std::min(to.window.room(), to.receive_window - in_flight), to.queue.room(in_flight)};
  if (to.crosses_spines) {
    room.window = std::min(room.window, uplinks_[to.plane].window.packets());
    room.on_the_way = std::min(room.on_the_way, uplinks_[to.plane].window.room());
  }
  return room;
}

void Congestion::start_measuring(Destination& to) const {
  to.delays.reset(to.crosses_spines ? uplinks_[to.plane].delay : Duration());
  to.packets_until_reference = 0;
}

void Congestion::learn_delay(Destination& to, Duration delay, int packets, Instant now) {
  delay = to.delays.add_delay(delay, to.window.in_flight());
  const Duration least = std::min(delay, to.delays.least_delay());
  const Duration common = least + scaled(delay - least, settings_.tuning.excess_part);
  to.window.learn(common, delay, packets, to.part_of_planes);
  to.queue.add_delay(least, timing_, now, packets);
  if (!to.crosses_spines) return;
  const Duration in_fabric = to.is_crowded ? Duration() : common;
  uplinks_[to.plane].delay += (in_fabric - uplinks_[to.plane].delay) / kDelaysInMean;
  uplinks_[to.plane].window.learn(in_fabric, delay, packets, to.part_of_planes);
}

void Congestion::learn_delivered(const Destination& to, int packets, Instant now) {
  const Duration queue = to.delays.mean_delay();
  if (to.crosses_spines) {
    pacer(to.plane).packets_delivered(packets, to.is_crowded ? Duration() : queue, now);
  }
  if (!slowness_) return;
  if (const auto slowness = slowness_->packets_delivered(packets, queue, timing_.round_trip, now)) {
    timing_.set_slowness(*slowness);
    law_ = WindowLaw(settings_, timing_.whole_link());
  }
}

void Congestion::learn_answer(HostId from, Duration delay, Instant now) {
  timing_.note_answer(from, delay, now);
  if (!settings_.shape.is_hashed()) return;
  const auto known = destinations_.find(from);
  if (known == destinations_.end()) return;
  // Unlike a reference, it is answered at once.
  known->second.delays.add_open(delay + timing_.ack_delay);
}

void Congestion::learn_noise(Duration error) {
  const Duration sample = scaled(std::chrono::abs(error), settings_.tuning.noise_margin);
  timing_.noise += (sample - timing_.noise) / kErrorsInNoise;
}

void Congestion::learn_round_trip(const Destination& to, Duration sample) {
  if (round_trip_.add(sample, to.crosses_spines)) law_ = WindowLaw(settings_, timing_.whole_link());
}

bool Congestion::is_congested(const Destination& to) const {
  return expected_delay(to) > timing_.full_queue / (to.is_crowded ? 4 : 2);
}

void Congestion::learn_drop(Destination& to, int packets) {
  to.window.shrink_for_drop(packets);
  if (to.crosses_spines && !to.is_crowded) uplinks_[to.plane].window.shrink_for_drop(packets);
}

}  // namespace weft
