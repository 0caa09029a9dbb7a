#pragma once

#include <bit>
#include <cstring>
#include <numeric>
#include <vector>

#include "core/collective/collective.h"
#include "core/collective/host_rates.h"
#include "unit/collective/executor.h"

namespace weft {

inline Settings full_size() {
  return {.shape = {64, 32, 32}, .link_rate = Rate::from_bits_per_second(400e9)};
}

inline std::vector<HostId> first_hosts(int count) {
  std::vector<HostId> hosts(count);
  std::iota(hosts.begin(), hosts.end(), 0);
  return hosts;
}

inline Roster roster_of(const std::vector<HostId>& hosts, const Settings& settings) {
  return *Roster::make(hosts, settings.shape);
}

inline Relief relief_of(const std::vector<HostId>& slow, const Roster& roster, uint8_t rate = 25) {
  HostRates rates;
  for (const HostId host : hosts_in_order(roster)) {
    rates.push_back(std::ranges::count(slow, host) > 0 ? rate : kFullRate);
  }
  return Relief::of(rates);
}

// Slows a rack or some hosts, but not the first, from any slice on, whether or not that is wise.
inline Relief draw_change(const Relief& relief, const Roster& roster, Random& random) {
  const auto draw_rate = [&] {
    return std::array<uint8_t, 5>{25, 50, 67, 75, 88}[random.below(5)];
  };
  const size_t slow_rack = random.below(2 * roster.by_leaf().size());
  const uint8_t of_rack = draw_rate();
  HostRates rates;
  for (size_t rack = 0; rack < roster.by_leaf().size(); ++rack) {
    for (size_t host = 0; host < roster.by_leaf()[rack].size(); ++host) {
      rates.push_back(rack == slow_rack ? of_rack : random.chance(0.15) ? draw_rate() : kFullRate);
    }
  }
  // Every plan has a host that has never been slow.
  const HostRates before = relief.rates(roster.members());
  size_t sound = random.below(rates.size());
  while (before[sound] != kFullRate) sound = random.below(rates.size());
  rates[sound] = kFullRate;
  const size_t epochs = std::clamp<size_t>(relief.epochs.size(), 1, Relief::kMostEpochs - 1);
  return relief.changed_at(random.chance(0.7) ? epochs - 1 : random.below(epochs),
                           static_cast<int>(random.below(6)), rates);
}

inline std::vector<Bytes> random_inputs(const Collective& collective, const Roster& roster,
                                        Random& random) {
  std::vector<Bytes> inputs;
  for (int rank = 0; rank < roster.ranks(); ++rank) {
    Bytes& input = inputs.emplace_back(buffer_sizes(collective, roster, rank).input_bytes);
    for (std::byte& byte : input) byte = static_cast<std::byte>(random.next());
  }
  return inputs;
}

// Of int32, whose sum is the same in any order.
inline Bytes reduced(const std::vector<Bytes>& inputs, Reduction reduction) {
  Bytes result(inputs.front().size());
  for (size_t at = 0; at < result.size(); at += sizeof(int32_t)) {
    int64_t sum = 0;
    for (const Bytes& input : inputs) {
      int32_t value;
      std::memcpy(&value, &input[at], sizeof value);
      sum += value;
    }
    const int divisor = reduction == Reduction::kAverage ? static_cast<int>(inputs.size()) : 1;
    const auto value = static_cast<int32_t>(sum / divisor);
    std::memcpy(&result[at], &value, sizeof value);
  }
  return result;
}

// Small slots and a range of latencies bring every pattern and threshold within reach of tensors
// of a few hundred elements.
struct Trial {
  Trial(CollectiveKind kind, Algorithm algorithm, uint64_t seed) : random(seed) {
    const auto from_one_to = [&](int most) { return 1 + static_cast<int>(random.below(most)); };
    settings = {.shape = {from_one_to(5), 2, from_one_to(7)},
                .link_rate = Rate::from_bits_per_second(1e6 * (1 << random.below(9))),
                .payload_bytes = 16 * from_one_to(4)};

    std::vector<HostId> members = first_hosts(settings.shape.hosts());
    random.shuffle(members);
    if (random.chance(0.7)) members.resize(from_one_to(settings.shape.hosts()));
    if (algorithm == Algorithm::kHalvingDoubling) members.resize(std::bit_floor(members.size()));
    const int most_per_host = random.chance(0.5) ? 1 : 3;
    for (const HostId host : members) hosts.insert(hosts.end(), from_one_to(most_per_host), host);
    random.shuffle(hosts);

    const bool is_one_tensor =
        kind == CollectiveKind::kAllReduce || kind == CollectiveKind::kBroadcast;
    const int scale = 1 << random.below(is_one_tensor ? 14 : 9);
    collective = {.kind = kind,
                  .algorithm = algorithm,
                  .element = Element::kInt32,
                  .reduction = random.chance(0.5) ? Reduction::kSum : Reduction::kAverage,
                  .count = random.below(kind == CollectiveKind::kAllToAll ? 30 : scale + 1),
                  .root = static_cast<int>(random.below(hosts.size())),
                  .peer = static_cast<int>(random.below(hosts.size()))};
  }

  Random random;
  Settings settings;
  std::vector<HostId> hosts;
  Collective collective;
};

}  // namespace weft
