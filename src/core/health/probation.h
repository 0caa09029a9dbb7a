#pragma once

#include "core/health/probe_run.h"

namespace weft {

// Decides whether failed links may come back: only if a long run of probes through them all return.
class Probation final : public ProbeRun {
 public:
  // `failed` are the links that every one of `routes` crosses, and that stand or fall together.
  Probation(std::vector<LinkState> failed, std::vector<SegmentList> routes, const Timing& timing,
            uint64_t stream_id);

 private:
  void round_ended() override;
  void next_round();

  std::vector<LinkState> failed_;
  std::vector<SegmentList> routes_;
  const Timing& timing_;
};

}  // namespace weft
