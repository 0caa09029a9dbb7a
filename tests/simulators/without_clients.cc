// Takes the place of the soak's modes that run the library and the daemon, in a program that links
// neither.
#include <cstdio>
#include <cstdlib>

#include "lab/soak/clients/client_run.h"
#include "lab/soak/elastic/elastic_run.h"

namespace weft::soak {
namespace {

[[noreturn]] void refuse() {
  std::fputs("This mode of the soak needs weft or weft-soak-clients.\n", stderr);
  std::_Exit(2);
}

}  // namespace

// clang-format off
Plan draw_plan_for_clients(uint64_t) { refuse(); }
Plan draw_combined_plan_for_clients(uint64_t) { refuse(); }
Plan draw_elastic_plan(uint64_t) { refuse(); }
Outcome run_clients(const Plan&, const TraceOptions&) { refuse(); }
Outcome run_combined_clients(const Plan&, const TraceOptions&) { refuse(); }
Outcome run_elastic(const Plan&, const TraceOptions&) { refuse(); }
// clang-format on

}  // namespace weft::soak
