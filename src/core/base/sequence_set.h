#pragma once

#include <algorithm>
#include <cstdint>
#include <iterator>
#include <map>

namespace weft {

// The sequence numbers of the operations that have succeeded. They come nearly in order, so a few
// runs hold any number of them.
class SequenceSet {
 public:
  void add(uint64_t first, uint64_t last) {
    auto next = runs_.upper_bound(first);
    if (next == runs_.begin() || !reaches(std::prev(next)->second, first)) {
      runs_.emplace_hint(next, first, last);
    }
    uint64_t& end = std::prev(next)->second;
    end = std::max(end, last);
    for (; next != runs_.end() && reaches(end, next->first); next = runs_.erase(next)) {
      end = std::max(end, next->second);
    }
  }

  bool contains(uint64_t sequence) const {
    const auto next = runs_.upper_bound(sequence);
    return next != runs_.begin() && std::prev(next)->second >= sequence;
  }

  void drop_first_run() { runs_.erase(runs_.begin()); }

  // From each run's first number to its last.
  const std::map<uint64_t, uint64_t>& runs() const { return runs_; }

 private:
  static bool reaches(uint64_t last, uint64_t first) { return last >= first || last + 1 == first; }

  std::map<uint64_t, uint64_t> runs_;
};

}  // namespace weft
