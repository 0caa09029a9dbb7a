#pragma once

#include <algorithm>
#include <iterator>
#include <map>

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

  // Drops the lowest run that has a tag, or else the lowest of all, but never that of `spared`. A
  // program may use each tag only once, and mostly counts them upwards.
  void drop_a_run(Sequence spared) {
    const auto kept = std::prev(runs_.upper_bound(spared));
    for (auto run : {runs_.lower_bound(with_tag(0, 1)), runs_.begin()}) {
      if (run == kept) ++run;
      if (run == runs_.end()) continue;
      runs_.erase(run);
      return;
    }
  }

  // From each run's first number to its last.
  const std::map<Sequence, Sequence>& runs() const { return runs_; }

 private:
  static bool reaches(Sequence last, Sequence first) { return last >= first || last + 1 == first; }

  std::map<Sequence, Sequence> runs_;
};

}  // namespace weft
