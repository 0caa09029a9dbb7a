#pragma once

#include "core/account/ledger.h"
#include "core/control/messages.pb.h"

// What a host tells the controller of its calls, from its ledger.

namespace weft {

// Its latest calls, and the slowest since its last report.
void report_finished_calls(const Ledger& ledger, pb::Telemetry& telemetry, Instant now);

void list_slowest_calls(const Ledger& ledger, const pb::CallQuery& query, pb::CallReport& report,
                        Instant now);

// How much longer a call took than the host's link needed for it and its job's others beside it.
// The time for which the host kept others waiting counts too.
double delay_of(const pb::Telemetry::Finished& call);

}  // namespace weft
