#include "core/settings/settings.h"

#include <fmt/core.h>

#include "core/wire/packet.h"

namespace weft {

namespace {

struct Knob {
  std::string_view name;
  double Tuning::*value;
  double least;
  double most;
};

constexpr Knob kKnobs[] = {
    {"share_gain", &Tuning::share_gain, 0, 100},
    {"weight_gain", &Tuning::weight_gain, 0, 10},
    {"weight_leak", &Tuning::weight_leak, 0, 1},
    {"resting_queue", &Tuning::resting_queue, 0, 1000},
    {"drop_weight", &Tuning::drop_weight, 0, 10},
    {"uplink_part", &Tuning::uplink_part, 0, 1},
    {"suspend_above", &Tuning::suspend_above, 0.1, 1000},
    {"scout_every", &Tuning::scout_every, 1, 1024},
    {"swap_rate", &Tuning::swap_rate, 0, 100},
    {"swap_cost", &Tuning::swap_cost, 0, 100},
    {"target_delay", &Tuning::target_delay, 0.01, 10},
    {"target_rise", &Tuning::target_rise, 0, 10},
    {"target_slope", &Tuning::target_slope, 0, 10},
    {"buffer_part", &Tuning::buffer_part, 0.01, 1},
    {"excess_part", &Tuning::excess_part, 0, 1},
    {"incast_target", &Tuning::incast_target, 0.01, 1},
    {"window_gain", &Tuning::window_gain, 0, 10},
    {"drop_cut", &Tuning::drop_cut, 0, 0.9},
    {"drop_pause", &Tuning::drop_pause, 0, 10000},
    {"window_floor", &Tuning::window_floor, 0.001, 1},
    {"largest_window", &Tuning::largest_window, 0.01, 100},
    {"most_packets", &Tuning::most_packets, 1, 1e9},
    {"incast_allowance", &Tuning::incast_allowance, 0, 100},
    {"pacing_gain", &Tuning::pacing_gain, 1, 100},
    {"pause_gain", &Tuning::pause_gain, 0, 10},
    {"noise_margin", &Tuning::noise_margin, 0, 100},
    {"ack_every", &Tuning::ack_every, 1, 48},
    {"reference_every", &Tuning::reference_every, 4, 1024},
    {"path_base_gain", &Tuning::path_base_gain, 0, 1},
    {"least_slice", &Tuning::least_slice, 1, 1e6},
    {"deaf_target_delay", &Tuning::deaf_target_delay, 0.01, 10},
    {"ecmp_flows", &Tuning::ecmp_flows, 1, 1024},
    {"flowlet_gap", &Tuning::flowlet_gap, 1, 1e6},
    {"reps_mark", &Tuning::reps_mark, 0, 100},
    {"greedy_paths", &Tuning::greedy_paths, 1, 4096},
    {"report_period", &Tuning::report_period, 1, 1e4},
    {"feedback_age", &Tuning::feedback_age, 0, 1000},
};

}  // namespace

Status Tuning::set(std::string_view name, double value) {
  std::string names;
  for (const Knob& knob : kKnobs) {
    names += fmt::format("{}{}", names.empty() ? "" : ", ", knob.name);
    if (knob.name != name) continue;
    if (!(value >= knob.least && value <= knob.most)) {
      return Error{ErrorCode::kInvalid,
                   fmt::format("{} must be from {} to {}", name, knob.least, knob.most)};
    }
    this->*knob.value = value;
    return {};
  }
  return Error{ErrorCode::kInvalid,
               fmt::format("there is no setting called {}; choose from {}", name, names)};
}

// A network that hashes is taken to carry all that its hosts can send.
int Settings::spines_to_reckon_with() const {
  if (planned_spines > 0) return planned_spines;
  return shape.is_hashed() ? shape.hosts_per_leaf : shape.spines;
}

int Settings::paths() const {
  constexpr int kHashedPathsInUse = 32;
  if (paths_in_use > 0) return paths_in_use;
  return shape.is_hashed() ? std::min(shape.source_ports, kHashedPathsInUse) : shape.spines;
}

double Settings::target_delay() const {
  const bool is_deaf = policy == "rotate" || policy == "spray" || policy == "flowlet";
  return is_deaf ? tuning.deaf_target_delay : tuning.target_delay;
}

Duration Settings::packet_time() const {
  return link_rate.time_for(slot_bytes() + kHeaderBytes + kEthernetBytes);
}

Duration Settings::base_round_trip() const {
  // Four links each way. An acknowledgement is short, but waits for half a packet at each.
  return 8 * hop_delay + 6 * packet_time();
}

uint64_t Settings::quiet_latency_bytes() const {
  if (quiet_hop_delay == 0s || quiet_hop_delay >= hop_delay) return latency_bytes();
  return static_cast<uint64_t>(
      link_rate.bytes_in(base_round_trip() / 2 - 4 * (hop_delay - quiet_hop_delay)));
}

Duration Settings::round_trip_to_plan_by(Duration shortest) const {
  constexpr double kNearEnough = 1.5;
  if (!auto_measures || shortest == 0s) return 0s;
  // It is measured with short packets, and a full one takes longer on each of four links.
  const Duration measured = shortest + 4 * packet_time();
  const double error =
      link_rate.bytes_in(measured / 2) / static_cast<double>(quiet_latency_bytes());
  return error > kNearEnough || error < 1 / kNearEnough ? measured : 0s;
}

}  // namespace weft
