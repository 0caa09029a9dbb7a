#include "core/node/side_lane.h"

#include <utility>

#include "core/transport/transport.h"

namespace weft {

SideLane::SideLane(const Settings& settings, HostId self, int number, uint64_t seed,
                   const Transport& first, const std::deque<Steering>& steering,
                   const Freshness& freshness)
    : settings_(settings),
      self_(self),
      number_(number),
      freshness_(freshness),
      link_timing_(settings),
      timing_(Timing::for_lane(settings, link_timing_)),
      random_(mix(seed, 1)),
      planes_(make_planes(steering)),
      transport_(std::make_unique<Transport>(settings, timing_, self, mix(seed, 2), steering_,
                                             static_cast<Observer&>(*this), &first)) {}

SideLane::~SideLane() = default;

std::deque<SideLane::Plane> SideLane::make_planes(const std::deque<Steering>& steering) {
  std::deque<Plane> planes;
  for (int plane = 0; plane < std::ssize(steering); ++plane) {
    planes.emplace_back(*this, steering[plane].links(), plane);
  }
  return planes;
}

void SideLane::receive(Port port, std::span<const Arrival> arrivals, Instant now) {
  const auto is_ours = [&](const Packet& packet) {
    return packet.lane == number_ && packet.is_from_a_host_for(self_, settings_.shape.hosts());
  };
  const auto is_for_transport = [&](const Packet& packet) {
    return is_ours(packet) && !Freshness::is_dated(packet.kind);
  };
  while (!arrivals.empty()) {
    const Packet& packet = arrivals.front().packet;
    if (is_for_transport(packet)) {
      const std::span<const Arrival> batch = take_batch(arrivals, is_for_transport);
      for (const Arrival& arrival : batch) lane_meter().count_received(arrival.packet);
      transport_->receive(port, batch, advance_to(now));
    } else {
      if (is_ours(packet)) news_.dated_packets.push_back({port, packet.with_own_payload()});
      arrivals = arrivals.subspan(1);
    }
  }
}

bool SideLane::transmit(Port port, Instant now, Instant start, Burst& burst) {
  if (advance_to(now) > lease_ || !transport_->transmit(port, now_, start, burst)) return false;
  burst.first().lane = static_cast<uint8_t>(number_);
  if (traffic_ != nullptr) {
    traffic_->count(burst);
    lane_meter().count_sent(burst);
  }
  if (Freshness::is_dated(burst.first().kind)) freshness_.stamp(burst.first(), now_);
  return true;
}

Instant SideLane::paced_until() const {
  return now_ > lease_ ? kNever : transport_->paced_until();
}

void SideLane::set_driver_state(const DriverState& driver, Instant now) {
  transport_->set_driver_state(driver, now);
}

Instant SideLane::deadline() const {
  return transport_->deadline();
}

void SideLane::expire(Instant now) {
  transport_->expire(advance_to(now));
}

void SideLane::obey(Instant now) {
  advance_to(now);
  tasks_.take_all([this](const Task& task) { task(*this); });
}

void SideLane::answer(SliceAnswer answer) {
  answers_.push(std::move(answer));
  news_.has_answered = true;
}

bool SideLane::has_slice_of(const OperationId& id) const {
  return transport_->last_progress_of(id).has_value();
}

bool SideLane::has_news() {
  return has_urgent_news() || news_.was_busy() || transport_->has_advances();
}

LaneMeter& SideLane::lane_meter() {
  return transport_->meter();
}

bool SideLane::has_urgent_news() {
  while (auto completion = transport_->take_completion()) {
    news_.completions.push_back(std::move(*completion));
  }
  return news_.has_answered || !news_.dated_packets.empty() || !news_.troubles.empty() ||
         !news_.completions.empty();
}

LaneNews SideLane::take_news() {
  news_.advances = transport_->take_advances();
  news_.counters = transport_->counters();
  return std::exchange(news_, {});
}

}  // namespace weft
