#include "lab/sim/real_memory.h"

#include <fmt/core.h>

#include <algorithm>
#include <cstring>

#include "core/base/random.h"
#include "lab/sim/inexact_data.h"

namespace weft::sim {
namespace {

constexpr std::byte kUnwritten{0xee};

// A rank's element is base + slope * weight(rank), with both drawn for each element. That makes the
// sum over any number of ranks cheap to know, and it is exact in a float32 up to 100,000 ranks.
int weight_of(int rank, int edition) {
  return (rank % 29 + 1) * (edition + 1);
}

// Sums of 16 bits are soon rounded, so each element has only one term that is not zero.
void fill_with_short_terms(std::span<std::byte> bytes, int rank, int ranks, uint64_t seed) {
  constexpr uint16_t kOrdinaryInBothTypes = 0x3c00;
  for (size_t at = 0; at < bytes.size(); at += sizeof(uint16_t)) {
    const uint64_t drawn = mix(seed + at);
    const bool has_it = rank == Expectation::kSumOfAll || static_cast<int>(drawn % ranks) == rank;
    const auto value = static_cast<uint16_t>(has_it ? kOrdinaryInBothTypes + (drawn >> 54) : 0);
    std::memcpy(&bytes[at], &value, sizeof value);
  }
}

}  // namespace

RealMemory::RealMemory(const Task& task, HostId host, int slot_bytes)
    : task_(task), host_(host), slot_bytes_(slot_bytes) {
  for (const int rank : task.roster->ranks_of(task.roster->member_at(host))) {
    const BufferSizes sizes = buffer_sizes(task.collective, *task.roster, rank);
    ranks_.push_back({rank, std::vector<std::byte>(sizes.input_bytes),
                      std::vector<std::byte>(sizes.output_bytes, kUnwritten)});
    if (is_inexact()) {
      InexactData(task.collective.element, task.data_seed).fill(ranks_.back().input, rank);
    } else {
      fill(ranks_.back().input, rank, 0, first_editions());
    }
    Rank& made = ranks_.back();
    if (task.is_staged) made.staging = std::make_unique<StagingRank>(made.input, made.output);
  }
}

// With what `rank`, or the sum of all, has in its input from `offset` on.
void RealMemory::fill(std::span<std::byte> bytes, int rank, uint64_t offset,
                      const Editions& editions) const {
  const auto edition_of = [&](int each) { return editions[task_.roster->member_of(each)]; };
  const bool is_short = size_of(task_.collective.element) == sizeof(uint16_t);
  if (task_.collective.element == Element::kByte || (is_short && !reduces(task_.collective))) {
    const uint64_t seed = mix(task_.data_seed + edition_of(rank), rank);
    for (std::byte& byte : bytes) byte = static_cast<std::byte>(mix(seed + offset++));
    return;
  }
  if (is_short) {
    return fill_with_short_terms(bytes, rank, task_.roster->ranks(), task_.data_seed + offset);
  }
  const bool is_sum = rank == Expectation::kSumOfAll;
  const uint64_t terms = is_sum ? task_.roster->ranks() : 1;
  uint64_t weight = 0;
  for (uint64_t term = 0; term < terms; ++term) {
    const int each = is_sum ? static_cast<int>(term) : rank;
    weight += weight_of(each, edition_of(each));
  }
  for (size_t at = 0; at < bytes.size(); at += sizeof(float)) {
    const uint64_t drawn = mix(task_.data_seed + offset + at);
    const auto value = static_cast<float>(drawn % 64 * terms + (drawn >> 62) * weight);
    std::memcpy(&bytes[at], &value, sizeof value);
  }
}

Storage& RealMemory::attach(const Schedule& schedule, size_t shared_epochs) {
  scratch_.resize(schedule.scratch_bytes, kUnwritten);
  progress_.resize(schedule.incoming_words());
  carry_over_progress(schedule, shared_epochs, slot_bytes_, progress_);
  OperationMemory memory{.scratch = scratch_, .progress = progress_};
  for (Rank& rank : ranks_) {
    memory.ranks.push_back({rank.input, rank.output});
    memory.ranks.back().factor = InexactData(task_.collective.element, task_.data_seed)
                                     .factor(rank.rank, task_.collective.reduction);
    if (rank.staging == nullptr) continue;
    memory.ranks.back().staging = {{&rank.staging->board(), [&rank] { rank.staging->attend(); }}};
  }
  storage_ = std::move(*MemoryStorage::make(task_.collective, *task_.roster, host_, schedule,
                                            slot_bytes_, std::move(memory)));
  return *storage_;
}

RealMemory::Editions RealMemory::first_editions() const {
  Editions editions(task_.roster->members());
  editions[task_.roster->member_at(host_)] = task_.edition;
  return editions;
}

// Goes on to the next combination of the other members' inputs, unless this was the last.
bool RealMemory::advance(Editions& editions) const {
  for (int member = 0; member < std::ssize(task_.editions); ++member) {
    if (member == task_.roster->member_at(host_)) continue;
    if (++editions[member] < task_.editions[member]) return true;
    editions[member] = 0;
  }
  return false;
}

OutputsByRank RealMemory::inexact_outputs() const {
  if (!is_inexact()) return {};
  OutputsByRank outputs;
  for (const Rank& rank : ranks_) outputs[rank.rank] = rank.result();
  return outputs;
}

std::optional<std::string> RealMemory::find_flaw() const {
  if (is_inexact()) return std::nullopt;
  Editions editions = first_editions();
  std::optional<std::string> flaw = find_flaw(editions);
  while (flaw && advance(editions)) {
    if (!find_flaw(editions)) flaw.reset();
  }
  return flaw;
}

std::optional<std::string> RealMemory::find_flaw(const Editions& editions) const {
  for (const Rank& rank : ranks_) {
    std::vector<std::byte> expected(rank.output.size());
    for (const Expectation& part : expected_output(task_, rank.rank)) {
      fill(std::span(expected).subspan(part.offset, part.length), part.source_rank,
           part.source_offset, editions);
    }
    const std::vector<std::byte> result = rank.result();
    if (expected == result) continue;
    const auto first_wrong = std::ranges::mismatch(expected, result).in1;
    return fmt::format("byte {} of rank {}'s output is wrong", first_wrong - expected.begin(),
                       rank.rank);
  }
  return std::nullopt;
}

}  // namespace weft::sim
