#include "core/collective/memory_storage.h"

#include <fmt/format.h>

#include <array>
#include <atomic>
#include <cstring>
#include <utility>

namespace weft {
namespace {

Error too_small(std::string_view what, uint64_t has, uint64_t needs) {
  return {ErrorCode::kInvalid,
          fmt::format("{} has {} bytes, but this operation needs {}", what, has, needs)};
}

// A slot is about a page, and the processor's own prefetching starts afresh at each. So the next
// slot is asked for while this one is worked on. An address beyond the buffer does no harm.
void fetch_next_slot(const std::byte* slot, int length) {
  constexpr int kCacheLine = 64;
  const uintptr_t next = reinterpret_cast<uintptr_t>(slot) + length;
  for (int offset = 0; offset < length; offset += kCacheLine) {
    __builtin_prefetch(reinterpret_cast<const void*>(next + offset), 0, 2);
  }
}

Status check_sizes(const Collective& collective, const Roster& roster, HostId self,
                   const Schedule& schedule, const OperationMemory& memory) {
  const std::span<const int> ranks = roster.ranks_of(roster.member_at(self));
  WEFT_CHECK(memory.ranks.size() == ranks.size());
  for (size_t local = 0; local < ranks.size(); ++local) {
    const BufferSizes needs = buffer_sizes(collective, roster, ranks[local]);
    const RankMemory& has = memory.ranks[local];
    if (has.input.size() < needs.input_bytes) {
      return too_small(fmt::format("the input of rank {}", ranks[local]), has.input.size(),
                       needs.input_bytes);
    }
    if (has.output.size() < needs.output_bytes) {
      return too_small(fmt::format("the output of rank {}", ranks[local]), has.output.size(),
                       needs.output_bytes);
    }
  }
  if (memory.scratch.size() < schedule.scratch_bytes) {
    return too_small("the scratch", memory.scratch.size(), schedule.scratch_bytes);
  }
  if (memory.progress.size() < schedule.incoming.size()) {
    return too_small("the record of progress", memory.progress.size_bytes(),
                     schedule.incoming.size() * sizeof(uint64_t));
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<MemoryStorage>> MemoryStorage::make(const Collective& collective,
                                                           const Roster& roster, HostId self,
                                                           const Schedule& schedule, int slot_bytes,
                                                           OperationMemory memory) {
  if (Status status = check_sizes(collective, roster, self, schedule, memory); !status) {
    return status.error();
  }

  std::vector<uint64_t> saved;
  for (const Stream& stream : schedule.incoming) {
    const uint64_t offset =
        std::atomic_ref(memory.progress[saved.size()]).load(std::memory_order_acquire);
    if (offset % slot_bytes != 0 || offset > stream.length(slot_bytes)) {
      return Error{ErrorCode::kInvalid,
                   fmt::format("the record of progress on {} has been overwritten; look for a "
                               "stray write in the application",
                               host_name(self))};
    }
    saved.push_back(offset);
  }
  return std::unique_ptr<MemoryStorage>(
      new MemoryStorage(collective, roster, std::move(memory), std::move(saved)));
}

MemoryStorage::MemoryStorage(const Collective& collective, const Roster& roster,
                             OperationMemory memory, std::vector<uint64_t> saved)
    : element_(collective.element),
      reduction_(collective.reduction),
      ranks_(roster.ranks()),
      headroom_(collective.element, most_ranks_in_narrow_sum(collective, roster)),
      memory_(std::move(memory)),
      saved_(std::move(saved)) {}

Payload MemoryStorage::read(const Range& range, uint64_t at, int length) {
  if (range.from.is_none()) return {};
  Payload payload =
      operand_at(range.from + range.in_tensor(at), range.in_tensor(length), range.widening);
  if (payload.is_borrowed()) fetch_next_slot(payload.data(), length);
  return range.widening == 0 ? as_partial(std::move(payload), range.from, length) : payload;
}

// This host's input is first brought into the form in which it would have been sent, so that the
// bits do not depend on which host has the work.
Payload MemoryStorage::combine(const Range& range, const Terms& terms, uint64_t at, int length) {
  const uint64_t bytes = range.in_tensor(length);
  Payload input;
  std::vector<Partial> partials;
  partials.reserve(terms.size());
  for (const Term& term : terms) {
    const Place place = term.place + range.in_tensor(at);
    if (place.buffer == Buffer::kInput) {
      const unsigned widening = least_widening(element_, reduction_);
      input = operand_at(place, bytes, widening);
      partials.push_back({input.data(), term.ranks, widening > 0});
    } else {
      partials.push_back({source(place), term.ranks, place.widening > 0});
    }
  }
  return reduced(partials, bytes, range.widening);
}

void MemoryStorage::write(const Range& range, uint64_t at, int length, const Payload& payload) {
  if (range.to.is_none()) return;
  const Place to = range.to + range.in_tensor(at);
  const uint64_t size = range.in_tensor(length);
  std::byte* bytes = destination(to);
  fetch_next_slot(bytes, length);
  const Payload other = range.with.is_none()
                            ? Payload()
                            : operand_at(range.with + range.in_tensor(at), size, range.widening);
  const bool is_delivery = range.from.is_partial && !to.is_partial;
  if (headroom_ && range.widening == 0 && (is_delivery || range.with.is_partial)) {
    add_partials(range, payload, other, bytes, size);
  } else if (range.with.is_none() && to.widening == range.widening) {
    std::memcpy(bytes, payload.data(), length);
  } else if (range.widening == 0) {
    reduce(element_, reduction_, bytes, payload.data(), other.data(), length);
  } else {
    // Wide sums need no weights, and are narrowed only when all ranks are in them.
    const std::array<Partial, 2> both = {{{payload.data(), ranks_, true}, {other.data(), 0, true}}};
    weft::combine(element_, reduction_, std::span(both).first(range.with.is_none() ? 1 : 2), bytes,
                  to.widening > 0, size);
  }

  if (to.rank == Place::kEveryRank) {
    for (const RankMemory& rank : std::span(memory_.ranks).subspan(1)) {
      std::memcpy(rank.output.data() + to.offset, bytes, size);
    }
  }
}

void MemoryStorage::save(int stream, uint64_t offset) {
  saved_[stream] = offset;
  std::atomic_ref(memory_.progress[stream]).store(offset, std::memory_order_release);
}

// What is at `place`. Only an input may have yet to be reduced over the ranks, or widened.
Payload MemoryStorage::operand_at(Place place, uint64_t bytes, unsigned widening) const {
  if (place.buffer != Buffer::kInput || place.rank != Place::kEveryRank ||
      (memory_.ranks.size() == 1 && widening == 0 && memory_.ranks.front().factor == 1)) {
    return Payload::borrow(source(place));
  }
  std::vector<Partial> inputs;
  inputs.reserve(memory_.ranks.size());
  for (const RankMemory& rank : memory_.ranks) {
    inputs.push_back({.bytes = rank.input.data() + place.offset, .factor = rank.factor});
  }
  return reduced(inputs, bytes, widening);
}

Payload MemoryStorage::reduced(std::span<const Partial> partials, uint64_t bytes,
                               unsigned widening) const {
  std::byte* to = nullptr;
  Payload payload = Payload::allocate(bytes << widening, to);
  if (headroom_) {
    using enum Headroom::Form;
    int ranks = 0;
    for (const Partial& partial : partials) ranks += partial.ranks;
    const Headroom::Form narrow = ranks > 1 && ranks < ranks_ ? kPartial : kElement;
    headroom_.add(partials, to, widening > 0 ? kWide : narrow, bytes);
  } else {
    weft::combine(element_, reduction_, partials, to, widening > 0, bytes);
  }
  return payload;
}

// In pairs, a receiver does not know how many ranks are in an operand, so even one rank's input is
// given the form of a partial.
Payload MemoryStorage::as_partial(Payload operand, Place place, uint64_t bytes) const {
  if (!headroom_ || !place.is_partial || place.buffer != Buffer::kInput ||
      memory_.ranks.size() > 1 || headroom_.are_ordinary(operand.data(), bytes)) {
    return operand;
  }
  std::byte* to = nullptr;
  Payload partial = Payload::allocate(bytes, to);
  headroom_.add(std::array{Partial{operand.data()}}, to, Headroom::Form::kPartial, bytes);
  return partial;
}

void MemoryStorage::add_partials(const Range& range, const Payload& first, Payload second,
                                 std::byte* to, uint64_t bytes) const {
  using enum Headroom::Form;
  const bool is_pair = !range.with.is_none();
  if (is_pair) {
    reduce(element_, reduction_, to, first.data(), second.data(), bytes);
    if (headroom_.are_ordinary(first.data(), bytes) && headroom_.are_ordinary(to, bytes)) return;
    second = as_partial(std::move(second), range.with, bytes);
  }
  const std::array<Partial, 2> both = {{{first.data(), ranks_}, {second.data(), ranks_}}};
  headroom_.add(std::span(both).first(is_pair ? 2 : 1), to,
                range.to.is_partial ? kPartial : kElement, bytes);
}

const std::byte* MemoryStorage::source(Place place) const {
  if (place.buffer != Buffer::kInput) return destination(place);
  return rank_at(place).input.data() + place.offset;
}

std::byte* MemoryStorage::destination(Place place) const {
  if (place.buffer == Buffer::kScratch) return memory_.scratch.data() + place.offset;
  return rank_at(place).output.data() + place.offset;
}

const RankMemory& MemoryStorage::rank_at(Place place) const {
  return memory_.ranks[place.rank == Place::kEveryRank ? 0 : place.rank];
}

}  // namespace weft
