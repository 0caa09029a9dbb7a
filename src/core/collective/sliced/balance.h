#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "core/base/random.h"
#include "core/collective/sliced/deputies.h"

namespace weft {

// How much this host and each of its deputies have left to carry, and so who should take a block.
// Amounts are in slots, and for one direction.
//
// It needs no rates and no clock. A host that has been slow, for whatever reason, has more left
// than the others, and hosts that have equal amounts left all along finish together.
class Balance {
 public:
  Balance(const std::vector<Seat>& workers, double least_lead, uint64_t seed);

  // What this host is to carry for blocks on which nothing is decided, if their homes keep them.
  void expect(int64_t slots) { expected_ += slots; }

  // For one of this host's streams of data.
  void note_length(int stream, int64_t slots) { planned_.note(stream, slots); }
  int64_t note_done(int stream, int64_t slots) { return done_.note(stream, slots); }

  int64_t left() const { return std::max<int64_t>(0, expected_ + planned_.total - done_.total); }

  void hear(int deputy, int64_t slots_left);
  void note_given(int deputy, int64_t cost);  // By another home.

  // The worker for a duty of `cost` slots, when this host has `left`.
  int choose(int64_t left, int64_t cost, const std::function<bool(int deputy)>& has_room);

 private:
  struct Tally {
    std::vector<int64_t> by_stream;
    int64_t total = 0;

    int64_t note(size_t stream, int64_t slots);  // Returns the increase.
  };

  struct Report {
    bool is_abroad = false;
    std::optional<int64_t> left;  // With what it is known to have been given since.
    int64_t done_here = 0;        // When it came.
  };

  int64_t expected_ = 0;
  Tally planned_;
  Tally done_;
  std::vector<Report> deputies_;  // By worker.
  double least_lead_;             // In the costs of one duty.
  Random random_;
};

}  // namespace weft
