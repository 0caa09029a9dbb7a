#include "client/step.h"

#include <fmt/core.h>

#include <algorithm>

#include "client/step_calls.h"
#include "client/undo.h"
#include "core/base/invalid.h"

namespace weft::clients {
namespace {

constexpr const char* kEmptyStepLabel = "(empty step)";

// What is left of a step whose root is lost has no calls, but must not agree with a step that never
// had any. So that one has a barrier of its own, and counts as two: a vote that finds only one held
// shows it that another rank's step has failed.
class Step {
 public:
  Step(Lineage& group, Lineage::Change& change, std::vector<Call> calls, Status roots)
      : group_(group),
        client_(group.client()),
        change_(change),
        is_empty_(calls.empty() && roots),
        calls_(client_, group.membership(), std::move(calls)),
        roots_(std::move(roots)) {}

  Result<std::vector<weft_fate>> make() {
    if (Status kept = calls_.keep_outputs_aside(); !kept) return kept.error();
    std::vector<weft_fate> fates(group_.membership()->roster.ranks(), WEFT_LOST);
    Result<bool> stands = false;
    while (stands && !*stands) stands = attempt();
    if (!stands) return stands.error();
    change_.show_latest();
    if (!roots_) return refusal();
    if (!calls_.deliver()) return give_up("take a result", invalid("an output cannot be written"));
    for (int rank = 0; group_.former_rank(rank) >= 0; ++rank) {
      fates[group_.former_rank(rank)] = WEFT_STAYED;
    }
    return fates;
  }

 private:
  // Returns whether the step stands. If not, the rank has moved on to the successor.
  Result<bool> attempt() {
    if (std::optional<Error> abort = change_.own_abort()) return *abort;
    const std::shared_ptr<Membership> membership = group_.latest();
    const uint64_t number = membership->steps + 1;
    client_.set_standing_call(*membership, number - 1);
    check_calls();
    const Status results = calls_.run_in(membership);
    const uint64_t own = is_empty_ ? number + 1 : number;
    if (results) client_.set_standing_call(*membership, own);
    const Status passed = results ? pass_own_barrier(membership) : results;
    if (passed) return let_stand(*membership, own);
    if (std::optional<Error> abort = change_.own_abort()) return *abort;
    client_.abort(*membership, could_not("make a step", passed.error()));

    const Result<membership::Successor> decided = vote(*membership, results.ok());
    if (!decided) return decided.error();
    // It is greater if all had tried to admit newcomers, and so none had begun this step.
    const uint64_t least = decided->least_held;
    if (least == number ||
        (least == number + 1 && least == membership->record.standing_call->held)) {
      if (Status held = take_kept_results(results.ok()); !held) return held.error();
      if (roots_ && least < own) {
        roots_ = Error{ErrorCode::kMismatch,
                       "this rank's step has no calls, but another's had some, and has failed: "
                       "make the same step on every rank"};
      }
      // Ranks that have passed the barrier know of no vote. So all move on in their next call.
      return let_stand(*membership, least);
    }
    if (Status moved = change_.move_on(*decided); !moved) return moved.error();
    const std::shared_ptr<Membership> successor = group_.latest();
    client_.set_standing_call(*successor, successor->steps);
    if (!change_.has_tried_enough()) return false;
    check_calls();
    change_.show_latest();
    return roots_ ? passed.error() : refusal();
  }

  Status pass_own_barrier(const std::shared_ptr<Membership>& membership) {
    std::optional<Sequence> sequence;
    Status passed =
        pass_barrier(client_, membership, is_empty_ ? kEmptyStepLabel : kStepLabel, &sequence);
    if (!membership->barrier) membership->barrier = sequence;  // A repeat finds the group failed.
    return passed;
  }

  static bool let_stand(Membership& membership, uint64_t held) {
    membership.steps = held;
    membership.barrier.reset();
    return true;
  }

  Result<membership::Successor> vote(Membership& membership, bool has_results) {
    // The step may yet stand, and the application may use its outputs before it calls again.
    Undo keep_for_next_call([&] {
      std::optional<StepInDoubt>& kept = change_.step_in_doubt();
      if (has_results && !kept) kept = StepInDoubt{calls_.copy_results(), std::move(roots_)};
    });
    Result<membership::Successor> decided =
        change_.vote({.held = membership.record.standing_call->held,
                      .timeout = client_.timeout_of(membership),
                      .barrier = membership.barrier});
    if (decided) keep_for_next_call.cancel();
    return decided;
  }

  // For a step that stands by a vote, which an earlier call may have begun.
  Status take_kept_results(bool has_results) {
    std::optional<StepInDoubt>& kept = change_.step_in_doubt();
    if (!kept && has_results) return {};
    if (!kept || !kept->results) {
      return give_up("go on", {ErrorCode::kExcluded,
                               "the others have finished a step whose results this rank does not "
                               "have: rejoin as a newcomer"});
    }
    if (!kept->roots) {
      roots_ = kept->roots;
    } else if (!calls_.have_given(*kept->results)) {
      return invalid(
          "the step that last failed here has counted, with the inputs that it had then, and this "
          "is another: make that step again, with the same calls and inputs");
    } else if (!calls_.restore(*kept->results)) {
      return invalid("an output cannot be written");
    }
    kept.reset();
    return {};
  }

  // Ranks that have named another root go on with this step, and would meet this rank's next. So
  // what is left of it is an empty step, which disagrees with theirs.
  void check_calls() {
    if (roots_) {
      roots_ = calls_.check_inputs_for(*group_.latest());
      is_input_spoilt_ = !roots_;
    }
    if (roots_) roots_ = calls_.renumber_roots([&](int root) { return change_.latest_rank(root); });
    if (!roots_) calls_.clear();
  }

  Error refusal() {
    if (is_input_spoilt_) calls_.note_refusal();
    return roots_.error();
  }

  Error could_not(std::string_view what, const Error& cause) const {
    return {ErrorCode::kAborted,
            fmt::format("rank {} on {} could not {}: {}", group_.latest()->rank, client_.name(),
                        what, cause.message)};
  }

  // This rank has missed a step that the others have made, so it must make no more with them.
  Error give_up(std::string_view what, Error cause) {
    group_.abort(could_not(what, cause));
    return cause;
  }

  Lineage& group_;
  Client& client_;
  Lineage::Change& change_;
  const bool is_empty_;
  StepCalls calls_;
  Status roots_;  // An error once one is lost, or an input is spoilt.
  bool is_input_spoilt_ = false;
};

}  // namespace

Result<std::vector<weft_fate>> make_step(Lineage& group, std::vector<Call> calls, Status roots) {
  Result<Lineage::Change> change = group.begin_change();
  if (!change) return change.error();
  change->forget_former_ranks();
  const std::shared_ptr<Membership> first = group.membership();
  Result<std::vector<weft_fate>> fates =
      Step(group, *change, std::move(calls), std::move(roots)).make();
  if (!fates && fates.error().code != ErrorCode::kInvalid && group.client().has_failed(*first)) {
    group.client().spoilt_outputs().note_failure_known(*first);
  }
  return fates;
}

}  // namespace weft::clients
