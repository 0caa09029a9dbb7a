#include <benchmark/benchmark.h>

#include <array>
#include <cmath>
#include <numeric>
#include <string>
#include <vector>

#include "core/collective/collective.h"
#include "core/collective/headroom.h"
#include "core/collective/summation.h"

namespace weft {
namespace {

Roster all_hosts(const Settings& settings) {
  std::vector<HostId> hosts(settings.shape.hosts());
  std::iota(hosts.begin(), hosts.end(), 0);
  return *Roster::make(hosts, settings.shape);
}

// One host's plan for 64 MiB over 2,048 hosts.
void plan_all_reduce(benchmark::State& state) {
  const Settings settings{.shape = {64, 32, 32}, .link_rate = Rate::from_bits_per_second(400e9)};
  const Roster roster = all_hosts(settings);
  const Collective collective{.algorithm = static_cast<Algorithm>(state.range(0)),
                              .count = 16 << 20};
  for (auto _ : state) benchmark::DoNotOptimize(plan(collective, roster, 1000, settings));
  state.SetLabel(std::string(name_of(collective.algorithm)));
}
BENCHMARK(plan_all_reduce)->DenseRange(0, kAlgorithmNames.size() - 1);

// By `auto` over 16,384 hosts, for so many megabytes.
void plan_at_full_size(benchmark::State& state) {
  const Settings settings{.shape = {128, 128, 128}, .link_rate = Rate::from_bits_per_second(400e9)};
  const Roster roster = all_hosts(settings);
  const Collective collective{.count = static_cast<uint64_t>(state.range(0)) * 250'000};
  for (auto _ : state) benchmark::DoNotOptimize(plan(collective, roster, 1000, settings));
}
BENCHMARK(plan_at_full_size)->Arg(1)->Arg(25)->Arg(128)->Arg(3000);

// An owner's work for one packet from each of 32 hosts.
void average_a_row(benchmark::State& state) {
  const auto element = static_cast<Element>(state.range(0));
  std::vector<std::byte> mean(4096), inputs(32 * mean.size());
  std::vector<Partial> partials;
  for (size_t at = 0; at < inputs.size(); at += mean.size()) partials.push_back({&inputs[at]});
  for (auto _ : state) {
    combine(element, Reduction::kAverage, partials, mean.data(), false, mean.size());
    benchmark::ClobberMemory();
  }
  state.SetBytesProcessed(static_cast<int64_t>(state.iterations() * inputs.size()));
  state.SetLabel(std::string(name_of(element)));
}
BENCHMARK(average_a_row)->DenseRange(0, static_cast<int>(Element::kByte));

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

// One packet from each of two hosts of two ranks, whose gradients have overflowed.
void sum_infinities(benchmark::State& state) {
  const std::vector<float> inputs(1024, INFINITY);
  const std::span bytes = std::as_bytes(std::span(inputs));
  const Headroom headroom(Element::kFloat32, Reduction::kSum, 2);
  std::vector<std::byte> partial(bytes.size()), sum(bytes.size());
  for (auto _ : state) {
    headroom.add(std::array{Partial{bytes.data()}, Partial{bytes.data()}}, partial.data(),
                 Headroom::Form::kPartial, bytes.size());
    headroom.add(std::array{Partial{partial.data(), 2}, Partial{partial.data(), 2}}, sum.data(),
                 Headroom::Form::kElement, bytes.size());
    benchmark::ClobberMemory();
  }
}
BENCHMARK(sum_infinities);

}  // namespace
}  // namespace weft
