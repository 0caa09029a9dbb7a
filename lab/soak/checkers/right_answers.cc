#include "lab/soak/checker.h"

namespace weft::soak {
namespace {

// A result that is reported as good has every byte right, each added exactly once.
class RightAnswers final : public Checker {
 public:
  explicit RightAnswers(RunState& state) : Checker("right answers", state) {}

  void task_ended(const sim::Ending& ending) override {
    if (ending.flaw) report_violation("{}", *ending.flaw);
  }
};

}  // namespace

std::unique_ptr<Checker> check_right_answers(RunState& state) {
  return std::make_unique<RightAnswers>(state);
}

}  // namespace weft::soak
