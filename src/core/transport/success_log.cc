#include "core/transport/success_log.h"

#include <algorithm>

#include "core/base/random.h"

namespace weft {
namespace {

// An extent counts the operations after a run's first. It shares one word with its checksum, so a
// daemon that dies while a run grows leaves the old extent or the new one.
constexpr uint64_t kLongestExtent = (uint64_t{1} << 24) - 1;

uint64_t seal_extent(uint64_t count, uint64_t checksum_of_head) {
  return (mix(checksum_of_head, count) & ~kLongestExtent) | count;
}

// The 40 high bits of a head's sequence are mixed into its checksum. The rest shows a torn head.
constexpr int kTagShift = 32;
constexpr int kRankShift = 24;

uint64_t high_bits_of(Sequence sequence) {
  return uint64_t{tag_of(sequence)} << kTagShift |
         static_cast<uint64_t>(high_rank_bits_of(sequence)) << kRankShift;
}

}  // namespace

SuccessLog::SuccessLog(std::span<uint64_t> words, HostId self) : words_(words), self_(self) {
  for (size_t place = capacity(); place-- > 0;) {
    const std::optional<Run> run = read(place);
    if (!run) {
      free_.push_back(place);
      continue;
    }
    places_.try_emplace({run->group, run->incarnation, run->first}, place);
    by_age_.emplace(grown_at(place), place);
    words_[0] = std::max(words_[0], grown_at(place));
  }
}

void SuccessLog::append(const OperationId& id, Incarnation incarnation) {
  if (capacity() == 0) return;
  const Start start{id.group, incarnation, id.sequence};
  std::optional<size_t> place;
  if (auto before = places_.upper_bound(start); before != places_.begin()) {
    const std::optional<Run> run = read((--before)->second);
    if (run && run->group == id.group && run->incarnation == incarnation) {
      if (run->last >= id.sequence) return;
      if (run->last + 1 == id.sequence && extend(before->second, id.sequence)) {
        place = before->second;
      }
    }
  }
  if (!place) place = begin_run(start);
  mark_as_latest(*place);

  // Operations end out of order, and this one may have closed a gap.
  const auto after = places_.find({id.group, incarnation, id.sequence + 1});
  if (after == places_.end()) return;
  if (const std::optional<Run> run = read(after->second); run && extend(*place, run->last)) {
    release(after->second);
  }
}

std::vector<SuccessLog::Run> SuccessLog::runs() const {
  std::vector<Run> runs;
  for (const auto& [age, place] : by_age_) {
    if (const std::optional<Run> run = read(place)) runs.push_back(*run);
  }
  return runs;
}

std::optional<SuccessLog::Run> SuccessLog::read(size_t place) const {
  const std::span<const uint64_t> words = head(place);
  const uint64_t high = words[3] ^ checksum(words);
  const Sequence first = with_tag(words[1], static_cast<uint32_t>(high >> kTagShift),
                                  static_cast<HighRankBits>(high >> kRankShift));
  if (high != high_bits_of(first)) return std::nullopt;
  const uint64_t count = extent(place) & kLongestExtent;
  const bool is_sealed = extent(place) == seal_extent(count, words[3]);
  return Run{words[0], words[2], first, first + (is_sealed ? count : 0)};
}

size_t SuccessLog::begin_run(const Start& start) {
  if (free_.empty()) release(by_age_.extract(by_age_.begin()).value().second);
  const size_t place = free_.back();
  free_.pop_back();
  const std::span<uint64_t> words = head(place);
  extent(place) = 0;
  words[0] = start.group;
  words[1] = without_tag(start.sequence);
  words[2] = start.incarnation;
  words[3] = checksum(words) ^ high_bits_of(start.sequence);
  places_[start] = place;
  return place;
}

// Returns false if the run would be too long.
bool SuccessLog::extend(size_t place, Sequence last) {
  const uint64_t count = without_tag(last) - head(place)[1];
  if (count > kLongestExtent) return false;
  extent(place) = seal_extent(count, head(place)[3]);
  return true;
}

void SuccessLog::mark_as_latest(size_t place) {
  by_age_.erase({grown_at(place), place});
  grown_at(place) = ++words_[0];
  by_age_.emplace(grown_at(place), place);
}

void SuccessLog::release(size_t place) {
  if (const std::optional<Run> run = read(place)) {
    const auto indexed = places_.find({run->group, run->incarnation, run->first});
    if (indexed != places_.end() && indexed->second == place) places_.erase(indexed);
  }
  by_age_.erase({grown_at(place), place});
  free_.push_back(place);
  head(place)[3] = 0;
}

uint64_t SuccessLog::checksum(std::span<const uint64_t> head) const {
  return mix(mix(head[0], head[1]), mix(head[2], self_)) | 1;
}

size_t SuccessLog::capacity() const {
  return words_.empty() ? 0 : (words_.size() - 1) / (kHeadWords + kTailWords);
}

std::span<uint64_t> SuccessLog::head(size_t place) const {
  return words_.subspan(1 + place * kHeadWords, kHeadWords);
}

uint64_t& SuccessLog::extent(size_t place) const {
  return words_[1 + capacity() * kHeadWords + place * kTailWords];
}

uint64_t& SuccessLog::grown_at(size_t place) const {
  return words_[2 + capacity() * kHeadWords + place * kTailWords];
}

}  // namespace weft
