#include <sys/stat.h>

#include "cli/command.h"
#include "lab/testbed/nodes/child_process.h"
#include "lab/testbed/rank/rank_process.h"

namespace weft::cli::rank_command {
namespace {

ExitStatus execute() {
  struct stat facts {};
  if (fstat(kInheritedDescriptor, &facts) != 0 || !S_ISSOCK(facts.st_mode)) {
    return report({ErrorCode::kInvalid, "ranks are started by `weft run`; use that instead"});
  }
  testbed::run_rank(Descriptor(kInheritedDescriptor));
  return kSucceeded;
}

Action declare(CLI::App& command) {
  command.group("");  // Left out of the help.
  return execute;
}

const Command kRank("rank", "One application process of `weft run`", declare);

}  // namespace
}  // namespace weft::cli::rank_command
