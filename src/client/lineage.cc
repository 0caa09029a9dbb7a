#include "client/lineage.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/base/invalid.h"
#include "core/membership/succession.h"

namespace weft::clients {
namespace {

// The first may be due to a rank that was late, or to an outage that has ended.
constexpr int kMostFruitlessVotes = 2;

// What a rank holds when it is between steps: all that any other can be in doubt about.
constexpr uint64_t kHoldsAll = UINT64_MAX;

// A host that is still in the last step's barrier may come to the vote only once that times out.
Duration timeout_for_admitting(Duration timeout) {
  return timeout + std::min<Duration>(timeout / 2, 5s);
}

}  // namespace

Status pass_barrier(Client& client, const std::shared_ptr<Membership>& membership,
                    const char* label, std::optional<Sequence>* sequence) {
  Result<Call> call = make_call(weft_call{.kind = WEFT_BARRIER, .label = label}, {}, *membership);
  call->is_own = true;
  const Result<Operation*> barrier = client.start(membership, std::move(*call));
  if (!barrier) return barrier.error();
  client.wait(**barrier, kNever);
  if (sequence != nullptr) *sequence = (*barrier)->sequence;
  return client.release(**barrier);
}

int GroupPlace::former_rank(int rank) const {
  if (rank < 0 || rank >= membership->roster.ranks()) return -1;
  return former_ranks.empty() ? rank : former_ranks[rank];
}

Lineage::Lineage(Client& client, GroupPlace place)
    : client_(client), place_(std::move(place)), latest_{place_.membership} {}

std::shared_ptr<Membership> Lineage::membership() const {
  const std::lock_guard lock(mutex_);
  return place_.membership;
}

std::shared_ptr<Membership> Lineage::latest() const {
  const std::lock_guard lock(mutex_);
  return latest_.membership;
}

int Lineage::former_rank(int rank) const {
  const std::lock_guard lock(mutex_);
  return is_place_new_ ? place_.former_rank(rank) : GroupPlace{place_.membership}.former_rank(rank);
}

bool Lineage::has_shrunk_below(int rank) const {
  const std::lock_guard lock(mutex_);
  const Membership& group = *place_.membership;
  if (rank < group.roster.ranks() || rank >= place_.ranks_before_shrink) return false;
  const bool is_in_first_step =
      group.record.standing_call->timeout_ms != 0 && group.steps == group.steps_before;
  return is_in_first_step || !client_.has_started_a_collective(group);
}

Invitation Lineage::invitation() const {
  const std::lock_guard lock(mutex_);
  Invitation invitation = client_.invitation_to(*place_.membership);
  for (int rank = 0; rank < place_.membership->roster.ranks(); ++rank) {
    invitation.former_ranks.push_back(place_.former_rank(rank));
  }
  return invitation;
}

void Lineage::abort(const Error& error) {
  const std::lock_guard lock(mutex_);
  is_interrupted_ = true;
  client_.spoilt_outputs().note_failure_known(*place_.membership);
  client_.set_standing_call(*latest_.membership, std::nullopt);
  client_.abort(*latest_.membership, error);
  client_.interrupt_vote(*latest_.membership);
  if (!own_abort_) own_abort_ = error;
}

void Lineage::leave() {
  const std::shared_ptr<Membership> shown = membership();
  const std::shared_ptr<Membership> last = latest();
  if (!client_.has_failed(*shown)) client_.spoilt_outputs().note_failure_known(*shown);
  client_.spoilt_outputs().note_destroyed(*shown);
  client_.leave(*shown);
  if (last != shown) client_.leave(*last);
}

Result<Lineage::Change> Lineage::begin_change() {
  std::unique_lock lock(changing_, std::try_to_lock);
  if (!lock) return invalid("another thread is in a step or a vote of this group");
  if (is_shrunk_) return invalid("this group has been shrunk already: use its successor");
  is_interrupted_ = false;
  client_.copy_settings(*membership(), *latest());
  return Change(*this, std::move(lock));
}

// Any other call would go on from a step that may stand, and that this rank alone has not applied.
Result<Lineage::Change> Lineage::begin_change_between_steps() {
  Result<Change> change = begin_change();
  if (!change || !doubt_.step || doubt_.is_admitting) return change;
  return invalid("the step that last failed here may yet count: make that step again first");
}

Result<GroupPlace> Lineage::join_successor(const membership::Successor& decided) {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<Membership> parent = latest_.membership;
  GroupPlace next;
  for (int rank = 0; rank < parent->roster.ranks(); ++rank) {
    if (keeps_rank(decided, parent->roster, rank)) {
      next.former_ranks.push_back(latest_.former_rank(rank));
    }
  }
  next.former_ranks.insert(next.former_ranks.end(), decided.newcomers.size(), -1);
  lock.unlock();
  auto joined = client_.join_successor(*parent, decided);
  if (!joined) return joined.error();
  next.membership = std::move(*joined);
  return next;
}

Result<GroupPlace> Lineage::shrink(uint64_t held, std::optional<Duration> grace,
                                   uint64_t& least_held) {
  Result<Change> change = begin_change_between_steps();
  if (!change) return change.error();
  while (true) {
    const std::shared_ptr<Membership> group = latest();
    client_.abort(*group, {ErrorCode::kAborted,
                           fmt::format("rank {} on {} has begun to shrink the group; shrink it too",
                                       group->rank, client_.name())});
    // With less, the others would make a step again that this rank has applied.
    const uint64_t own = std::max(held, group->record.standing_call->held.load());
    const Result<membership::Successor> decided =
        change->vote({.held = own, .timeout = client_.timeout_of(*group), .grace = grace});
    if (!decided) return decided.error();
    if (!doubt_.is_admitting || decided->least_held != kHoldsAll) {
      if (doubt_.is_admitting && decided->least_held > own) {
        return Error{ErrorCode::kExcluded,
                     "the others have shrunk the group while this rank was admitting newcomers, "
                     "and hold more than it does: rejoin as a newcomer"};
      }
      least_held = decided->least_held;
      Result<GroupPlace> next = join_successor(*decided);
      is_shrunk_ = next.ok();
      if (!next) return next;
      next->ranks_before_shrink = membership()->roster.ranks();
      client_.await_calls_of(*membership());  // So that their outputs are written, or spoilt.
      return next;
    }
    // That was the vote of an admission which has failed, and nobody gave a number in it.
    if (Status moved = change->move_on(*decided); !moved) return moved.error();
  }
}

// The group may have voted already, since its last step failed in the barrier. That vote had no
// list, so the successor votes again.
Status Lineage::admit(const std::vector<membership::Newcomer>& newcomers) {
  Result<Change> change = begin_change_between_steps();
  if (!change) return change.error();
  change->forget_former_ranks();
  if (newcomers.empty()) return {};
  Status outcome = check_newcomers(newcomers, latest()->roster, client_.shape());
  if (!outcome) return outcome;
  while (outcome) {
    const Result<membership::Successor> decided = vote_to_admit(*change, newcomers);
    if (Status moved = decided ? change->move_on(*decided) : decided.error(); !moved) {
      // They may have a successor, so they must do nothing more.
      for (const auto& group : {membership(), latest()}) {
        client_.abort(*group, {ErrorCode::kAborted, moved.error().message});
      }
      return moved;
    }
    if (decided->newcomers == newcomers) break;
    const bool lists_differ = decided->least_held == kHoldsAll && decided->keeps_all();
    if (lists_differ || !decided->newcomers.empty() || change->has_tried_enough()) {
      outcome = Error{ErrorCode::kMismatch,
                      "the group's ranks do not all admit these tickets: give every rank the same "
                      "list, between the same steps"};
    } else {
      outcome = check_newcomers(newcomers, latest()->roster, client_.shape());
    }
  }
  change->show_latest();
  return outcome;
}

Result<membership::Successor> Lineage::vote_to_admit(
    Change& change, const std::vector<membership::Newcomer>& newcomers) {
  if (std::optional<Error> abort = change.own_abort()) return *abort;
  const std::shared_ptr<Membership> group = latest();
  // The newcomers are then told who all the others are. Should this fail, the vote finds who is
  // missing.
  if (!client_.has_started_a_collective(*group)) {
    std::ignore = pass_barrier(client_, group, "(admission)");
  }
  doubt_.is_admitting = true;
  return change.vote({.held = kHoldsAll,
                      .timeout = timeout_for_admitting(client_.timeout_of(*group)),
                      .newcomers = newcomers});
}

std::optional<Error> Lineage::Change::own_abort() const {
  const std::lock_guard lock(lineage_->mutex_);
  return lineage_->own_abort_;
}

void Lineage::Change::forget_former_ranks() {
  const std::lock_guard lock(lineage_->mutex_);
  lineage_->is_place_new_ = false;
}

Result<membership::Successor> Lineage::Change::vote(const membership::Call& call) {
  Result<membership::Successor> decided =
      lineage_->client_.vote(*lineage_->latest(), call, lineage_->is_interrupted_);
  if (!decided && lineage_->is_interrupted_) return own_abort().value_or(decided.error());
  if (decided && !decided->newcomers.empty() && call.newcomers.empty()) {
    return invalid(
        "the group has admitted the tickets of a call that failed here: repeat that call");
  }
  return decided;
}

Status Lineage::Change::move_on(const membership::Successor& decided) {
  Lineage& own = *lineage_;
  Result<GroupPlace> next = own.join_successor(decided);
  if (!next) return next.error();
  next->membership->lineage = own.membership()->lineage;

  std::unique_lock lock(own.mutex_);
  const std::shared_ptr<Membership> old = std::exchange(own.latest_, std::move(*next)).membership;
  if (own.own_abort_) own.client_.abort(*own.latest_.membership, *own.own_abort_);
  lock.unlock();

  own.doubt_ = {};
  const bool is_fruitless =
      decided.keeps_all() && decided.newcomers.empty() && decided.least_held == old->steps_before;
  own.fruitless_votes_ = is_fruitless ? own.fruitless_votes_ + 1 : 0;
  if (old != own.membership()) own.client_.leave(*old);
  return {};
}

std::optional<int> Lineage::Change::latest_rank(int rank) const {
  const std::lock_guard lock(lineage_->mutex_);
  const std::vector<int>& former = lineage_->latest_.former_ranks;
  if (former.empty()) return rank;
  const auto found = std::ranges::find(former, rank);
  if (found == former.end()) return std::nullopt;
  return static_cast<int>(found - former.begin());
}

void Lineage::Change::show_latest() {
  Lineage& own = *lineage_;
  std::unique_lock lock(own.mutex_);
  const std::shared_ptr<Membership> old = own.place_.membership;
  if (old == own.latest_.membership) return;
  own.client_.copy_settings(*old, *own.latest_.membership);
  own.place_ = {own.latest_.membership, std::exchange(own.latest_.former_ranks, {})};
  own.is_place_new_ = true;
  lock.unlock();
  own.client_.leave(*old);
  own.client_.await_calls_of(*old);  // The successor's calls would not wait for them.
}

bool Lineage::Change::has_tried_enough() {
  if (lineage_->fruitless_votes_ < kMostFruitlessVotes) return false;
  lineage_->fruitless_votes_ = 0;
  return true;
}

}  // namespace weft::clients
