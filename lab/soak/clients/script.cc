#include "lab/soak/clients/script.h"

#include <algorithm>
#include <array>
#include <map>
#include <numeric>

#include "lab/soak/draws.h"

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

// Some are empty.
std::vector<uint64_t> draw_counts(int parts, uint64_t most_count, Random& random) {
  std::vector<uint64_t> counts(parts);
  for (uint64_t& count : counts) count = random.chance(0.2) ? 0 : 1 + random.below(most_count);
  return counts;
}

void draw_pair_counts(Collective& call, int ranks, uint64_t most_count, Random& random) {
  for (int from = 0; from < ranks; ++from) {
    if (call.kind == kUnevenScatter && from != call.root) continue;
    const bool gathers = call.kind == kUnevenGather;
    call.pair_counts[from].sent = draw_counts(gathers ? 1 : ranks, most_count, random);
    int to = gathers ? call.root : 0;
    for (const uint64_t count : call.pair_counts[from].sent) {
      call.pair_counts[to++].received.push_back(count);
    }
  }
}

Collective draw_call_of_any_kind(int ranks, uint64_t most_count, Random& random) {
  Collective call = draw_call(ranks, most_count, random);
  if (random.chance(0.5)) {
    call.kind = one_of(random, {kAllReduce, kAllReduce, kReduce, kBarrier, kUnevenAllToAll,
                                kUnevenGather, kUnevenScatter});
    call.root = between(random, 0, ranks - 1);
  }
  if (call.kind == kSend) {
    call.tag = one_of(random, {0, 1, INT32_MAX});
  } else if (call.kind == kAllReduce && random.chance(0.4)) {
    using enum Algorithm;  // Those that take any number of hosts.
    call.algorithm = one_of(random, {kRing, kAutoFixed, kRecursiveDoubling, kCirculant, kTwoLevel});
  } else if ((call.kind == kAllGather || call.kind == kReduceScatter) && random.chance(0.5)) {
    call.counts = draw_counts(ranks, most_count, random);
  } else if (call.kind >= kUnevenAllToAll) {
    draw_pair_counts(call, ranks, most_count, random);
  }
  return call;
}

// The words of one rank's input that go into another's output.
struct Stretch {
  size_t first = 0;
  size_t count = 0;
};

Stretch stretch_between(const Collective& call, int from, int to) {
  const auto part_of = [to](const std::vector<uint64_t>& counts) {
    return Stretch{std::accumulate(counts.begin(), counts.begin() + to, size_t{0}), counts[to]};
  };
  const Stretch whole{0, call.count};
  switch (call.kind) {
    case kAllReduce:
      return whole;
    case kReduce:
      return to == call.root ? whole : Stretch();
    case kBroadcast:
      return from == call.root && to != from ? whole : Stretch();
    case kSend:
      return from == call.root && to == call.peer ? whole : Stretch();
    case kAllGather:
      return call.counts.empty() ? whole : Stretch{0, call.counts[from]};
    case kReduceScatter:
    case kAllToAll:
      return call.counts.empty() ? Stretch{to * call.count, call.count} : part_of(call.counts);
    case kUnevenAllToAll:
      return part_of(call.pair_counts.at(from).sent);
    case kUnevenGather:
      return to == call.root ? Stretch{0, call.pair_counts.at(from).sent[0]} : Stretch();
    case kUnevenScatter:
      return from == call.root ? part_of(call.pair_counts.at(from).sent) : Stretch();
    default:
      return {};
  }
}

size_t words_in_input(const Collective& call, int rank, int ranks) {
  size_t words = 0;
  for (int to = 0; to < ranks; ++to) {
    const Stretch stretch = stretch_between(call, rank, to);
    words = std::max(words, stretch.first + stretch.count);
  }
  return words;
}

Words output_of(const Collective& call, const Inputs& inputs, int rank) {
  const bool sums = call.kind == kAllReduce || call.kind == kReduceScatter || call.kind == kReduce;
  Words output(sums ? stretch_between(call, rank, rank).count : 0);
  for (const auto& [from, input] : inputs) {
    const auto [first, count] = stretch_between(call, from, rank);
    for (size_t index = 0; index < count; ++index) {
      (sums ? output[index] : output.emplace_back()) += input[first + index];
    }
  }
  return output;
}

Layout draw_layout(size_t count, size_t common, bool may_have_accessor, Random& random) {
  Layout layout{.count = count, .has_accessor = may_have_accessor && random.chance(0.4)};
  if (count == 0) return layout;
  const size_t step =
      random.chance(0.2) ? 1 + random.below(std::min<size_t>(common / count, 3)) : 1;
  const size_t reach = (count - 1) * step;
  layout.first = random.below(common - reach);
  layout.stride = static_cast<ptrdiff_t>(step);
  if (random.chance(0.05)) {
    layout.first += reach;
    layout.stride = -layout.stride;
  }
  return layout;
}

