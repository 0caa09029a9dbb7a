#include "client/call_counts.h"

#include <algorithm>

namespace weft::clients {
namespace {

// A block is copied whenever its runs change, and has no room to spare.
constexpr size_t kMostRunsInBlock = 64;

}  // namespace

CallCounts::Key CallCounts::key_of(Sequence queue) {
  return {with_tag(without_tag(queue), 0, high_rank_bits_of(queue)), tag_of(queue)};
}

uint64_t CallCounts::of(Sequence queue) const {
  if (const auto great = great_counts_.find(queue); great != great_counts_.end()) {
    return great->second;
  }
  const Key key = key_of(queue);
  const auto next = blocks_.upper_bound(key);
  if (next == blocks_.begin() || std::prev(next)->first.first != key.first) return 0;
  const std::vector<Run>& runs = std::prev(next)->second;
  const auto run = std::ranges::lower_bound(runs, key.second, {}, &Run::last_tag);
  return run != runs.end() && run->first_tag <= key.second ? run->count : 0;
}

std::vector<CallCounts::Run> CallCounts::with_count(const std::vector<Run>& runs, uint32_t tag,
                                                    uint32_t count) {
  std::vector<Run> changed;
  changed.reserve(runs.size() + 2);
  const auto append = [&](const Run& run) {
    Run* const last = changed.empty() ? nullptr : &changed.back();
    if (last != nullptr && last->count == run.count && last->last_tag + 1 == run.first_tag) {
      last->last_tag = run.last_tag;
    } else {
      changed.push_back(run);
    }
  };
  for (const Run& run : runs) {
    if (run.first_tag < tag) append({run.first_tag, std::min(run.last_tag, tag - 1), run.count});
  }
  append({tag, tag, count});
  for (const Run& run : runs) {
    if (run.last_tag > tag) append({std::max(run.first_tag, tag + 1), run.last_tag, run.count});
  }
  return changed;
}

void CallCounts::set(Sequence queue, uint64_t count) {
  if (count > UINT32_MAX || great_counts_.contains(queue)) {
    great_counts_[queue] = count;
    return;
  }
  const Key key = key_of(queue);
  blocks_.try_emplace({key.first, 0});
  std::vector<Run>& runs = std::prev(blocks_.upper_bound(key))->second;
  if (runs.size() == 1 && runs[0].first_tag == key.second && runs[0].last_tag == key.second) {
    runs[0].count = static_cast<uint32_t>(count);
    return;
  }
  std::vector<Run> changed = with_count(runs, key.second, static_cast<uint32_t>(count));
  if (changed.size() > kMostRunsInBlock) {
    const auto middle = changed.begin() + kMostRunsInBlock / 2;
    std::vector<Run> lower(changed.begin(), middle);
    blocks_.try_emplace({key.first, middle->first_tag}, middle, changed.end());
    changed = std::move(lower);
  }
  runs = std::move(changed);
}

size_t CallCounts::runs() const {
  size_t runs = 0;
  for (const auto& [key, block] : blocks_) runs += block.size();
  return runs;
}

}  // namespace weft::clients
