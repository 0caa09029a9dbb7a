#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "core/collective/collective.h"
#include "core/transport/request.h"
#include "lab/sim/contents.h"

namespace weft::sim {

// One operation of a step, as the applications on all of its hosts ask for it.
struct Task {
  int job = 0;
  std::string job_name;
  int transfer = 0;  // Which of the step's, in a `transfers` job.
  OperationId id;
  Collective collective;
  std::shared_ptr<const Roster> roster;
  uint64_t data_seed = 0;
  bool has_inexact_data = false;        // If it reduces: InexactData, in place of whole numbers.
  bool is_staged = false;               // Its ranks copy while it runs: StagingRank.
  std::optional<SlicingRules> slicing;  // In place of those of the settings.
  Duration timeout{};
  bool durable = false;  // A file from rank 0 to rank 1.
  std::string name;      // Of that file at its receiver. If empty, it is named after its identity.

  // Ranks that crash may come back with other input. These say which of its inputs this host has,
  // and how many each member may have had. A right result is made of one input from each member.
  int edition = 0;
  std::vector<int> editions;  // By member. Empty if each has one.

  // None, or two or more in rising order. A host then favours one of them, whatever it believes of
  // the cables, and draws again whenever it hands in a task or hears of another link. The greatest
  // occurs only to a host that has run the task before, so that some changes of plan come late.
  std::vector<Relief> opinions;

  // What some hosts plan by, in place of the fabric's settings.
  std::map<HostId, Settings> other_settings;
};

bool reduces(const Collective& call);

// A send involves the hosts of two ranks, and anything else the whole group.
bool takes_part(const Task& task, HostId host);

// The sequence in a durable task's id says what is wanted of the transfer that its group names.
inline constexpr uint64_t kSendFile = 0;
inline constexpr uint64_t kAskAboutFile = 1;
inline constexpr uint64_t kCancelFile = 2;

// For a durable task: the file at its sender, and the name that it has on its receiver's disk.
std::string source_path(const Task& task);
std::string file_name(const Task& task);
std::string received_name(const Task& task);
Contents file_contents(const Task& task, uint64_t edition = 0);

// A stretch of a rank's output, and the input that it must equal.
struct Expectation {
  static constexpr int kSumOfAll = -1;

  uint64_t offset = 0;
  uint64_t length = 0;
  int source_rank = kSumOfAll;
  uint64_t source_offset = 0;
};

// Follows from what the collective means, not from how it was planned.
std::vector<Expectation> expected_output(const Task& task, int rank);

using OutputsByRank = std::map<int, std::vector<std::byte>>;

// The memory of one host's applications for one task. It outlives the daemon.
class TaskMemory {
 public:
  virtual ~TaskMemory() = default;

  // Called again after each restart of the daemon or change of plan, and valid until then.
  // It keeps the progress of so many epochs, and what the others have written stays where it is.
  virtual Storage& attach(const Schedule& schedule, size_t shared_epochs) = 0;

  // What is wrong with a result that was reported as good.
  virtual std::optional<std::string> find_flaw() const = 0;

  // Sums of inexact data, which are judged together with those of the other hosts.
  virtual OutputsByRank inexact_outputs() const { return {}; }
};

}  // namespace weft::sim
