#include "lab/soak/clients/script.h"

#include <algorithm>
#include <array>
#include <map>

namespace weft::soak {
namespace {

using enum CollectiveKind;
using Inputs = std::map<int, Words>;  // By rank, of those that take part.

Collective draw_call(int ranks, uint64_t most_count, Random& random) {
  constexpr std::array kKinds{kAllReduce, kReduceScatter, kAllGather, kBroadcast,
                              kAllToAll,  kSend,          kSend};
  Collective call{.kind = kKinds[random.below(kKinds.size())], .element = Element::kInt32};
  call.count = 1 + random.below(most_count);
  if (call.kind == kBroadcast || call.kind == kSend) {
    call.root = static_cast<int>(random.below(ranks));
  }
  if (call.kind == kSend) {
    call.peer = static_cast<int>((call.root + 1 + random.below(ranks - 1)) % ranks);
  }
  return call;
}

Words output_of(const Collective& call, const Inputs& inputs, int rank) {
  if (call.kind == kBroadcast || call.kind == kSend) {
    return rank == call.root ? Words() : inputs.at(call.root);
  }
  const bool sums = call.kind == kAllReduce || call.kind == kReduceScatter;
  Words output(sums ? call.count : 0);
  for (const auto& [from, input] : inputs) {
    const size_t first = input.size() > call.count ? rank * call.count : 0;
    for (size_t index = 0; index < call.count; ++index) {
      (sums ? output[index] : output.emplace_back()) += input[first + index];
    }
  }
  return output;
}

// The first `common` words of each rank's memory are those that calls share.
void add_call(Script& script, const Collective& call, size_t common, Random& random) {
  const auto ranks = static_cast<int>(script.ranks.size());
  const size_t words =
      call.count * (call.kind == kReduceScatter || call.kind == kAllToAll ? ranks : 1);
  Inputs inputs;
  for (int rank = 0; rank < ranks; ++rank) {
    if (call.kind == kSend && rank != call.root && rank != call.peer) continue;
    const size_t at = random.below(common - words + 1);
    script.ranks[rank].steps.push_back({call, call.kind == kSend && rank == call.peer, at});
    const uint32_t* const input = &script.ranks[rank].last_memory[at];
    inputs[rank].assign(input, input + words);
  }
  for (const auto& [rank, input] : inputs) {
    auto& [first_memory, memory, steps] = script.ranks[rank];
    const Words output = output_of(call, inputs, rank);
    steps.back().output_at = random.below(common - output.size() + 1);
    if (random.chance(0.4)) {
      steps.back().output_at = memory.size();
      steps.back().expected_output = output;
      memory.resize(memory.size() + output.size());
      first_memory.resize(memory.size());
    }
    std::ranges::copy(output, memory.data() + steps.back().output_at);
  }
}

}  // namespace

Script draw_script(int ranks, Random& random) {
  // Only large calls are copied apart from their start, and only many fill a queue.
  const bool is_large = random.chance(0.03);
  const uint64_t most_count = is_large ? 200'000 / ranks : 1 + random.below(400);
  const uint64_t calls = 1 + random.below(is_large ? 5 : 80);
  const size_t common = most_count * ranks << random.below(is_large ? 2 : 7);
  Script script{std::vector<Script::Rank>(ranks)};
  for (Script::Rank& rank : script.ranks) {
    rank.first_memory.resize(common);
    for (uint32_t& word : rank.first_memory) word = static_cast<uint32_t>(random.next());
    rank.last_memory = rank.first_memory;
  }
  for (uint64_t made = 0; made < calls; ++made) {
    add_call(script, draw_call(ranks, most_count, random), common, random);
  }
  return script;
}

}  // namespace weft::soak
