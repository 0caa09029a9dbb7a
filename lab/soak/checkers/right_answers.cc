#include <map>

#include "lab/soak/checker.h"
#include "lab/soak/wide_reference.h"

namespace weft::soak {
namespace {

// A result that is reported as good has every byte right, each added exactly once. An inexact one
// is close to a wide reference, and an all-reduce's has the same bits on every rank.
class RightAnswers final : public Checker {
 public:
  explicit RightAnswers(RunState& state) : Checker("right answers", state) {}

  void task_ended(const sim::Ending& ending) override {
    if (ending.flaw) report_violation("{}", *ending.flaw);
    for (const auto& [rank, output] : ending.inexact_outputs) {
      const sim::Task& task = *ending.task;
      if (const std::optional<std::string> flaw = find_flaw(task, rank, output)) {
        report_violation("rank {} of {}: {}", rank, describe(task.collective, *task.roster), *flaw);
      }
    }
  }

 private:
  std::optional<std::string> find_flaw(const sim::Task& task, int rank,
                                       const std::vector<std::byte>& output) {
    if (task.collective.kind == CollectiveKind::kAllReduce) {
      const auto [first, is_first] = first_outputs_.try_emplace(task.id, output);
      if (!is_first && first->second == output) return std::nullopt;
      if (!is_first && !may_run_again(task)) return "another rank has other bits";
    }
    return find_inaccuracy(task, rank, output);
  }

  // If all of a group's ranks come back, they repeat its operations, perhaps by another plan.
  bool may_run_again(const sim::Task& task) const {
    return std::ssize(state_.plan.session_of(task.id.group).rejoins) >= task.roster->members();
  }

  std::map<OperationId, std::vector<std::byte>> first_outputs_;
};

}  // namespace

std::unique_ptr<Checker> check_right_answers(RunState& state) {
  return std::make_unique<RightAnswers>(state);
}

}  // namespace weft::soak
