#include "core/membership/service.h"

#include <algorithm>

#include "core/base/invalid.h"
#include "core/collective/opening.h"
#include "core/membership/credentials.h"
#include "core/membership/succession.h"
#include "core/transport/transport.h"

namespace weft::membership {
namespace {

// A round counts as over once its last question is queued, so the queue must be short.
constexpr size_t kMostPacketsWaiting = 32;

// Rounds are this much slower than the network allows, since a wait may last half an hour.
constexpr int kRoundsPerTimeout = 128;
constexpr Duration kLongestRest = 10ms;
constexpr Duration kRestPerMember = 10us;  // Sockets take several for a question and its answer.

// What is left to a host that has been silent for the whole timeout.
constexpr int kTimeoutsPerLastChance = 16;
constexpr Duration kLongestLastChance = 250ms;

// An application that never raises `held` may shrink again much later, and for another cause.
constexpr int kMostTimeoutsPerTry = 8;

// To forget a group costs those who still ask about it a wait, and nothing else.
constexpr size_t kMostDesertedGroups = 1024;
constexpr int64_t kMostRanksOfDeserted = 1 << 17;

// Of 2^61, so that one lineage is not taken for another.
constexpr uint64_t kMostGenerations = 1 << 24;

Member absentee_in(const Error& failure, const Roster& roster) {
  if (!failure.culprit) return kNobody;
  const bool is_absence = failure.code == ErrorCode::kTimedOut ||
                          failure.code == ErrorCode::kPeerLost ||
                          failure.code == ErrorCode::kUnavailable;
  const int member = roster.member_at(*failure.culprit);
  return is_absence && member != Roster::kNoMember ? static_cast<Member>(member) : kNobody;
}

Member suspect_in(const Error* failure, const Roster& roster) {
  return failure == nullptr || failure->culprit_is_guess ? kNobody : absentee_in(*failure, roster);
}

bool are_alike(const Roster& one, const Roster& other) {
  return one.hash() == other.hash() && one.ranks() == other.ranks() && one.hosts() == other.hosts();
}

// A packet that waits to leave is replaced only by one to the same host on the same topic.
uint64_t topic_of(const Message& message) {
  if (message.is_check()) {
    return static_cast<uint64_t>(message.kind) << 32 | static_cast<uint32_t>(message.rank);
  }
  const bool is_watching = message.ballot == SilenceWatch::question().ballot;
  return uint64_t{is_watching} << 1 | uint64_t{message.is_question()};
}

Error shrinking_on(HostId host) {
  return {
      ErrorCode::kAborted,
      fmt::format("a rank on {} has begun to shrink the group; shrink it too", host_name(host))};
}

}  // namespace

Service::Service(const Settings& settings, const Timing& timing, HostId self, Transport& transport)
    : settings_(settings),
      timing_(timing),
      self_(self),
      transport_(transport),
      encoder_(settings.payload_bytes) {}

// It is not among the deserted when this returns.
Service::Entry& Service::entry_for(const Group& group) {
  if (const auto found = groups_.find(group.id); found != groups_.end()) {
    const GroupVote& vote = found->second.vote;
    if (vote.has_ranks()) return found->second;
    Deserted& deserted = deserted_[vote.group().user];
    std::erase(deserted.by_age, group.id);
    deserted.ranks -= vote.group().roster->ranks();
    if (are_alike(*vote.group().roster, *group.roster)) return found->second;
    forget(group.id);
  }
  parent_of_[group.successor] = group.id;
  Entry& entry = groups_.emplace(group.id, Entry{GroupVote(group, self_, outcomes_)}).first->second;
  if (const auto parent = parent_of_.find(group.id); parent != parent_of_.end()) {
    for (const int rank : groups_.at(parent->second).missing_in_successor) entry.vote.detach(rank);
  }
  return entry;
}

void Service::forget(GroupId group) {
  const Entry& entry = groups_.at(group);
  timers_.erase({entry.timer_at, group});
  if (entry.is_asking) std::erase(asking_[entry.vote.group().user], group);
  parent_of_.erase(entry.vote.group().successor);
  if (const auto& parent = entry.vote.parent()) successor_of_.erase(parent->heading.group);
  if (const auto generation = entry.vote.generation()) generations_.erase({*generation, group});
  groups_.erase(group);
}

void Service::attach(const Group& group, const LocalRank& rank) {
  GroupVote& vote = entry_for(group).vote;
  vote.attach(rank);
  if (const auto& parent = vote.parent()) successor_of_.emplace(parent->heading.group, group.id);
  if (const auto generation = vote.generation()) generations_.emplace(*generation, group.id);
  if (const auto parent = parent_of_.find(group.id); parent != parent_of_.end()) {
    groups_.at(parent->second).vote.note_joined_successor(rank.record.incarnation);
  }
}

void Service::detach(const Group& group, int rank, Instant now) {
  follow_up(note_departure(group, rank), now);
  auto& [by_age, ranks] = deserted_[group.user];
  while (by_age.size() > kMostDesertedGroups ||
         (by_age.size() > 1 && ranks > kMostRanksOfDeserted)) {
    ranks -= groups_.at(by_age.front()).vote.group().roster->ranks();
    forget(by_age.front());
    by_age.pop_front();
  }
}

Service::Entry& Service::note_departure(const Group& group, int rank) {
  Entry& entry = entry_for(group);
  entry.vote.detach(rank);
  if (!entry.vote.has_ranks()) {
    Deserted& deserted = deserted_[entry.vote.group().user];
    deserted.by_age.push_back(group.id);
    deserted.ranks += entry.vote.group().roster->ranks();
  }
  return entry;
}

Status Service::call(GroupId group, int rank, const Call& call, Instant now) {
  const auto found = groups_.find(group);
  if (found == groups_.end() || !found->second.vote.has(rank)) {
    return invalid("rank {} is not in this group on {}", rank, host_name(self_));
  }
  GroupVote& vote = found->second.vote;
  const Roster& roster = *vote.group().roster;
  if (Status fits = check_newcomers(call.newcomers, roster, settings_.shape); !fits) return fits;
  if (call.newcomers.empty()) {
    transport_.abort(group, roster.hosts(), shrinking_on(self_), now, vote.group().user);
  }
  const Error* const failure = transport_.outcomes().failure_of(group);
  found->second.failed_try = Try{
      .suspect = suspect_in(failure, roster),
      .guess = failure != nullptr && failure->culprit_is_guess ? failure->culprit : std::nullopt,
      .ended_at = now,
      .counts_steps = call.counts_steps};
  vote.call(rank, call, terms_for(vote, call, now), now);
  follow_up(found->second, now);
  return {};
}

// Null unless this group has failed in a second try of the same hosts at the same work.
const Service::Try* Service::first_try(const GroupVote& vote, const Call& call, Instant now) const {
  const GroupId group = vote.group().id;
  const auto parent = parent_of_.find(group);
  if (!vote.parent() || parent == parent_of_.end()) return nullptr;
  const std::optional<Try>& first = groups_.at(parent->second).failed_try;
  const Successor& decided = vote.parent()->vote.accepted.successor;
  if (!first || !decided.keeps_all() || !decided.newcomers.empty() ||
      decided.least_held != call.held ||
      (now - first->ended_at) / kMostTimeoutsPerTry >= call.timeout) {
    return nullptr;
  }
  // Some calls of a step may succeed in each try.
  const bool has_gone_on = !(first->counts_steps && call.counts_steps) &&
                           transport_.outcomes().has_success_after({group, kOpeningSequence});
  return has_gone_on ? nullptr : &*first;
}

// A passing outage can hide the cause of a timeout, so the evidence from a first try still stands.
// But a host that is out in both tries comes and goes.
Member Service::suspect_for(const GroupVote& vote, const Call& call, Instant now) const {
  const Error* const failure = transport_.outcomes().failure_of(vote.group().id);
  const Roster& roster = *vote.group().roster;
  if (failure == nullptr || !failure->culprit_is_guess) return suspect_in(failure, roster);
  const Try* const first = first_try(vote, call, now);
  if (first == nullptr) return kNobody;
  const bool is_out_again = failure->culprit_was_out && failure->culprit == first->guess;
  return is_out_again ? absentee_in(*failure, roster) : first->suspect;
}

Terms Service::terms_for(const GroupVote& vote, const Call& call, Instant now) const {
  const Group& group = vote.group();
  const Roster& roster = *group.roster;
  const Duration to_ask_all = roster.members() * timing_.packet / settings_.shape.planes;
  const Duration rest = kLongestRest + roster.members() * kRestPerMember;
  const Error* const failure = transport_.outcomes().failure_of(group.id);
  Terms terms{.members = roster.members(),
              .self = static_cast<Member>(roster.member_at(self_)),
              .period = std::max(timing_.fabric_return() + to_ask_all,
                                 std::min(call.timeout / kRoundsPerTimeout, rest)),
              .suspect = suspect_for(vote, call, now),
              .new_hosts = new_hosts_among(call.newcomers, roster),
              .newcomers = call.newcomers};
  const Duration silence = std::min(call.timeout, call.unreachable_timeout);
  const Duration last_chance = std::min(silence / kTimeoutsPerLastChance, kLongestLastChance);
  terms.late_rounds = terms.rounds_in(call.timeout);
  terms.silent_rounds = terms.rounds_in(call.grace.value_or(silence));
  terms.suspect_rounds = terms.rounds_in(call.grace.value_or(last_chance));
  // Newcomers have had their time if the group has timed out. Otherwise they get most of it, since
  // this host must vote before the others find it late.
  const bool has_timed_out =
      failure != nullptr && failure->code == ErrorCode::kTimedOut && silence == call.timeout;
  terms.newcomer_rounds = terms.rounds_in(std::min(
      call.grace.value_or(call.timeout), has_timed_out ? last_chance : call.timeout * 3 / 4));
  return terms;
}

void Service::receive(const Packet& packet, Instant now) {
  const std::optional<Piece> piece = Piece::from(packet);
  if (!piece) return;
  const HostId from = packet.source.index();
  if (piece->message.is_check()) return receive_check(*piece, from, now);
  const auto found = groups_.find(piece->heading.group);
  const bool is_decided = found != groups_.end() && found->second.vote.successor() != nullptr;
  if (!is_decided && answer_for_parent(*piece, from, now)) return;
  if (!is_decided && answer_for_ancestor(*piece, from, now)) return;
  if (found == groups_.end()) {
    if (!answer_for_lost_rank(*piece, from, now)) answer_for_successor(*piece, from, now);
    return;
  }

  Entry& entry = found->second;
  const Group& group = entry.vote.group();
  const int member = group.roster->member_at(from);
  if (member == Roster::kNoMember && piece->message.kind != Message::Kind::kDecided) return;
  const std::optional<Message> message = entry.decoder.add(*piece);
  if (!message || !can_follow(message->proposal.successor, *group.roster)) return;
  if (member == Roster::kNoMember) {
    entry.vote.hear_from_newcomer(from, piece->heading.roll, *message, now);
  } else if (const std::optional<Message> answer = entry.vote.receive(
                 static_cast<Member>(member), piece->heading.roll, *message, now)) {
    const Heading own = entry.vote.heading();
    const bool shows_name = is_name(own.roll) && entry.vote.is_fellow(member, piece->heading.roll);
    send(shows_name ? own : piece->heading, *answer, from, group.user, /*checks_path=*/false, now);
  }
  if (message->kind == Message::Kind::kGone && entry.barrier) {
    send({group.id},
         {.kind = Message::Kind::kAskOutcome, .held = static_cast<uint64_t>(*entry.barrier)}, from,
         group.user,
         /*checks_path=*/false, now);
  }
  // Ranks that have missed the group's failure would never call. The first round is spared, since
  // it may overtake the news, which has the cause.
  if (message->has_quorum && message->newcomers == 0 && member != Roster::kNoMember &&
      entry.vote.is_fellow(member, piece->heading.roll)) {
    transport_.abort(group.id, {}, shrinking_on(from), now, group.user);
  }
  follow_up(entry, now);
}

bool Service::answer_for_parent(const Piece& piece, HostId from, Instant now) {
  const auto found = successor_of_.find(piece.heading.group);
  if (found == successor_of_.end() || !piece.message.is_question()) return false;
  const GroupVote& heir = groups_.at(found->second).vote;
  const std::optional<SavedVote>& parent = heir.parent();
  const uint64_t roll = piece.heading.roll;
  if (!parent ||
      (parent->heading.roll != roll && !is_name(parent->heading.roll) && !is_name(roll))) {
    return false;
  }
  const Message decided{.kind = Message::Kind::kDecided, .proposal = parent->vote.accepted};
  send(piece.heading,
       heir.disowns(from, roll) ? piece.message.refusal().value_or(decided) : decided, from,
       heir.group().user, /*checks_path=*/false, now);
  return true;
}

// The asker has not joined its group's successor, so it has had no part in any later vote.
bool Service::answer_for_ancestor(const Piece& piece, HostId from, Instant now) {
  const std::optional<Message> answer = piece.message.reply(Message::Kind::kOutdated);
  const uint64_t grandchild = piece.message.held + 2;
  const auto heir = generations_.lower_bound({grandchild, 0});
  if (!answer || heir == generations_.end() || heir->first - grandchild > kMostGenerations) {
    return false;
  }
  send(piece.heading, *answer, from, groups_.at(heir->second).vote.group().user,
       /*checks_path=*/false, now);
  return true;
}

// A rank that went under an earlier daemon, or while there was none, brings no group here.
bool Service::answer_for_lost_rank(const Piece& piece, HostId from, Instant now) {
  const std::optional<Message> answer = piece.message.reply(Message::Kind::kGone);
  if (!answer || !transport_.has_lost_a_rank(piece.heading.group)) return false;
  send(piece.heading, *answer, from, kOperator, /*checks_path=*/false, now);
  return true;
}

// The others may be shrinking a group that this host's ranks have yet to join.
void Service::answer_for_successor(const Piece& piece, HostId from, Instant now) {
  const auto found = parent_of_.find(piece.heading.group);
  if (found == parent_of_.end()) return;
  const Entry& entry = groups_.at(found->second);
  const GroupVote& parent = entry.vote;
  const bool may_join =
      parent.has_ranks() && !parent.is_excluded() && entry.missing_in_successor.empty();
  // This host has missed the decision, and it asks only members, but the asker may be a newcomer.
  if (may_join && parent.successor() == nullptr &&
      parent.group().roster->member_at(from) == Roster::kNoMember) {
    send_from(parent, SilenceWatch::question(), from, /*checks_path=*/false, now);
  }
  // Ranks that have left only the parent may be on their way back to a restarted daemon.
  if (!may_join && entry.missing_in_successor.empty()) return;
  const auto kind = may_join ? Message::Kind::kWait : Message::Kind::kGone;
  if (const std::optional<Message> answer = piece.message.reply(kind)) {
    send(piece.heading, *answer, from, parent.group().user, /*checks_path=*/false, now);
  }
}

bool Service::ask_next(Instant now) {
  bool has_asked = !searches_due_.empty();
  send_searches(now);
  for (auto each = asking_.begin(); each != asking_.end();) {
    has_asked |= ask_in_turn(each->first, each->second, now);
    each = each->second.empty() ? asking_.erase(each) : std::next(each);
  }
  return has_asked;
}

bool Service::ask_in_turn(UserId user, std::deque<GroupId>& groups, Instant now) {
  bool has_asked = false;
  while (!groups.empty()) {
    Entry& entry = groups_.at(groups.front());
    const Group& group = entry.vote.group();
    if (transport_.packets_waiting(user) >= kMostPacketsWaiting) {
      groups.pop_front();
      groups.push_back(group.id);
      break;
    }
    if (const std::optional<Outgoing> next = entry.vote.transmit()) {
      // A check takes every path, and half of the fabric may be silent.
      const bool checks_path = next->is_repeat && now >= entry.next_path_check_at;
      if (checks_path) entry.next_path_check_at = now + timing_.probe_return;
      send_from(entry.vote, next->message, group.roster->hosts()[next->to], checks_path, now);
      if (next->is_repeat) search_for_unjoined(entry.vote, next->to, now);
      has_asked = true;
    } else {
      entry.is_asking = false;
      groups.pop_front();
    }
  }
  return has_asked;
}

void Service::send_from(const GroupVote& vote, Message message, HostId to, bool checks_path,
                        Instant now) {
  if (message.is_question()) message.held = vote.generation().value_or(0);
  send(vote.heading(), message, to, vote.group().user, checks_path, now);
}

void Service::send(const Heading& heading, const Message& message, HostId to, UserId user,
                   bool checks_path, Instant now) {
  for (const Packet& packet : encoder_.packets_of(heading, message)) {
    const OperationId subject{heading.group, topic_of(message)};
    transport_.send_datagram(packet, {to, subject, user, /*is_repeat=*/checks_path}, now);
  }
}

// A departure passes down a chain of successors, which can be far too long to recurse along.
void Service::follow_up(Entry& entry, Instant now) {
  std::vector<Entry*> chain;
  for (Entry* next = &entry; next != nullptr; next = fail_useless_groups(*next, now)) {
    chain.push_back(next);
  }
  for (; !chain.empty(); chain.pop_back()) schedule(*chain.back());
}

// Returns the successor, if that has now lost a rank too.
Service::Entry* Service::fail_useless_groups(Entry& entry, Instant now) {
  const Group& group = entry.vote.group();
  if (entry.vote.is_excluded()) {
    const std::string reason = fmt::format("the group has gone on without {}", host_name(self_));
    transport_.abort(group.id, {}, {ErrorCode::kAborted, reason, self_}, now, group.user);
  }
  Entry* heir = nullptr;
  while (const std::optional<int> rank = entry.vote.take_deserter()) {
    if (Entry* failed = fail_successor(entry.vote, *rank, now)) heir = failed;
  }
  return heir;
}

void Service::schedule(Entry& entry) {
  const Group& group = entry.vote.group();
  if (!std::exchange(entry.is_asking, true)) asking_[group.user].push_back(group.id);
  const Instant at = std::min(entry.vote.deadline(), entry.repeat_searches_at);
  if (at != entry.timer_at) {
    timers_.erase({std::exchange(entry.timer_at, at), group.id});
    if (at != kNever) timers_.emplace(at, group.id);
  }
}

// No daemon would miss a rank that never joins, so the others would wait out their timeout.
Service::Entry* Service::fail_successor(const GroupVote& parent, int departed_rank, Instant now) {
  const Group& old = parent.group();
  Result<Roster> roster = Roster::make(hosts_in(*parent.successor(), *old.roster), settings_.shape);
  const std::optional<int> rank = rank_in(*parent.successor(), *old.roster, departed_rank);
  if (!roster || !rank) return nullptr;
  const std::string reason =
      fmt::format("rank {} on {} was lost before it joined the group; shrink the group again",
                  *rank, host_name(self_));
  transport_.abort(old.successor, roster->hosts(), {ErrorCode::kPeerLost, reason, self_}, now,
                   old.user);
  groups_.at(old.id).missing_in_successor.push_back(*rank);
  const auto heir = groups_.find(old.successor);
  return heir != groups_.end() ? &note_departure(heir->second.vote.group(), *rank) : nullptr;
}

void Service::expire(Instant now) {
  while (deadline() <= now) {
    Entry& entry = groups_.at(timers_.begin()->second);
    if (now >= entry.repeat_searches_at) repeat_searches(entry, now);
    entry.vote.expire(now);
    search_for_unjoined(entry.vote, entry.vote.group().roster->member_at(self_), now);
    follow_up(entry, now);
  }
}

}  // namespace weft::membership
