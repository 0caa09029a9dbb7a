#pragma once

#include <vector>

#include "lab/testbed/rank/task.h"

namespace weft::testbed {

// Makes a rank's steps in a job with `survive`, and keeps track of who is left. Ranks keep the
// numbers that they had when the job began.
class Survivor {
 public:
  explicit Survivor(const Rank& rank);

  // Before the first step, so that even a fault at its very start finds ranks that can vote.
  Status meet_the_others() const;

  Status step(const weft_call& call);
  void describe_step(Ended& ended) const;

  // Those whose inputs are not in the last result.
  const std::vector<int>& absent_ranks() const { return absent_; }

  // Whether it falls to this rank to check what `rank` would have, had it not been lost.
  bool stands_in_for(int rank) const;

 private:
  const Rank& rank_;
  std::vector<int> remaining_;
  std::vector<int> lost_;
  std::vector<int> absent_;
  Status status_;  // A host that has left does not come back.
};

}  // namespace weft::testbed
