#pragma once

#include <cstdint>

#include "core/base/time.h"
#include "core/topology/node_id.h"

namespace weft {

// How a host holds an operation up, other than by waiting for another in its turn.
enum class Symptom : uint8_t {
  kBusy,      // Its ranks have not made the call, and are in other queues of the group.
  kAbsent,    // They are in no call of the group.
  kMismatch,  // They have made another call.

  kLost,       // It had taken part, and has restarted without its ranks.
  kSilent,     // It answers no query.
  kNoPath,     // It answers, but every path to it is out of use.
  kDropsData,  // It answers, but its cable is blackholed for large packets.

  // A host finds these in itself.
  kNoEcho,    // What it sends to itself, by way of its leaf, does not come back.
  kNotReady,  // It lacks a path set, or the news of failed links.
  kStopped,   // Its timers were late.
  kRestarting,

  // A peer answers, but a stream to it gets nothing through, and no verdict says why.
  kDataNotEchoed,  // This host's own, whose data does not come back to it either.
  kGetsNoData,     // The peer's, since this host's data does.
};
inline constexpr Symptom kLastSymptom = Symptom::kGetsNoData;

struct Suspect {
  HostId host = 0;
  Symptom symptom = Symptom::kBusy;
  Duration lasted{};  // Without a break, until it was last seen. Zero once it is over.

  // Otherwise the host is sound, and only its ranks are late or wrong.
  bool is_unreachable() const { return symptom >= Symptom::kLost; }
};

}  // namespace weft
