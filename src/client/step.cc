#include "client/step.h"

#include <fmt/core.h>

#include <algorithm>

#include "client/undo.h"
#include "core/base/invalid.h"
#include "core/membership/succession.h"

namespace weft::clients {
namespace {

class Step {
 public:
  Step(Lineage& group, Lineage::Change& change, std::vector<Call> calls)
      : group_(group),
        client_(group.client()),
        change_(change),
        calls_(std::move(calls)),
        fates_(group.membership()->roster.ranks(), WEFT_LOST) {}
  Step(const Step&) = delete;

  ~Step() {
    for (const Aside& each : asides_) std::ignore = client_.free(each.bytes.data());
  }

  Result<std::vector<weft_fate>> make() {
    if (Status kept = keep_outputs_aside(); !kept) return kept.error();
    Result<bool> stands = false;
    while (stands && !*stands) stands = attempt();
    if (!stands) return stands.error();
    if (!roots_) return roots_.error();
    for (const Aside& each : asides_) {
      if (each.output.write(0, each.bytes)) continue;
      return give_up("take a result", {ErrorCode::kInvalid, "an output cannot be written"});
    }
    mark_ranks(WEFT_STAYED);
    return std::move(fates_);
  }

 private:
  struct Aside {
    std::span<std::byte> bytes;
    Buffers output;
  };

  // To make the step again needs every input.
  Status keep_outputs_aside() {
    asides_.reserve(calls_.size());
    for (Call& call : calls_) {
      const auto overwrites = [&](const Call& other) { return call.outputs.overlap(other.inputs); };
      if (!overwrites(call) && std::ranges::none_of(calls_, overwrites)) continue;
      const Result<void*> room = client_.allocate(call.outputs.bytes(), Arena::Contents::kAnything);
      if (!room) return room.error();
      const std::span bytes(static_cast<std::byte*>(*room), call.outputs.bytes());
      asides_.push_back({bytes, std::move(call.outputs)});
      call.outputs = Buffers(bytes);
    }
    return {};
  }

  // Returns whether the step stands. If not, the group has become its successor.
  Result<bool> attempt() {
    if (std::optional<Error> abort = change_.own_abort()) return *abort;
    const std::shared_ptr<Membership> membership = group_.membership();
    const uint64_t number = membership->steps + 1;
    client_.set_standing_call(*membership, number - 1);
    const Status results = get_results(membership);
    if (results) client_.set_standing_call(*membership, number);
    const Status passed = results ? pass_barrier(client_, membership) : results;
    if (passed) {
      membership->steps = number;
      return true;
    }
    if (std::optional<Error> abort = change_.own_abort()) return *abort;
    client_.abort(*membership, could_not("make a step", passed.error()));
    if (membership->roster.members() > 1 && membership->roll().empty()) return passed.error();

    Undo keep_for_next_call([&] {
      if (results) keep_results(*membership);
    });
    const Result<membership::Successor> decided =
        change_.vote({.held = membership->record.standing_call->held,
                      .timeout = client_.timeout_of(*membership)});
    if (!decided) return decided.error();
    if (!decided->newcomers.empty()) {
      return invalid(
          "the group has admitted the tickets of a call that failed here: repeat that call");
    }
    // It is greater if all had tried to admit newcomers, and so none had begun this step.
    const bool stands = decided->least_held == number;
    if (stands && !results && !restore_results(*membership)) {
      return give_up("go on", {ErrorCode::kExcluded,
                               "the others have finished the step that last failed here, and this "
                               "is another: rejoin as a newcomer"});
    }
    if (stands) mark_ranks(WEFT_LOST_BUT_COUNTED);
    if (Status moved = change_.move_on(*decided); !moved) return moved.error();
    keep_for_next_call.cancel();
    const std::shared_ptr<Membership> successor = group_.membership();
    client_.set_standing_call(*successor, successor->steps);
    if (stands) return true;
    if (roots_) roots_ = find_roots(*decided, *membership);
    if (change_.has_tried_enough()) return (roots_ ? passed : roots_).error();
    // Ranks that learnt of the loss a step earlier have named another root by the same number. An
    // empty step disagrees with theirs, so that it fails there too.
    if (!roots_) calls_.clear();
    return false;
  }

  Status get_results(const std::shared_ptr<Membership>& membership) {
    std::vector<Operation*> started;
    started.reserve(calls_.size());
    Status status;
    try {
      for (auto call = calls_.begin(); status && call != calls_.end(); ++call) {
        const Result<Operation*> operation = client_.start(membership, *call);
        if (operation) started.push_back(*operation);
        if (!operation) status = operation.error();
      }
    } catch (const std::bad_alloc&) {  // Those that have started use the application's buffers.
      status = Error{ErrorCode::kUnavailable, "out of memory"};
    }
    for (Operation* const each : started) {
      client_.wait(*each, kNever);
      Status ended = client_.release(*each);
      if (status) status = std::move(ended);
    }
    return status;
  }

  // The step may yet stand, and the application may use its outputs before it calls again.
  void keep_results(Membership& membership) const noexcept try {
    for (const Call& call : calls_) {
      std::vector<std::byte> result(call.outputs.bytes());
      if (call.outputs.read(0, result)) membership.results_in_doubt.push_back(std::move(result));
    }
  } catch (const std::bad_alloc&) {
    membership.results_in_doubt.clear();
  }

  bool restore_results(const Membership& membership) const {
    const auto restore = [](const Call& call, const std::vector<std::byte>& result) {
      return call.outputs.bytes() == result.size() && call.outputs.write(0, result);
    };
    return std::ranges::equal(calls_, membership.results_in_doubt, restore);
  }

  Status find_roots(const membership::Successor& decided, const Membership& old) {
    for (Call& call : calls_) {
      if (call.collective.kind != CollectiveKind::kBroadcast) continue;
      const int root = call.collective.root;
      call.collective.root = rank_in(decided, old.roster, root).value_or(-1);
      if (call.collective.root >= 0) continue;
      return Error{ErrorCode::kPeerLost,
                   fmt::format("rank {} was lost before its broadcast had reached all the "
                               "others: make the step again with another root",
                               root)};
    }
    return {};
  }

  // Those of the present group.
  void mark_ranks(weft_fate fate) {
    if (group_.membership() == first_group_) {
      std::ranges::fill(fates_, fate);
      return;
    }
    for (int rank = 0; group_.former_rank(rank) >= 0; ++rank) {
      fates_[group_.former_rank(rank)] = fate;
    }
  }

  Error could_not(std::string_view what, const Error& cause) const {
    return {ErrorCode::kAborted,
            fmt::format("rank {} on {} could not {}: {}", group_.membership()->rank, client_.name(),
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
  const std::shared_ptr<Membership> first_group_ = group_.membership();
  std::vector<Call> calls_;
  Status roots_;  // An error once one is lost.
  std::vector<Aside> asides_;
  std::vector<weft_fate> fates_;
};

}  // namespace

Result<std::vector<weft_fate>> make_step(Lineage& group, std::vector<Call> calls) {
  Result<Lineage::Change> change = group.begin_change();
  if (!change) return change.error();
  change->forget_former_ranks();
  return Step(group, *change, std::move(calls)).make();
}

}  // namespace weft::clients
