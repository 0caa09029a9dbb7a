#include "core/node/lane_set.h"

#include <algorithm>
#include <utility>

#include "core/transport/transport.h"

namespace weft {

LaneSet::LaneSet(const Settings& settings, HostId self, uint64_t seed, Transport& first,
                 std::deque<Steering>& steering, const Freshness& freshness, Observer& observer)
    : first_(first), steering_(steering), observer_(observer), turn_bytes_(settings.slot_bytes()) {
  if (settings.lanes == 1) return;
  for (int number = 1; number < settings.lanes; ++number) {
    sides_.push_back({std::make_unique<SideLane>(settings, self, number, mix(seed, number), first,
                                                 steering, freshness)});
  }
  first.set_side_lanes(*this);
  // A change of paths reads the host's table of links, so it cannot wait in a mailbox.
  for (int plane = 0; plane < settings.shape.planes; ++plane) {
    steering[plane].paths().lead([this, plane](const PathTable::Change& change) {
      for (Side& side : sides_) {
        visit(side, [&](SideLane& lane) {
          change(lane.paths(plane));
          lane.set_own_cable_share(plane, steering_[plane].own_cable_share());
        });
      }
    });
  }
}

SideLane& LaneSet::lend(int number, LaneDriver& driver, TrafficMeter& traffic) {
  SideLane& lane = defer_commands(number, driver);
  sides_[number - 1].is_lent = has_lent_ = true;
  lane.count_packets_in(traffic);
  return lane;
}

SideLane& LaneSet::defer_commands(int number, LaneDriver& driver) {
  Side& side = sides_.at(number - 1);
  side.driver = &driver;
  return *side.lane;
}

void LaneSet::post(Side& side, SideLane::Task task) {
  if (side.driver == nullptr) return task(*side.lane);
  if (side.lane->post(std::move(task))) side.driver->wake();
}

void LaneSet::post(int lane, LaneCommand command, Instant now) {
  Side& side = sides_[lane - 1];
  if (side.driver == nullptr) {
    auto answer = side.lane->transport().obey(std::move(command), side.lane->advance_to(now));
    if (answer) first_.lane_answered(lane, std::move(*answer));
    return;
  }
  post(side, [command = std::move(command), now](SideLane& own) mutable {
    auto answer = own.transport().obey(std::move(command), own.advance_to(now));
    if (answer) own.answer(std::move(*answer));
  });
}

void LaneSet::take_answers(Side& side) {
  side.lane->answers().take_all(
      [&](SliceAnswer answer) { first_.lane_answered(side.lane->number(), std::move(answer)); });
}

// For a task that must be done when this returns. It comes after all that were posted.
void LaneSet::visit(Side& side, const SideLane::Task& task) {
  // A nested visit would wait for its own lock for ever. It is an error without locks too, so that
  // simulated runs find it.
  WEFT_CHECK(!std::exchange(is_visiting_, true));
  if (side.driver != nullptr) side.driver->lock();
  side.lane->obey(Instant::min());
  task(*side.lane);
  if (side.driver != nullptr) side.driver->unlock();
  is_visiting_ = false;
}

void LaneSet::catch_up() {
  for (Side& side : sides_) {
    visit(side, [](SideLane&) {});
    take_answers(side);
  }
}

void LaneSet::hear(int number, const LaneNews& news, Instant now) {
  sides_[number - 1].counters = news.counters;
  if (news.has_answered) take_answers(sides_[number - 1]);
  for (size_t plane = 0; plane < steering_.size(); ++plane) {
    for (const auto way : {HostCableMeter::kSent, HostCableMeter::kReceived}) {
      for (int left = news.traffic[plane][way]; left > 0; --left) {
        steering_[plane].count_traffic(way, now);
      }
    }
  }
  for (const auto& [report, plane, peer, path] : news.troubles) {
    steering_[plane].hear_from_lane(number, report, peer, path, now);
  }
  for (const auto& [tell, operation, stream, offset] : news.stream_events) {
    (observer_.*tell)(operation, stream, offset);
  }
  for (const Advance& advance : news.advances) first_.slice_advanced(advance, now);
  for (const Completion& completion : news.completions) first_.slice_ended(completion, now);
}

void LaneSet::collect_news(Side& side, Instant now) {
  if (side.lane->has_news()) hear(side.lane->number(), side.lane->take_news(), now);
}

void LaneSet::receive_aside(Port port, std::span<const Arrival> arrivals, Instant now) {
  const size_t number = arrivals.front().packet.lane;
  if (number > sides_.size()) return;
  Side& side = sides_[number - 1];
  if (!side.is_lent) {
    side.lane->transport().receive(port, arrivals, side.lane->advance_to(now));
    return collect_news(side, now);
  }
  std::vector<Arrival> copies;
  copies.reserve(arrivals.size());
  for (const auto& [time, packet] : arrivals) copies.push_back({time, packet.with_own_payload()});
  post(side, [port, copies = std::move(copies), now](SideLane& lane) {
    lane.transport().receive(port, copies, lane.advance_to(now));
  });
}

// The first lane's control packets speak for the whole host, so on a choked link they do not wait
// for their turn. They may get no more than a full packet ahead of what the turns have sent.
bool LaneSet::transmit(Port port, Instant now, Instant start, Burst& burst) {
  is_held_ = now > lease_;
  if (is_held_) return false;
  if (sides_.empty()) return first_.transmit(port, now, start, burst);
  int& bytes_out_of_turn = turns_[port].bytes_out_of_turn;
  if (bytes_out_of_turn < turn_bytes_ && first_.has_control_waiting(port) &&
      first_.transmit(port, now, start, burst)) {
    bytes_out_of_turn += burst.link_bytes();
    return true;
  }
  const bool has_burst = transmit_in_turn(port, now, start, burst);
  bytes_out_of_turn = has_burst ? std::max(bytes_out_of_turn - burst.link_bytes(), 0) : 0;
  return has_burst;
}

// A turn is a full packet's worth of bytes. Were it one packet, each acknowledgement would wait for
// a data packet of every other lane, which on a choked link outlasts its sender's patience.
bool LaneSet::transmit_in_turn(Port port, Instant now, Instant start, Burst& burst) {
  Turn& turn = turns_[port];
  bool has_burst = false;
  for (size_t asked = 0; asked <= sides_.size() && !has_burst; ++asked) {
    if (turn.lane == 0) {
      has_burst = first_.transmit(port, now, start, burst);
    } else if (Side& side = sides_[turn.lane - 1]; !side.is_lent) {
      has_burst = side.lane->transmit(port, now, start, burst);
    }
    turn.bytes += has_burst ? burst.link_bytes() : turn_bytes_;
    if (turn.bytes < turn_bytes_) continue;
    turn.bytes = 0;
    turn.lane = (turn.lane + 1) % (sides_.size() + 1);
  }
  return has_burst;
}

Instant LaneSet::paced_until() const {
  if (is_held_) return kNever;
  Instant until = first_.paced_until();
  for (const Side& side : sides_) {
    if (!side.is_lent) until = std::min(until, side.lane->paced_until());
  }
  return until;
}

Instant LaneSet::deadline() const {
  Instant deadline = first_.deadline();
  for (const Side& side : sides_) {
    if (side.is_lent) continue;
    // A slice may end as soon as it is started, while the first lane cannot listen.
    deadline =
        std::min(deadline, side.lane->has_urgent_news() ? side.lane->now() : side.lane->deadline());
  }
  return deadline;
}

void LaneSet::follow_lease() {
  const Instant lease = std::ranges::min_element(steering_, {}, &Steering::lease)->lease();
  if (std::exchange(lease_, lease) != lease) {
    for (Side& side : sides_) post(side, [lease](SideLane& lane) { lane.set_lease(lease); });
  }
}

void LaneSet::expire(Instant now) {
  follow_lease();
  for (Side& side : sides_) {
    if (side.is_lent) continue;
    side.lane->expire(now);
    collect_news(side, now);
  }
  first_.expire(now);
}

void LaneSet::set_census(const Census& census) {
  first_.set_census(census);
  for (Side& side : sides_) {
    post(side, [census](SideLane& lane) { lane.transport().set_census(census); });
  }
}

void LaneSet::set_driver_state(DriverState driver, Instant now) {
  if (!has_lent_) {
    driver.receive_capacity =
        static_cast<int>(divide_up(driver.receive_capacity, sides_.size() + 1));
  }
  first_.set_driver_state(driver, now);
  for (Side& side : sides_) {
    if (!side.is_lent) side.lane->set_driver_state(driver, now);
  }
}

std::vector<TroubledPath> LaneSet::troubled_paths(int plane) {
  std::vector<TroubledPath> troubled;
  for (Side& side : sides_) {
    visit(side, [&](SideLane& lane) {
      std::ranges::copy(lane.paths(plane).troubled_paths(), std::back_inserter(troubled));
    });
  }
  return troubled;
}

std::vector<TroubledPeer> LaneSet::troubled_peers(Instant now) {
  std::vector<TroubledPeer> troubled = steering_.front().paths().troubled_peers(now);
  for (Side& side : sides_) {
    visit(side, [&](SideLane& lane) {
      std::ranges::copy(lane.paths(kFirstPlane).troubled_peers(now), std::back_inserter(troubled));
    });
  }
  return troubled;
}

TransportCounters LaneSet::counters() const {
  TransportCounters all = first_.counters();
  for (const Side& side : sides_) {
    all += !side.is_lent ? side.lane->transport().counters() : side.counters;
  }
  return all;
}

}  // namespace weft
