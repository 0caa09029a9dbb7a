#pragma once

#include "lab/soak/checker.h"

namespace weft::soak {

// An operator who applies each of a plan's cablings when it is due, and again for as long as the
// controller does not have it. The controller's own files keep saying that the grid is full.
class Recabler {
 public:
  explicit Recabler(RunState& state) : state_(state) {}

  void look();

  // Whether the controller has published the last one.
  bool is_done() const;

 private:
  LeaderTerm* serving_term(Instant now) const;

  RunState& state_;
};

}  // namespace weft::soak
