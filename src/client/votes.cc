// A client's part in a vote on a group's successor, and its ways into that group.

#include "client/client.h"
#include "client/undo.h"
#include "client_protocol/group_key.h"
#include "core/base/invalid.h"
#include "core/membership/succession.h"

namespace weft::clients {
namespace {

// Tickets that are never used must leave the client room for its groups.
constexpr size_t kMostTicketsWithGroups = 64;

// Steps are counted on from a vote's least held, so that the next vote can tell whether any has
// stood since. But the count must not wrap, and newcomers know only that it begins at 0.
uint64_t first_step_after(const membership::Successor& decided) {
  return decided.newcomers.empty() && decided.least_held <= INT64_MAX ? decided.least_held : 0;
}

membership::VoteRecord votes_in(const Membership& group) {
  return {group.record.voter.votes, group.roster};
}

}  // namespace

// The request belongs to no membership, since the group's failure must not end it.
Result<membership::Successor> Client::vote(Membership& membership, const membership::Call& call,
                                           const std::atomic<bool>& is_interrupted) {
  std::unique_lock lock(mutex_);
  if (is_exiting_) return invalid("the client has been closed");
  if (is_interrupted) return AskForVote::interruption();
  const Result<Operation*> taken = take_slot(Requests::Kind::kQuestion, membership.timeout);
  if (!taken) return taken.error();
  Operation& request = **taken;
  Undo give_slot_back([&] { requests_.release(request); });
  std::string message = encode(AskForVote{.slot = request.slot,
                                          .member = membership.number,
                                          .held = call.held,
                                          .timeout_ms = to_milliseconds(call.timeout),
                                          .grace_ms = to_milliseconds(call.grace.value_or(0s))});
  for (const auto& [host, incarnation] : call.newcomers) {
    message += encode(Ticket{incarnation, host});
  }
  if (call.barrier) message += encode(static_cast<uint64_t>(*call.barrier));
  launch(request, {std::move(message)});
  give_slot_back.cancel();
  membership.vote_request = &request;
  lock.unlock();

  wait(request, kNever);
  lock.lock();
  membership.vote_request = nullptr;
  lock.unlock();
  const bool is_passed = call.barrier && slot_of(request).found == AskForVote::kBarrierPassed;
  if (const Status ended = release(request); !ended) return ended.error();
  if (std::optional<membership::Successor> decided = votes_in(membership).decision()) {
    return std::move(*decided);
  }
  if (is_passed) return membership::Successor{.least_held = call.held};
  return invalid("the record of the vote has been overwritten; look for a stray write");
}

void Client::interrupt_vote(Membership& membership) {
  const std::lock_guard lock(mutex_);
  Operation* const request = membership.vote_request;
  if (request == nullptr) return;
  if (!link_.is_up()) {
    requests_.take_back(*request, AskForVote::interruption());
    return;
  }
  // In the slot, where the next daemon finds it should this one die before it has looked.
  slot_of(*request).found = AskForVote::kInterrupted;
  send({encode(AskForVote{.slot = kNoSlot, .member = membership.number})});
}

void Client::set_standing_call(Membership& membership, std::optional<uint64_t> held) {
  const std::lock_guard lock(mutex_);
  if (membership.has_left) return;
  StandingCall& call = *membership.record.standing_call;
  if (held) call.held = std::max(*held, call.held.load());
  call.timeout_ms = held ? to_milliseconds(membership.timeout) : 0;
}

bool Client::has_started_a_collective(const Membership& membership) {
  const std::lock_guard lock(mutex_);
  return membership.operations_started.of(0) > 0;
}

bool Client::has_requests(const Membership& membership) {
  const std::lock_guard lock(mutex_);
  return membership.requests > 0;
}

void Client::copy_settings(const Membership& from, Membership& to) {
  if (&from == &to) return;
  set_timeout(to, timeout_of(from));
  const std::lock_guard lock(mutex_);
  to.weight = from.weight;
  to.set_unreachable_timeout(from.unreachable_timeout);
}

void Client::await_users_of(const Buffers& buffers, const Membership& membership) {
  drive_while(membership, [&] { return calls_.hurry_user_of(buffers, membership); });
}

void Client::await_calls_of(const Membership& failed) {
  drive_while(failed, [&] { return calls_.has_calls_in(failed); });
}

// The calls are the application's, which may release them at any time, so this cannot wait() for
// one.
void Client::drive_while(const Membership& membership, const std::function<bool()>& is_needed) {
  std::unique_lock lock(mutex_);
  while (is_needed()) {
    if (help_to_copy(&membership, lock) || !is_needed()) continue;
    lock.unlock();
    surroundings_.yield ? surroundings_.yield() : std::this_thread::sleep_for(200us);
    lock.lock();
  }
}

Result<std::shared_ptr<Membership>> Client::join_successor(const Membership& parent,
                                                           const membership::Successor& decided) {
  const std::optional<int> rank = membership::rank_in(decided, parent.roster, parent.rank);
  if (!rank) return Error{ErrorCode::kExcluded, "the group has gone on without this rank"};
  const auto hand_down = [&](Membership& heir) {
    heir.weight = parent.weight;
    heir.set_unreachable_timeout(parent.unreachable_timeout);
    heir.steps = heir.steps_before = first_step_after(decided);
    return membership::inherit(parent.roster, parent.record.voter, heir.roster, heir.record.voter);
  };
  return join(key_of_successor(parent.key), *rank, membership::hosts_in(decided, parent.roster),
              timeout_of(parent), Inheritance{parent.incarnation, hand_down});
}

// Until it is used, a ticket is the only rank of a group of its own. So the daemon misses its
// holder as it would any rank, and can tell a group that waits for the newcomer.
Ticket Client::draw_ticket() {
  const std::lock_guard lock(mutex_);
  const Incarnation drawn = link_.draw_ticket().value_or(draw_incarnation() & ~kKnowsUs);
  unused_tickets_.insert(drawn);
  if (!broken_ && groups_of_tickets_.size() < kMostTicketsWithGroups) {
    const Join join{.member = ++members_made_, .key = {drawn, mix(drawn)}, .incarnation = drawn};
    join_alone(groups_of_tickets_[drawn] = join);
  }
  return {drawn, host()};
}

void Client::join_alone(const Join& join) {
  send({encode(join, encode(host()))});
}

Invitation Client::invitation_to(const Membership& membership) {
  const std::lock_guard lock(mutex_);
  std::vector<Incarnation> roll(
      membership.hosts.size());  // With gaps, if its ranks have yet to meet.
  for (int rank = 0; rank < std::ssize(roll); ++rank) {
    roll[rank] =
        incarnation_known_to(membership.record.voter.record, membership.roster, rank) & ~kKnowsUs;
  }
  Invitation invitation{membership.key,    membership.timeout, membership.unreachable_timeout,
                        membership.weight, membership.hosts,   std::move(roll)};
  invitation.admission = votes_in(membership).admission();
  return invitation;
}

// A ticket serves one membership of the process that drew it. A second would not know what the
// first has sent or promised, yet would pass for it.
Result<std::shared_ptr<Membership>> Client::join_as_newcomer(const Invitation& invitation) {
  std::unique_lock lock(mutex_);
  const auto own = std::ranges::find_if(
      invitation.roll, [this](Incarnation each) { return unused_tickets_.contains(each); });
  if (own == invitation.roll.end()) {
    return invalid(
        "this invitation is for no unused ticket of this client: draw a new ticket, and "
        "have the group admit that");
  }
  auto ticket = unused_tickets_.extract(*own);
  lock.unlock();
  Undo give_ticket_back([&] {
    lock.lock();
    unused_tickets_.insert(std::move(ticket));
  });
  const auto hand_down = [&](Membership& newcomer) {
    votes_in(newcomer).keep_admission(invitation.admission);
    newcomer.weight = invitation.weight;
    newcomer.set_unreachable_timeout(invitation.unreachable_timeout);
    copy_roll(newcomer.roster, newcomer.record.voter.record, invitation.roll);
    return Status();
  };
  auto joined = join(invitation.key, static_cast<int>(own - invitation.roll.begin()),
                     invitation.hosts, invitation.timeout, Inheritance{*own, hand_down});
  if (!joined) return joined;
  give_ticket_back.cancel();
  lock.lock();
  if (const auto group = groups_of_tickets_.extract(*own)) {
    const Join& alone = group.mapped();
    send({encode(Leave{.member = alone.member})});
    departed_.push_back({.number = alone.member, .member = {alone.key}});
  }
  return joined;
}

}  // namespace weft::clients
