#include <benchmark/benchmark.h>

#include <numeric>
#include <string>
#include <vector>

#include "core/collective/collective.h"

namespace weft {
namespace {

// One host's plan for 64 MiB over 2,048 hosts.
void plan_all_reduce(benchmark::State& state) {
  const Settings settings{.shape = {64, 32, 32}, .link_rate = Rate::from_bits_per_second(400e9)};
  std::vector<HostId> hosts(settings.shape.hosts());
  std::iota(hosts.begin(), hosts.end(), 0);
  const Roster roster = *Roster::make(hosts, settings.shape);
  const Collective collective{.algorithm = static_cast<Algorithm>(state.range(0)),
                              .count = 16 << 20};
  for (auto _ : state) benchmark::DoNotOptimize(plan(collective, roster, 1000, settings));
  state.SetLabel(std::string(name_of(collective.algorithm)));
}
BENCHMARK(plan_all_reduce)->DenseRange(0, kAlgorithmNames.size() - 1);

// One packet, in the cache.
void sum_a_slot(benchmark::State& state) {
  const auto element = static_cast<Element>(state.range(0));
  std::vector<std::byte> first(4096), second(4096), sum(4096);
  for (auto _ : state) {
    reduce(element, Reduction::kSum, sum.data(), first.data(), second.data(), sum.size());
    benchmark::ClobberMemory();
  }
  state.SetBytesProcessed(static_cast<int64_t>(state.iterations() * sum.size()));
  state.SetLabel(std::string(name_of(element)));
}
BENCHMARK(sum_a_slot)->DenseRange(0, static_cast<int>(Element::kByte));

}  // namespace
}  // namespace weft