// The first `common` words of each rank's memory are those that calls share.
void add_call(Script& script, const Collective& call, uint64_t number, size_t common,
              Random& random) {
  const auto draw = [&](int rank, size_t count) {
    return draw_layout(count, common, rank % 3 == 1, random);
  };
  const auto ranks = static_cast<int>(script.ranks.size());
  Inputs inputs;
  for (int rank = 0; rank < ranks; ++rank) {
    if (call.kind == kSend && rank != call.root && rank != call.peer) continue;
    Script::Step step{call, call.kind == kSend && rank == call.peer, number,
                      draw(rank, words_in_input(call, rank, ranks))};
    std::erase_if(step.collective.pair_counts,
                  [rank](const auto& each) { return each.first != rank; });
    inputs[rank] = step.input.read(script.ranks[rank].last_memory);
    script.ranks[rank].steps.push_back(std::move(step));
  }
  for (const auto& [rank, input] : inputs) {
    auto& [first_memory, memory, steps] = script.ranks[rank];
    Script::Step& step = steps.back();
    step.result = output_of(call, inputs, rank);
    const bool is_in_place = step.result.size() == input.size() && random.chance(0.4);
    step.output = is_in_place ? step.input : draw(rank, step.result.size());
    step.keeps_result = random.chance(0.4);
    if (step.keeps_result) {
      step.output = {memory.size(), 1, step.result.size(), step.output.has_accessor};
      memory.resize(memory.size() + step.result.size());
      first_memory.resize(memory.size());
    }
    step.output.write(memory, step.result);
  }
}

Script make_ranks(int ranks, size_t common, Random& random) {
  Script script{std::vector<Script::Rank>(ranks)};
  for (Script::Rank& rank : script.ranks) {
    rank.first_memory.resize(common);
    for (uint32_t& word : rank.first_memory) word = static_cast<uint32_t>(random.next());
    rank.last_memory = rank.first_memory;
  }
  return script;
}

// Many more messages than a queue has under way, between two ranks and mostly one way. A few are
// empty, and a few far larger than the rest, so that later ones can arrive first.
Script draw_batch(int ranks, Random& random) {
  constexpr uint64_t kLargeCount = 5000;
  const uint64_t most_count = 1 + random.below(600);
  const size_t common = kLargeCount << random.below(5);
  Script script = make_ranks(ranks, common, random);
  const int one = between(random, 0, ranks - 1);
  const int other = (one + between(random, 1, ranks - 1)) % ranks;
  const int tags = one_of(random, {1, 1, 3});
  const double part_back = one_of(random, {0.0, 0.0, 0.5});
  const uint64_t calls = 40 + random.below(200);
  for (uint64_t made = 0; made < calls; ++made) {
    Collective call{.kind = kSend, .element = Element::kInt32};
    call.count = random.below(1 + (random.chance(0.05) ? kLargeCount : most_count));
    if (random.chance(0.03)) call.count = 0;
    call.root = random.chance(part_back) ? other : one;
    call.peer = one + other - call.root;
    call.tag = between(random, 0, tags - 1);
    add_call(script, call, made, common, random);
  }
  return script;
}

}  // namespace

Words Layout::read(std::span<const uint32_t> memory) const {
  Words tensor(count);
  for (size_t word = 0; word < count; ++word) tensor[word] = read(memory, word);
  return tensor;
}

void Layout::write(std::span<uint32_t> memory, const Words& tensor) const {
  for (size_t word = 0; word < count; ++word) write(memory, word, tensor[word]);
}

Script draw_script(int ranks, bool is_sliced, Random& random) {
  if (!is_sliced && random.chance(0.2)) return draw_batch(ranks, random);
  // Only large calls are copied apart from their start, and only many fill a queue.
  const bool is_large = random.chance(0.03);
  const uint64_t most_count = is_large ? 200'000 / ranks : 1 + random.below(is_sliced ? 6000 : 400);
  const uint64_t calls = 1 + random.below(is_large ? 5 : is_sliced ? 20 : 80);
  const size_t common = most_count * ranks << random.below(is_large || is_sliced ? 2 : 7);
  Script script = make_ranks(ranks, common, random);
  for (uint64_t made = 0; made < calls; ++made) {
    Collective call = draw_call_of_any_kind(ranks, most_count, random);
    if (is_sliced && (call.kind == kAllReduce || random.chance(0.5))) {
      call = {.element = Element::kInt32, .count = call.count};
    }
    add_call(script, call, made, common, random);
  }
  return script;
}

}  // namespace weft::soak
