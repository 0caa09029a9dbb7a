#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <utility>

#include "core/base/rounding.h"
#include "core/transport/storage.h"

namespace weft {

// A slot's bytes.
struct Piece {
  const Range& range;
  uint64_t at;
  int length;
};

// Sees a stream as a row of slots, each the content of one packet: finds a slot's bytes, and how
// far along the row the gates have opened.
class StreamMap {
 public:
  StreamMap(const Stream& stream, uint64_t slot_bytes, const Storage* storage = nullptr)
      : staged_(storage != nullptr && storage->awaits_input() ? storage : nullptr),
        ranges_(stream.ranges),
        terms_(stream.terms.empty() ? nullptr : stream.terms.data()),
        slot_bytes_(slot_bytes),
        slots_(stream.length(static_cast<int>(slot_bytes)) / slot_bytes) {}

  uint64_t slots() const { return slots_; }

  // The stream has gained ranges at its end, or has lost some that nothing has used.
  void follow_growth(const Stream& stream) {
    ranges_ = stream.ranges;
    terms_ = stream.terms.empty() ? nullptr : stream.terms.data();
    slots_ = stream.length(static_cast<int>(slot_bytes_)) / slot_bytes_;
    staged_range_ = nullptr;
    if (recent_ >= ranges_.size()) recent_ = 0;
    frontier_range_ = std::min(frontier_range_, ranges_.size());
    frontier_ = std::min(frontier_, slots_);
  }

  Piece piece(uint64_t slot) {
    const uint64_t offset = slot * slot_bytes_;
    if (offset - ranges_[recent_].start >= ranges_[recent_].length) recent_ = find(offset);
    const Range& range = ranges_[recent_];
    const uint64_t at = offset - range.start;
    return {range, at, static_cast<int>(std::min<uint64_t>(slot_bytes_, range.length - at))};
  }

  // None unless the stream has them.
  const Terms* terms_of(const Range& range) const {
    return terms_ == nullptr ? nullptr : &terms_[&range - ranges_.data()];
  }

  // A stream that must advance before the frontier can, if one is known to. None if it waits only
  // for its input.
  std::optional<int> blocking_stream(std::span<const uint64_t> saved) const {
    if (frontier_range_ == ranges_.size()) return std::nullopt;
    const Range& range = ranges_[frontier_range_];
    const Terms* terms = terms_of(range);
    const Gate first =
        terms != nullptr ? (*terms)[slowest_term_ % terms->size()].gate : range.gates[0];
    const uint64_t needed =
        std::min<uint64_t>((frontier_ + 1) * slot_bytes_ - range.start, range.length);
    for (const Gate gate : {first, range.gates[1]}) {
      if (bytes_passed(gate, range, saved) < needed) return static_cast<int>(gate.stream);
    }
    return std::nullopt;
  }

  // The first slot that its gates still hold back. `saved` has the progress, in bytes, of each of
  // the operation's incoming streams. It looks no further than the range that holds `enough`.
  uint64_t frontier(std::span<const uint64_t> saved, uint64_t enough) {
    while (frontier_ <= enough && frontier_range_ < ranges_.size()) {
      const Range& range = ranges_[frontier_range_];
      const uint64_t ready = bytes_ready(range, saved);
      if (ready < range.length) {
        if (range.start + ready >= (frontier_ + 1) * slot_bytes_) {
          frontier_ = (range.start + ready) / slot_bytes_;
        }
        break;
      }
      frontier_ = divide_up(range.start + range.length, slot_bytes_);
      ++frontier_range_;
    }
    return frontier_;
  }

  // How many slots from `slot` on, up to `most`, are of its range and have passed their gates.
  // `slot` itself must have.
  int ready_in_range(std::span<const uint64_t> saved, uint64_t slot, int most) {
    if (most == 1) return 1;
    const Range& range = piece(slot).range;
    const uint64_t end = divide_up(range.start + range.length, slot_bytes_);
    return static_cast<int>(std::min({frontier(saved, slot), end, slot + most}) - slot);
  }

  void prefetch() const {
    for (const size_t index : {recent_, frontier_range_}) {
      if (index < ranges_.size()) fetch_ahead(&ranges_[index], 2 * sizeof(Range));
    }
  }

 private:
  uint64_t bytes_passed(Gate gate, const Range& range, std::span<const uint64_t> saved) const {
    if (gate.is_open()) return range.length;
    return range.in_stream(gate.passed_at(saved[gate.stream], slot_bytes_), slot_bytes_);
  }

  uint64_t bytes_ready(const Range& range, std::span<const uint64_t> saved) {
    const uint64_t passed = std::min<uint64_t>(bytes_through_gates(range, saved), range.length);
    if (staged_ == nullptr) return passed;
    if (std::exchange(staged_range_, &range) != &range) staged_bytes_ = 0;
    if (passed > staged_bytes_) {
      const uint64_t known = range.in_tensor(staged_bytes_, slot_bytes_);
      uint64_t more = range.in_tensor(range.length, slot_bytes_) - known;
      for_each_input(range, terms_of(range),
                     [&](Place place) { more = staged_->input_present(place + known, more); });
      staged_bytes_ = range.in_stream(known + more, slot_bytes_);
    }
    return std::min(passed, staged_bytes_);
  }

  uint64_t bytes_through_gates(const Range& range, std::span<const uint64_t> saved) {
    const auto passed = [&](Gate gate) { return bytes_passed(gate, range, saved); };
    const Terms* terms = terms_of(range);
    if (terms == nullptr) return std::min(passed(range.gates[0]), passed(range.gates[1]));

    // This is asked for every packet, and nearly always the same term is still missing.
    uint64_t ready = passed((*terms)[slowest_term_ % terms->size()].gate);
    const uint64_t next_slot_ends = (frontier_ + 1) * slot_bytes_ - range.start;
    for (size_t term = 0; term < terms->size(); ++term) {
      if (ready < std::min<uint64_t>(next_slot_ends, range.length)) break;
      if (const uint64_t bytes = passed((*terms)[term].gate); bytes < ready) {
        ready = bytes;
        slowest_term_ = term;
      }
    }
    return ready;
  }

  // Slots come roughly in order, so the answer is nearly always a neighbour of the last one.
  size_t find(uint64_t offset) const {
    for (size_t near : {recent_ + 1, recent_ - 1}) {
      if (near < ranges_.size() && offset - ranges_[near].start < ranges_[near].length) return near;
    }
    return std::ranges::upper_bound(ranges_, offset, {}, &Range::start) - ranges_.begin() - 1;
  }

  const Storage* staged_;  // Null if the input was whole from the start.
  const Range* staged_range_ = nullptr;
  uint64_t staged_bytes_ = 0;  // Of that range.
  std::span<const Range> ranges_;
  const Terms* terms_;
  uint64_t slot_bytes_;
  uint64_t slots_;
  size_t recent_ = 0;
  size_t frontier_range_ = 0;
  uint64_t frontier_ = 0;
  size_t slowest_term_ = 0;
};

inline bool has_gates(const Stream& stream) {
  return std::ranges::any_of(stream.ranges, [](const Range& range) {
    return !range.gates[0].is_open() || !range.gates[1].is_open();
  });
}

}  // namespace weft
