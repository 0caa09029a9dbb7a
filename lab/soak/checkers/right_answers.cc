#include "lab/soak/checker.h"

namespace weft::soak {
namespace {

// A result that is reported as good has every byte right, each added exactly once.
class RightAnswers final : public Checker {
 public:
  explicit RightAnswers(Scene& scene) : Checker("right answers", scene) {}

  void task_ended(const sim::Ending& ending) override {
    if (ending.flaw) complain("{}", *ending.flaw);
  }
};

}  // namespace

std::unique_ptr<Checker> check_right_answers(Scene& scene) {
  return std::make_unique<RightAnswers>(scene);
}

}  // namespace weft::soak
