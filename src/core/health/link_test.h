#pragma once

#include "core/health/probe_run.h"

namespace weft {

// Decides whether a suspected link between this host's leaf and a spine has failed.
//
// Guilt is decided on the loop up that cable and straight back, against controls that stop at the
// leaf. The two differ by that cable alone, so neither a sick host nor any number of other faults
// can condemn it. Longer detours then only tell which direction to spare.
class LinkTest final : public ProbeRun {
 public:
  LinkTest(Link suspect, const ProbeRoutes& routes, const LinkTable& links, const Timing& timing,
           Random& random);

  bool is_spoiled_by(const LinkState& state) const override;

 private:
  enum SeriesName { kCable, kControl, kSuspect, kReverse };

  void round_ended() override;
  void gather_evidence();
  static bool has_failed(const Tally& tally);
  bool loses_on_many_routes(const Tally& cable) const;
  static Finding condemn(Link link, const Tally& tally);
  std::vector<Finding> guilty_directions(const Tally& cable) const;

  const ProbeRoutes& routes_;
  const Timing& timing_;
  Random& random_;
  bool reverse_has_failed_;
  std::vector<SegmentList> cable_routes_;
};

}  // namespace weft
