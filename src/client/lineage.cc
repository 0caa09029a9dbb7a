#include "client/lineage.h"

#include <fmt/core.h>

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

Status pass_barrier(Client& client, const std::shared_ptr<Membership>& membership) {
  Result<Call> call =
      make_call({.kind = CollectiveKind::kBarrier}, nullptr, nullptr, false, *membership);
  const Result<Operation*> barrier = client.start(membership, std::move(*call));
  if (!barrier) return barrier.error();
  client.wait(**barrier, kNever);
  return client.release(**barrier);
}

int GroupPlace::former_rank(int rank) const {
  if (rank < 0 || rank >= membership->roster.ranks()) return -1;
  return former_ranks.empty() ? rank : former_ranks[rank];
}

std::shared_ptr<Membership> Lineage::membership() const {
  const std::lock_guard lock(mutex_);
  return place_.membership;
}

int Lineage::former_rank(int rank) const {
  const std::lock_guard lock(mutex_);
  return place_.former_rank(rank);
}

bool Lineage::has_shrunk_below(int rank) const {
  const std::lock_guard lock(mutex_);
  return rank >= place_.membership->roster.ranks() && rank < place_.most_ranks_before;
}

void Lineage::abort(const Error& error) {
  const std::lock_guard lock(mutex_);
  is_interrupted_ = true;
  client_.set_standing_call(*place_.membership, std::nullopt);
  client_.abort(*place_.membership, error);
  client_.interrupt_vote(*place_.membership);
  if (!own_abort_) own_abort_ = error;
}

Result<Lineage::Change> Lineage::begin_change() {
  std::unique_lock lock(changing_, std::try_to_lock);
  if (!lock) return invalid("another thread is in a step or a vote of this group");
  if (is_shrunk_) return invalid("this group has been shrunk already: use its successor");
  is_interrupted_ = false;
  return Change(*this, std::move(lock));
}

Result<GroupPlace> Lineage::join_successor(const membership::Successor& decided) {
  const std::shared_ptr<Membership> parent = membership();
  std::vector<int> former_ranks;
  for (int rank = 0; rank < parent->roster.ranks(); ++rank) {
    if (decided.keeps(parent->roster.member_of(rank))) former_ranks.push_back(rank);
  }
  former_ranks.insert(former_ranks.end(), decided.newcomers.size(), -1);
  auto joined = client_.join_successor(*parent, decided);
  if (!joined) return joined.error();
  const std::lock_guard lock(mutex_);
  // Newcomers know of no earlier rank, and all must refuse the same roots to stay in step.
  const int most_ranks =
      decided.newcomers.empty() ? std::max(place_.most_ranks_before, parent->roster.ranks()) : 0;
  return GroupPlace{std::move(*joined), std::move(former_ranks), most_ranks};
}

Result<GroupPlace> Lineage::shrink(uint64_t held, std::optional<Duration> grace,
                                   uint64_t& least_held) {
  Result<Change> change = begin_change();
  if (!change) return change.error();
  const std::shared_ptr<Membership> group = membership();
  client_.abort(*group, {ErrorCode::kAborted,
                         fmt::format("rank {} on {} has begun to shrink the group; shrink it too",
                                     group->rank, client_.name())});
  const Result<membership::Successor> decided =
      change->vote({.held = held, .timeout = client_.timeout_of(*group), .grace = grace});
  if (!decided) return decided.error();
  least_held = decided->least_held;
  Result<GroupPlace> next = join_successor(*decided);
  is_shrunk_ = next.ok();
  return next;
}

// Ranks whose last step failed in its barrier vote without the list. They come here afterwards, and
// the successor then votes again.
Status Lineage::admit(const std::vector<membership::Newcomer>& newcomers) {
  Result<Change> change = begin_change();
  if (!change) return change.error();
  change->forget_former_ranks();
  while (!newcomers.empty()) {
    if (std::optional<Error> abort = change->own_abort()) return *abort;
    const std::shared_ptr<Membership> group = membership();
    if (Status fits = check_newcomers(newcomers, group->roster, client_.shape()); !fits) {
      return fits;
    }
    // Only ranks that have met can vote. Should this fail, the vote finds who is missing.
    if (!client_.has_started_a_collective(*group)) {
      if (Status met = pass_barrier(client_, group); !met && group->roll().empty()) return met;
    }
    const Result<membership::Successor> decided =
        change->vote({.held = kHoldsAll,
                      .timeout = timeout_for_admitting(client_.timeout_of(*group)),
                      .newcomers = newcomers});
    if (Status moved = decided ? change->move_on(*decided) : decided.error(); !moved) {
      // It may have a successor, so it must do nothing more.
      client_.abort(*group, {ErrorCode::kAborted, moved.error().message});
      return moved;
    }
    if (decided->newcomers == newcomers) break;
    const bool lists_differ = decided->least_held == kHoldsAll && decided->lost.empty();
    if (lists_differ || !decided->newcomers.empty() || change->has_tried_enough()) {
      return Error{ErrorCode::kMismatch,
                   "the group's ranks do not all admit these tickets: give every rank the same "
                   "list, between the same steps"};
    }
  }
  return {};
}

std::optional<Error> Lineage::Change::own_abort() const {
  const std::lock_guard lock(lineage_->mutex_);
  return lineage_->own_abort_;
}

void Lineage::Change::forget_former_ranks() {
  const std::lock_guard lock(lineage_->mutex_);
  lineage_->place_.former_ranks.clear();
}

Result<membership::Successor> Lineage::Change::vote(const membership::Call& call) {
  Result<membership::Successor> decided =
      lineage_->client_.vote(*lineage_->membership(), call, lineage_->is_interrupted_);
  if (!decided && lineage_->is_interrupted_) return own_abort().value_or(decided.error());
  return decided;
}

Status Lineage::Change::move_on(const membership::Successor& decided) {
  Lineage& own = *lineage_;
  Result<GroupPlace> next = own.join_successor(decided);
  if (!next) return next.error();

  std::unique_lock lock(own.mutex_);
  for (int& rank : next->former_ranks) rank = own.place_.former_rank(rank);
  const GroupPlace old = std::exchange(own.place_, std::move(*next));
  if (own.own_abort_) own.client_.abort(*own.place_.membership, *own.own_abort_);
  lock.unlock();

  // If any step has stood, ranks may be in different ones, and could not count alike.
  const bool is_fruitless = decided.lost.empty() && decided.newcomers.empty() &&
                            decided.least_held == old.membership->steps_before;
  own.fruitless_votes_ = is_fruitless ? own.fruitless_votes_ + 1 : 0;
  own.client_.leave(*old.membership);
  return {};
}

bool Lineage::Change::has_tried_enough() {
  if (lineage_->fruitless_votes_ < kMostFruitlessVotes) return false;
  lineage_->fruitless_votes_ = 0;
  return true;
}

}  // namespace weft::clients
