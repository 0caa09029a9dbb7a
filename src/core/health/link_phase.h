#pragma once

#include <cstdint>

namespace weft {

// Where one direction of a cable stands, on a host that probes it. Whether a link is failed, gray
// or slow is in the link table, since all hosts must agree on that. The phase says what this host
// is doing about it.
enum class LinkPhase : uint8_t {
  kHealthy,     // In use, and only checked now and then.
  kSuspect,     // In use, but packets have been lost there. Evidence is being gathered.
  kConfirming,  // The evidence calls for a verdict, which waits for probes that are only late.
  kFailed,      // Out of use, and not probed.
  kProbation,   // Failed, gray or slow, and being probed to see whether that is over.
};

enum class LinkEvent : uint8_t {
  kLoss,       // Data or a probe has been lost, on a link that is in use.
  kQuiet,      // Nothing has been lost for long.
  kEvidence,   // Probes show that it has failed or is gray.
  kRetracted,  // They no longer do.
  kFailure,    // Some host has found it failed, or a probation has shown that it still is.
  kTurn,       // It is this host's turn to try a link that is failed, gray or slow.
  kPassed,     // Its probation has lasted long enough without trouble.
};

constexpr LinkPhase after(LinkPhase phase, LinkEvent event) {
  constexpr auto kHea = LinkPhase::kHealthy;
  constexpr auto kSus = LinkPhase::kSuspect;
  constexpr auto kCon = LinkPhase::kConfirming;
  constexpr auto kFai = LinkPhase::kFailed;
  constexpr auto kPro = LinkPhase::kProbation;
  // clang-format off
  constexpr LinkPhase kNext[5][7] = {
      //                 loss  quiet evid. retr. fail. turn  passed
      /* healthy    */ {kSus, kHea, kCon, kHea, kFai, kPro, kHea},
      /* suspect    */ {kSus, kHea, kCon, kSus, kFai, kPro, kSus},
      /* confirming */ {kCon, kCon, kCon, kSus, kFai, kCon, kCon},
      /* failed     */ {kFai, kFai, kFai, kFai, kFai, kPro, kFai},
      /* probation  */ {kSus, kPro, kCon, kPro, kFai, kPro, kHea},
  };
  // clang-format on
  return kNext[static_cast<int>(phase)][static_cast<int>(event)];
}

}  // namespace weft
