#include "client/address_space.h"

#include <sys/resource.h>

#include <algorithm>

#include "client/undo.h"
#include "client_protocol/slot.h"

namespace weft::clients {
namespace {

constexpr int kMostGapsTriedInTurn = 256;

// Small blocks that live long are strewn over all offsets that are handed out in turn, and keep
// their surroundings mapped.
constexpr uint64_t kRotatedBytesIfShort = uint64_t{1} << 30;
constexpr int kRotatedPartOfLimit = 4;

uint64_t limit_on_addresses() {
  rlimit limit{};
  return getrlimit(RLIMIT_AS, &limit) == 0 ? limit.rlim_cur : RLIM_INFINITY;
}

}  // namespace

bool is_short_of_addresses() {
  return limit_on_addresses() < kClientMemoryBytes;
}

AddressSpace::AddressSpace(uint64_t reserved, uint64_t bytes)
    : reserved_(reserved),
      bytes_(bytes),
      stretches_{{0, {reserved, bytes - reserved}}},
      gaps_{{bytes - reserved, 0}} {}

std::optional<uint64_t> AddressSpace::take(uint64_t bytes, Reuse reuse) {
  std::optional<uint64_t> offset = reuse == Reuse::kLate ? find_next_in_turn(bytes) : std::nullopt;
  if (!offset) offset = find_smallest_gap(bytes);
  if (!offset) return std::nullopt;
  const auto before = std::prev(stretches_.upper_bound(*offset));
  const uint64_t gap_before = *offset - (before->first + before->second.bytes);
  const uint64_t gap_after = before->second.gap - gap_before - bytes;
  const auto gap = gaps_.emplace(gap_after, *offset).first;
  Undo drop_gap([&] { gaps_.erase(gap); });
  stretches_.emplace(*offset, Stretch{bytes, gap_after});
  drop_gap.cancel();
  set_gap(before, gap_before);
  return offset;
}

void AddressSpace::give_back(uint64_t offset) {
  const auto stretch = stretches_.find(offset);
  const auto before = std::prev(stretch);
  set_gap(before, before->second.gap + stretch->second.bytes + stretch->second.gap);
  gaps_.erase({stretch->second.gap, offset});
  stretches_.erase(stretch);
}

void AddressSpace::shorten(uint64_t offset, uint64_t bytes) {
  const auto stretch = stretches_.find(offset);
  set_gap(stretch, stretch->second.gap + (std::exchange(stretch->second.bytes, bytes) - bytes));
}

// The limit can be set at any time.
uint64_t AddressSpace::end_of_turn() const {
  const uint64_t limit = limit_on_addresses();
  const uint64_t rotated = limit < kClientMemoryBytes
                               ? std::min(kRotatedBytesIfShort, limit / kRotatedPartOfLimit)
                               : kRotatedBytes;
  return std::min(reserved_ + rotated, bytes_ / 2);
}

// Goes on from the last stretch, so that a freed address is not soon handed out again, and its use
// is caught.
std::optional<uint64_t> AddressSpace::find_next_in_turn(uint64_t bytes) {
  const uint64_t end = end_of_turn();
  uint64_t from = cursor_;
  auto before = std::prev(stretches_.upper_bound(from));
  bool has_wrapped = false;
  for (int tried = 0; tried < kMostGapsTriedInTurn; ++tried) {
    if (before == stretches_.end() || from + bytes > end) {
      if (std::exchange(has_wrapped, true)) return std::nullopt;
      before = stretches_.begin();
      from = 0;
    }
    const uint64_t start = before->first + before->second.bytes;
    from = std::max(from, start);
    if (from + bytes <= std::min(start + before->second.gap, end)) {
      cursor_ = from + bytes;
      return from;
    }
    ++before;
  }
  cursor_ = from;
  return std::nullopt;
}

std::optional<uint64_t> AddressSpace::find_smallest_gap(uint64_t bytes) const {
  const auto gap = gaps_.lower_bound({bytes, 0});
  if (gap == gaps_.end()) return std::nullopt;
  return gap->second + stretches_.at(gap->second).bytes;
}

void AddressSpace::set_gap(Position stretch, uint64_t gap) {
  auto node = gaps_.extract({std::exchange(stretch->second.gap, gap), stretch->first});
  node.value().first = gap;
  gaps_.insert(std::move(node));
}

}  // namespace weft::clients
