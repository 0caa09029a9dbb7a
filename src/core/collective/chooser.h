#pragma once

#include <cstdint>
#include <optional>
#include <ranges>
#include <tuple>
#include <type_traits>

#include "core/base/random.h"
#include "core/collective/small_choice.h"

namespace weft {

// What a host's own settings say that moving data costs. Times are in the bytes that its ports
// carry meanwhile.
struct Costs {
  uint64_t latency_bytes = 0;  // Of one packet across the fabric, and so of a round.
  SmallCosts quiet;            // For a tensor too small to keep anything busy.
  int spines = 0;
  int planes = 1;
  bool knows_racks = true;  // A bare list of hosts makes each a rack, and says nothing of the real.
  bool pays_for_messages = false;  // The hosts' kernels, and not their links, set the pace.

  static Costs of(const Settings& settings) {
    const Duration round_of_hardware = settings.cheap_packets ? 10us : 0us;
    const uint64_t ports = settings.planes_to_reckon_with();
    return {
        .latency_bytes = ports * settings.latency_bytes(),
        .quiet = {.latency = ports * settings.quiet_latency_bytes(),
                  .packet = ports * static_cast<uint64_t>(
                                        settings.link_rate.bytes_in(settings.packet_cost)),
                  .shared_cores = settings.shared_cores,
                  .slot_bytes = settings.slot_bytes(),
                  .latency_of_hardware = ports * static_cast<uint64_t>(settings.link_rate.bytes_in(
                                                     round_of_hardware))},
        .spines = settings.spines_to_reckon_with(),
        .planes = settings.planes_to_reckon_with(),
        .knows_racks = !settings.shape.is_hashed() || settings.shape.hosts_per_leaf > 1,
        .pays_for_messages = settings.shape.is_hashed() && settings.rate_is_nominal,
    };
  }

  // Whether a ring keeps its links busy, with some to spare: each block must take longer to send
  // than the average hop takes. A hop within a leaf crosses two links rather than four.
  bool ring_hides_latency(uint64_t tensor_bytes, int positions, int leaves) const {
    constexpr double kMargin = 1.3;
    const double lap =
        static_cast<double>(latency_bytes) * (positions + (leaves > 1 ? leaves : 0)) / 2;
    return static_cast<double>(tensor_bytes) >= kMargin * lap;
  }
};

// Rounds up to this size land in scratch (see Dataflow). That changes no stream between hosts, so
// hosts need not agree on it, and only Dataflow can read it.
class LandingLimit {
 public:
  LandingLimit() = default;
  explicit LandingLimit(uint64_t bytes) : bytes_(bytes) {}

 private:
  friend class Dataflow;
  uint64_t bytes_ = 0;
};

// A planner's only way to the Costs. Hosts' settings may differ, and two plans can have streams of
// the same bytes, which one means as a partial sum and the other as an input or the result. So all
// that is chosen goes into a digest, which the two ends of every stream compare. Hosts whose
// settings differ can still work together on any call for which they choose alike.
//
// Every host must make all of an operation's choices, also those that only concern other hosts.
class Chooser {
 public:
  explicit Chooser(const Costs& costs) : costs_(costs) {}

  // Returns `decide(costs)`, which must have no other effect.
  template <typename Decide>
  auto choose(const Decide& decide) {
    auto choice = decide(costs_);
    note(choice);
    return choice;
  }

  // A number, a list of choices, or a structure with a method `as_tuple`.
  template <typename Choice>
  void note(const Choice& choice) {
    if constexpr (std::is_integral_v<Choice> || std::is_enum_v<Choice>) {
      digest_ = mix(digest_, static_cast<uint64_t>(choice));
    } else if constexpr (std::ranges::range<Choice>) {
      note(choice.size());
      for (const auto& each : choice) note(each);
    } else {
      std::apply([this](const auto&... field) { (note(field), ...); }, choice.as_tuple());
    }
  }

  template <typename Choice>
  void note(const std::optional<Choice>& choice) {
    note(choice.has_value());
    if (choice) note(*choice);
  }

  // A round follows the last when that is half done, and so hides a round trip only if it is twice
  // as long.
  LandingLimit landing_limit() const { return LandingLimit(4 * costs_.latency_bytes); }

  // For Schedule::choices. Never zero.
  uint64_t digest() const { return digest_ | 1; }

 private:
  const Costs costs_;
  uint64_t digest_ = 0;
};

}  // namespace weft
