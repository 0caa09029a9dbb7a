#pragma once

#include <algorithm>
#include <iterator>
#include <map>
#include <vector>

#include "core/base/sequence.h"

namespace weft {

// The sequence numbers of the operations that have succeeded. They come nearly in order, so a few
// runs hold any number of them.
class SequenceSet {
 public:
  void add(Sequence first, Sequence last) {
    auto next = runs_.upper_bound(first);
    if (next == runs_.begin() || !reaches(std::prev(next)->second, first)) {
      runs_.emplace_hint(next, first, last);
    }
    Sequence& end = std::prev(next)->second;
    end = std::max(end, last);
    for (; next != runs_.end() && reaches(end, next->first); next = runs_.erase(next)) {
      end = std::max(end, next->second);
    }
  }

  bool contains(Sequence sequence) const {
    const auto next = runs_.upper_bound(sequence);
    return next != runs_.begin() && std::prev(next)->second >= sequence;
  }

  // The same, but it keeps to about `most_runs`, since a program may use each tag only once. The
  // latest messages with tags are spared, whatever their tags: a peer may yet ask after those.
  void add_and_forget_old(Sequence first, Sequence last, size_t most_runs) {
    if (tag_of(last) != 0 && !contains(last)) {
      if (latest_.size() >= most_runs) thin_out_latest(most_runs);
      latest_.push_back(last);
    }
    add(first, last);
    if (runs_.size() > most_runs) forget_old(most_runs, last);
  }

  // Of what it holds, by the same rules. The run of a group's collectives stays.
  void forget_half() {
    const size_t most_runs = std::max({runs_.size(), latest_.size(), size_t{16}}) / 2;
    thin_out_latest(most_runs);
    if (runs_.size() > most_runs) forget_old(most_runs, 0);
    latest_.shrink_to_fit();
  }

  size_t bytes() const {
    constexpr size_t kBytesOfRun = 80;  // With its node in the map.
    return runs_.size() * kBytesOfRun + latest_.capacity() * sizeof(Sequence);
  }

  // From each run's first number to its last.
  const std::map<Sequence, Sequence>& runs() const { return runs_; }

 private:
  static bool reaches(Sequence last, Sequence first) { return last >= first || last + 1 == first; }

  void forget_old(size_t most_runs, Sequence last) {
    thin_out_latest(most_runs);
    std::vector<Sequence> spared = latest_;
    std::ranges::sort(spared);
    std::erase_if(runs_, [&](const auto& run) {
      const auto found = std::ranges::lower_bound(spared, run.first);
      return tag_of(run.first) != 0 && (found == spared.end() || *found > run.second);
    });
    // Enough go for this to be rare, even if none has a tag.
    for (auto run = runs_.begin(); runs_.size() > most_runs - most_runs / 16;) {
      run = run->first <= last && last <= run->second ? std::next(run) : runs_.erase(run);
    }
  }

  // A peer that is cut off asks only when it is back, however busy the others have been. So beside
  // the latest of all, each pair of ranks keeps an equal number of its own latest.
  void thin_out_latest(size_t most_runs) {
    const size_t shared_out = most_runs / 4;
    if (latest_.size() <= most_runs / 2 + shared_out) return;
    const size_t older = latest_.size() - most_runs / 2;
    std::map<Sequence, size_t> seen_of_pair;
    std::vector<std::pair<size_t, size_t>> ages;  // Within its pair, and among all the older.
    for (size_t age = 1; age <= older; ++age) {
      ages.emplace_back(seen_of_pair[pair_of_ranks_in(latest_[older - age])]++, age);
    }
    std::ranges::nth_element(ages, ages.begin() + static_cast<ptrdiff_t>(shared_out));
    for (size_t index = shared_out; index < older; ++index) latest_[older - ages[index].second] = 0;
    std::erase(latest_, 0);
  }

  std::map<Sequence, Sequence> runs_;
  std::vector<Sequence> latest_;  // Of those with tags, the oldest first.
};

}  // namespace weft
