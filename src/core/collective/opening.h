#pragma once

#include <cstdint>
#include <vector>

#include "core/base/sequence.h"
#include "core/collective/collective.h"
#include "core/transport/participants.h"

// How a group begins its collectives. Each rank adds a roll call before its first one, and its host
// starts no other until that has succeeded. A rank that comes back under an old group id is so kept
// out in three ways (journal/bugs/w17-roll-call.md):
//
// - It can pass the roll call only if no host is left that might hold its predecessor's bytes.
// - A rank that has exchanged messages with its predecessor reads the roll, and fails the group.
// - All who have read its predecessor in the roll refuse its messages.

namespace weft {

inline constexpr uint64_t kOpeningSequence = 0;

// Whether a rank that has started so many collectives must add the roll call before `call`. On one
// host there is no need: make_participants() shows the ranks to one another.
bool needs_roll_call(const Collective& call, const Roster& roster, uint64_t collectives_started);

// The roll is the sum of all ranks' answers: their incarnations, in the order of ranks.
Collective roll_call_of(const Roster& roster);
std::vector<Incarnation> answer_to_roll_call(const Roster& roster, int rank, Incarnation own);

// Whether an operation must wait while `first`, the one with kOpeningSequence, is unfinished.
bool waits_for_opening(Sequence sequence, const Collective& first);

}  // namespace weft
