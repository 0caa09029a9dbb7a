#include "daemon/clients/local_group.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "core/collective/opening.h"
#include "core/collective/relief_choice.h"

namespace weft::clients {
namespace {

// How often the first operation of a queue looks whether other queues have left it room.
constexpr Duration kRoomCheckPeriod = 5ms;

// A plan shows no progress until it is whole, so it is allowed this long beyond the timeout.
constexpr Duration kLongestPlan = 1s;

// How often it tells a peer that it waits.
constexpr Duration kCallPeriod = 1s;

}  // namespace

void LocalGroup::depart(int rank, Departure how, Instant now) {
  present_.erase(rank);
  dependencies_.forget(rank);
  if (how == Departure::kLost) return fail(rank_lost(rank, daemon_.self), now);
  for (const auto& [sequence, entry] : operations_) {
    Status status = check_nobody_left(*entry.operation);
    if (entry.operation->has_part_of(rank)) {
      status = Error{ErrorCode::kAborted,
                     fmt::format("rank {} on {} left its group in the middle of \"{}\"", rank,
                                 daemon_.name(), entry.operation->description())};
    }
    if (!status) return fail(status.error(), now);
  }
  // They would hear when they next ask, but then each of them would tell all the others.
  if (const Status status = check_nobody_waits_elsewhere(); !status) fail(status.error(), now);
}

Instant LocalGroup::add(const Submit& submit, Finish finish, Part part, Instant now) {
  const Sequence sequence = sequence_of(submit.collective, submit.number);
  if (const auto incarnation = daemon_.host.outcomes().succeeded_for({id_, sequence})) {
    // It succeeded just before the daemon restarted, and this rank had not heard.
    if (part.reply.slot().incarnation == *incarnation) {
      part.reply.conclude({});
      resumed_ended_at_[queue_of(sequence)] = now;
      return kNever;
    }
    fail(rejoined_with_old_id(daemon_.self), now);
  }
  hear_of_failure(now);
  if (failure_) {
    part.reply.conclude(*failure_);
    return kNever;
  }

  // Its rank has left meanwhile, and its next messages say so.
  if (part.receives && part.reply.slot().is_taken_back()) return kNever;

  const Duration timeout = std::chrono::milliseconds(submit.timeout_ms);
  if (!first_timeout_) first_timeout_ = timeout;
  has_mixed_timeouts_ |= timeout != *first_timeout_ || part.reply.slot().timeout_behind_ms != 0;

  Entry& entry = operations_[sequence];
  if (entry.operation == nullptr) {
    entry.operation = std::make_unique<LocalOperation>(submit.collective, *roster_, daemon_.self,
                                                       timeout, static_cast<Weight>(submit.weight));
    entry.finish = finish;
  }
  Status status = entry.operation->add(std::move(part));
  if (status) {
    entry.operation->limit_timeout(timeout);
    entry.operation->note_arrival({id_, sequence}, progress_before(sequence), now);
    status = entry.operation->check_restarts(now);
  }
  if (status && !entry.operation->is_gathered()) status = check_nobody_left(*entry.operation);
  if (!status) {
    fail(status.error(), now);
    return kNever;
  }
  const Instant look_at = now + std::min(entry.operation->timeout(), kGatheringCheckPeriod);
  const Instant again = entry.operation->is_gathered() ? start_from(sequence, now) : look_at;
  watch_waiting_calls(sequence, now);
  return again;
}

// Calls that are not running are timed out by the operations that run before them.
void LocalGroup::watch_waiting_calls(Sequence sequence, Instant now) {
  if (has_mixed_timeouts_) {
    const QueueDeadline calls = deadline_of_queue(sequence, now);
    QueueDeadline lenient;
    if (calls.at() != kNever) {
      lenient.add(calls.last_progress(), timeout_in_transport(calls.timeout()));
    }
    daemon_.host.watch_for_calls({id_, sequence}, lenient, now);
  }
}

// Of those calls in the queue of `sequence` that the transport has not been given.
QueueDeadline LocalGroup::deadline_of_queue(Sequence sequence, Instant now) {
  QueueDeadline deadline;
  for (auto entry = operations_.lower_bound(start_of_queue({id_, sequence}).sequence);
       entry != operations_.end() && queue_of(entry->first) == queue_of(sequence); ++entry) {
    LocalOperation& operation = *entry->second.operation;
    if (!operation.is_running() && operation.puts_off_timeout(now)) operation.note_progress({now});
    deadline.add(operation.last_progress(),
                 operation.is_running() ? Duration::max() : operation.timeout());
    if (const auto& behind = operation.find_call_behind(now)) {
      deadline.add({behind->first_seen_at}, behind->timeout);
    }
  }
  return deadline;
}

// For the first of a queue, if it has its ranks and lacks a plan or room. It waits its turn for as
// long as the work ahead of it advances. Returns its deadline.
Result<Instant> LocalGroup::watch_wait_to_start(Operations::iterator first, Instant now) {
  LocalOperation& operation = *first->second.operation;
  const bool is_being_planned = operation.plan() != nullptr;
  const Instant ahead = is_being_planned ? planner_.advanced_at() : operation.progress_of_others();
  if (ahead > operation.last_progress().at) operation.note_progress({std::min(ahead, now)});
  const Instant deadline =
      deadline_of_queue(first->first, now).at() + (is_being_planned ? kLongestPlan : 0s);
  if (now < deadline) return deadline;
  return Error{
      ErrorCode::kTimedOut,
      fmt::format("\"{}\" could not start on {} for {:.3g} s: {}", operation.description(),
                  daemon_.name(), to_seconds(now - operation.last_progress().at),
                  is_being_planned ? "its daemon makes no plans; check that it has processor time"
                                   : "this user's share there is full of operations that do not "
                                     "advance; keep fewer waiting"),
      daemon_.self};
}

// Once that work has stopped this host is silent again, so that its peers' timeouts name it.
std::optional<RankService::WaitForRoom> LocalGroup::wait_for_room(const OperationId& id,
                                                                  Instant now) {
  const auto first = operations_.lower_bound(start_of_queue(id).sequence);
  if (first == operations_.end() || first->first > id.sequence) return std::nullopt;
  LocalOperation& operation = *first->second.operation;
  if (!operation.is_blocked()) return std::nullopt;
  const Instant ahead = std::min(operation.progress_of_others(), now);
  if (ahead < now - operation.timeout() / 2) return std::nullopt;
  return RankService::WaitForRoom{ahead, share_};
}

// Starts as many as it can of the queue's operations from `sequence` on. Returns when to try again.
Instant LocalGroup::start_from(Sequence sequence, Instant now) {
  for (auto entry = operations_.lower_bound(sequence);
       entry != operations_.end() && queue_of(entry->first) == queue_of(sequence); ++entry) {
    const LocalOperation& operation = *entry->second.operation;
    if (operation.is_running()) continue;
    if (!operation.is_gathered()) break;
    const Result<Instant> again = try_to_start(entry, now);
    if (!again) {
      fail(again.error(), now);
      break;
    }
    if (!operation.is_running()) return *again;
  }
  return kNever;
}

// Schedules of large groups are large. So a queue's operations are planned and started in order,
// each when there is room for it. The earliest that is unfinished anywhere is then first on every
// host, and the transport counts its progress for all that wait behind it.
Result<Instant> LocalGroup::try_to_start(Operations::iterator entry, Instant now) {
  const Sequence sequence = entry->first;
  LocalOperation& operation = *entry->second.operation;
  const bool is_first =
      entry == operations_.begin() || queue_of(std::prev(entry)->first) != queue_of(sequence);
  if (!is_first && !std::prev(entry)->second.operation->is_running()) {
    return now + kGatheringCheckPeriod;
  }
  // Any other is tried again whenever one before it ends.
  const Instant look_for_room_at = now + (is_first ? kRoomCheckPeriod : kGatheringCheckPeriod);
  if (operation.plan() == nullptr) {
    const Result<bool> may_plan = take_room(entry, is_first, now);
    if (!may_plan) return may_plan.error();
    if (!*may_plan) return look_for_room_at;
    const Result<Relief> relief = settle_relief(operation);
    if (!relief) return relief.error();
    log_if_changed(operation.collective(), *relief);
    operation.set_plan(planner_.start(operation.collective(), roster_, daemon_.self,
                                      daemon_.settings, *relief, entry->second.finish));
  }
  if (!operation.plan()->is_ready) return now + kPlanCheckPeriod;
  const Result<bool> fits = take_room(entry, is_first, now);
  if (!fits) return fits.error();
  if (!*fits) return look_for_room_at;
  if (awaits_opening(sequence)) return now + kGatheringCheckPeriod;
  // Until its first start it has waited for this host alone, and its peers get the whole timeout.
  operation.note_progress(operation.has_run() ? progress_before(sequence) : LastProgress{now});
  Result<Request> request = operation.start({id_, sequence}, daemon_.settings);
  if (!request) return request.error();
  request->user = share_;
  request->on_absence = [this, sequence](HostId host, Instant at) {
    search_on(host, sequence, at);
  };
  daemon_.host.submit(std::move(*request), now);
  answer_offer(sequence, now);
  return kNever;
}

Result<bool> LocalGroup::take_room(Operations::iterator entry, bool is_first, Instant now) {
  using Claim = LocalOperation::Claim;
  const OperationId id{id_, entry->first};
  LocalOperation& operation = *entry->second.operation;
  if (!is_first) return operation.take_room(Claim::kBehind);
  const HostId peer = peer_in(operation.collective());
  // Within one host, all its ranks have come. It waits for nobody, and is soon over.
  if (peer == daemon_.self) return operation.take_room(Claim::kAwaited);
  // The host remembers only so many calls, and planning takes a while.
  entry->second.is_awaited = entry->second.is_awaited || daemon_.host.early_opens().is_awaited(id);
  Result<bool> fits =
      operation.take_room(entry->second.is_awaited ? Claim::kAwaited : Claim::kFirst);
  if (!fits || *fits || entry->second.is_awaited || now < entry->second.call_at) return fits;
  // It may be waiting for room on every host. Then the first to hear from another starts it.
  entry->second.call_at = now + kCallPeriod;
  daemon_.host.ask_whether_departed(id, peer, now, share_);
  return false;
}

// For the ranks of that host which the operation needs, and may lack.
void LocalGroup::search_on(HostId host, Sequence sequence, Instant now) {
  const auto entry = operations_.find(sequence);
  const int member = roster_->member_at(host);
  if (entry == operations_.end() || member == Roster::kNoMember) return;
  const LocalOperation& operation = *entry->second.operation;
  for (const int rank : roster_->ranks_of(member)) {
    const bool is_needed = sequence < kFirstSendSequence || rank == sending_rank(sequence) ||
                           rank == receiving_rank(sequence);
    if (!is_needed || has(rank)) continue;
    daemon_.host.membership().search_for(id_, rank, operation.unreachable_timeout(), now);
  }
}

// This host, if no other takes part.
HostId LocalGroup::peer_in(const Collective& collective) const {
  if (collective.kind == CollectiveKind::kSend) {
    const HostId sender = roster_->host_of(collective.root);
    return sender != daemon_.self ? sender : roster_->host_of(collective.peer);
  }
  const int next = (roster_->member_at(daemon_.self) + 1) % roster_->members();
  return roster_->host_of(roster_->ranks_of(next).front());
}

LastProgress LocalGroup::progress_before(Sequence sequence) const {
  auto earlier = operations_.lower_bound(sequence);
  if (earlier == operations_.begin() || queue_of((--earlier)->first) != queue_of(sequence)) {
    const auto ended = resumed_ended_at_.find(queue_of(sequence));
    return ended != resumed_ended_at_.end() ? LastProgress{ended->second} : LastProgress{};
  }
  return earlier->second.operation->last_progress();
}

// Every rank submits the roll call first, also to a restarted daemon, unless it has succeeded.
bool LocalGroup::awaits_opening(Sequence sequence) const {
  const auto first = operations_.find(kOpeningSequence);
  return first != operations_.end() &&
         waits_for_opening(sequence, first->second.operation->collective());
}

// A tenant could write any relief into its memory, and so fill the log.
void LocalGroup::log_if_changed(const Collective& collective, const Relief& relief) {
  if (relief == logged_relief_ || share_ != kOperator ||
      !may_relieve(collective, *roster_, daemon_.settings)) {
    return;
  }
  logged_relief_ = relief;
  spdlog::info("event=relief hosts=[{}] epochs={}",
               fmt::join(hosts_relieved_by(relief, *roster_), ","), relief.epochs.size());
}

Result<Relief> LocalGroup::settle_relief(LocalOperation& operation) const {
  const Collective& call = operation.collective();
  if (!may_relieve(call, *roster_, daemon_.settings)) return operation.settle_relief({}, {});
  const auto view = [this, call] {
    return ReliefChoice{call,
                        *roster_,
                        daemon_.settings,
                        daemon_.self,
                        daemon_.host.link_states(),
                        daemon_.host.plane_views(),
                        daemon_.host.links_dead_before_restart()};
  };
  return operation.settle_relief([&] { return view().at_start(); },
                                 [view](const Relief& in_force, uint64_t bytes_reduced) {
                                   return view().revised(in_force, bytes_reduced);
                                 });
}

Status LocalGroup::check_nobody_left(const LocalOperation& operation) const {
  if (!has_lost_ranks()) return {};
  for (const int rank : operation.missing_ranks()) {
    if (has_gone(rank)) return left_without_starting(rank, daemon_.self, operation.description());
  }
  return {};
}

Status LocalGroup::check_nobody_waits_elsewhere() const {
  for (const Sequence sequence : daemon_.host.early_opens().awaited_operations(id_)) {
    const std::optional<int> rank = memberships_.find_gone({id_, sequence});
    if (!rank || operations_.contains(sequence) ||
        daemon_.host.outcomes().succeeded_for({id_, sequence})) {
      continue;
    }
    return Error{ErrorCode::kPeerLost,
                 fmt::format("rank {} on {} left its group, or ended, without starting {}", *rank,
                             daemon_.name(),
                             sequence < kFirstSendSequence
                                 ? "a collective that the others are in"
                                 : fmt::format("a receive from rank {}", sending_rank(sequence))),
                 daemon_.self};
  }
  return {};
}

// The hosts' answers also bring any news of a failure that this one has missed.
Status LocalGroup::check_a_sender_remains(int receiver, Duration unreachable_timeout,
                                          SlotTable& asker, Instant now) {
  for (const int other : senders_.advance(now)) ask_after(other, receiver, now);
  const auto remains = [&](int rank) { return rank != receiver && !has_gone(rank); };
  if (roster_->ranks() == 1 ||
      std::ranges::any_of(roster_->ranks_of(roster_->member_at(daemon_.self)), remains)) {
    return {};
  }
  if (const std::optional<int> other = senders_.first_remaining()) {
    const Duration silence = senders_.silence();
    if (silence < std::min(kUntilUnreachable, unreachable_timeout)) return {};
    const HostId host = roster_->host_of(*other);
    const std::string line = fmt::format(
        "a receive from any rank waits for a host that is unreachable: {}, which has rank {}, has "
        "not "
        "answered {} for {:.3g} s, and no other rank can send",
        host_name(host), *other, daemon_.name(), to_seconds(silence));
    if (silence >= unreachable_timeout) return Error{ErrorCode::kTimedOut, line, host};
    if (senders_.is_news_to(receiver)) asker.post_notice(line);
    return {};
  }
  const int named = receiver == 0 ? 1 : 0;
  return Error{ErrorCode::kPeerLost,
               fmt::format("nobody is left to send to rank {}: rank {} on {} has left its group, "
                           "or ended{}",
                           receiver, named, host_name(roster_->host_of(named)),
                           roster_->ranks() > 2 ? ", and so have all the others" : "")};
}

// By naming a send that it can never have started.
void LocalGroup::ask_after(int rank, int asker, Instant now) {
  daemon_.host.ask_whether_departed({id_, send_sequence(rank, asker, 0, kMessagesInLap)},
                                    roster_->host_of(rank), now, share_);
}

Result<bool> LocalGroup::offer_send(Sequence sequence, bool announces, Instant now) {
  hear_of_failure(now);
  if (failure_) return *failure_;
  const OperationId id{id_, sequence};
  const HostId receiver = roster_->host_of(receiving_rank(sequence));
  if (receiver == daemon_.self) {
    if (announces) daemon_.host.early_opens().note_query(id);
    return operations_.contains(sequence);
  }
  if (daemon_.host.early_opens().is_awaited(id)) return true;
  if (announces) daemon_.host.ask_whether_departed(id, receiver, now, share_);
  return false;
}

// The transport would first ask after the send when the receive had waited for a while.
void LocalGroup::answer_offer(Sequence sequence, Instant now) {
  if (sequence < kFirstSendSequence || !daemon_.host.early_opens().was_queried({id_, sequence})) {
    return;
  }
  const HostId sender = roster_->host_of(sending_rank(sequence));
  if (sender == daemon_.self) return;
  daemon_.host.ask_whether_departed({id_, sequence}, sender, now, share_);
}

Result<bool> LocalGroup::has_left(int rank, int asker, Instant now) {
  // A client that asks in a loop must not fill the control class with questions.
  constexpr int kMostQuestionsInPeriod = 32;
  hear_of_failure(now);
  if (failure_) return *failure_;
  if (roster_->host_of(rank) == daemon_.self) return has_gone(rank);
  if (senders_.has_departed(rank)) return true;
  if (now >= questions_renewed_at_) {
    questions_renewed_at_ = now + kGatheringCheckPeriod;
    questions_left_ = kMostQuestionsInPeriod;
  }
  // The oldest go first, or a caller who goes through many ranks would never get to the last.
  unsent_questions_[rank] = asker;
  for (; questions_left_ > 0 && unsent_questions_.size() > 0; --questions_left_) {
    const int next = unsent_questions_.oldest();
    ask_after(next, *unsent_questions_.take(next), now);
  }
  return false;
}

Instant LocalGroup::complete(const Completion& completion, Instant now) {
  const Sequence sequence = completion.id.sequence;
  const auto entry = operations_.find(sequence);
  if (entry == operations_.end()) return kNever;
  if (completion.superseded_by) {
    entry->second.operation->give_up_plan(*completion.superseded_by);
    if (failure_) conclude(entry, *failure_, now);
  } else if (completion.status) {
    conclude(entry, {}, now);
  } else {
    record_failure(name_ranks(completion.status.error()), now);
    conclude(entry, *failure_, now);
  }
  const Instant again = start_from(sequence, now);
  watch_waiting_calls(sequence, now);
  return again;
}

void LocalGroup::restore(const PastSuccesses& past, Instant now) {
  auto entry = operations_.lower_bound(past.first_sequence);
  while (entry != operations_.end() && entry->first <= past.last_sequence) {
    const LocalOperation& operation = *entry->second.operation;
    if (!operation.has_only_parts_of(past.incarnation)) {
      return fail(rejoined_with_old_id(daemon_.self), now);
    }
    entry = operation.is_running() ? std::next(entry) : conclude(entry, {}, now);
  }
  // If that leaves a plan to wait for, the next regular check finds it.
  start_from(past.first_sequence, now);
  watch_waiting_calls(past.first_sequence, now);
}

std::vector<Sequence> LocalGroup::sends_waiting_for(int receiver) const {
  const auto is_sent_to_it = [&](Sequence sequence) {
    const std::optional<int> sender = sender_in(sequence, receiver, tag_of(sequence));
    return sender && *sender < roster_->ranks();
  };
  std::vector<Sequence> sends = daemon_.host.early_opens().awaited_operations(id_);
  std::ranges::copy(daemon_.host.early_opens().queried_operations(id_), std::back_inserter(sends));
  // An open stays there while its receive is being planned, and after a restart one can arrive
  // before the rank has said that its receive had succeeded.
  std::erase_if(sends, [&](Sequence sequence) {
    return !is_sent_to_it(sequence) || operations_.contains(sequence) ||
           daemon_.host.outcomes().succeeded_for({id_, sequence});
  });
  for (const auto& [sequence, entry] : operations_) {
    if (is_sent_to_it(sequence) && entry.operation->awaits_receive()) sends.push_back(sequence);
  }
  return sends;
}

Result<int> LocalGroup::next_sender_to(int rank, const FindSender& question,
                                       Duration unreachable_timeout, SlotTable& asker,
                                       Instant now) {
  hear_of_failure(now);
  if (failure_) return *failure_;
  std::set<int> senders;
  for (const Sequence send : sends_waiting_for(rank)) {
    if (tag_of(send) == question.tag) senders.insert(sending_rank(send));
  }
  if (senders.empty()) {
    const Status remains = check_a_sender_remains(rank, unreachable_timeout, asker, now);
    if (!remains) return remains.error();
    return -1;
  }
  const auto next = senders.upper_bound(question.last_named);
  return next != senders.end() ? *next : *senders.begin();
}

Result<int> LocalGroup::next_tag_sent_to(int rank, int64_t least, Instant now) {
  hear_of_failure(now);
  if (failure_) return *failure_;
  std::optional<int32_t> lowest;
  for (const Sequence send : sends_waiting_for(rank)) {
    const auto tag = static_cast<int32_t>(tag_of(send));
    if (tag >= least) lowest = std::min(tag, lowest.value_or(tag));
  }
  return lowest.value_or(FindTag::kNone);
}

LocalGroup::Operations::iterator LocalGroup::conclude(Operations::iterator entry,
                                                      const Status& status, Instant now) {
  entry->second.operation->conclude(status);
  entry->second.operation->tell_those_without_room(now);
  const Sequence queue = queue_of(entry->first);
  if (entry->second.operation->is_resumed()) resumed_ended_at_[queue] = now;
  const auto next = operations_.erase(entry);
  if (next != operations_.end() && queue_of(next->first) == queue) {
    next->second.operation->note_progress({now});
  }
  return next;
}

void LocalGroup::fail(const Error& error, Instant now) {
  hear_of_failure(now);
  if (failure_) return;
  daemon_.host.abort(id_, roster_->hosts(), error, now, share_);
  record_failure(error, now);
}

void LocalGroup::withdraw_receives(int rank, const Error& error, Instant now) {
  for (auto entry = operations_.lower_bound(kFirstSendSequence); entry != operations_.end();) {
    const LocalOperation& operation = *entry->second.operation;
    const OperationId id{id_, entry->first};
    if (receiving_rank(id.sequence) != rank || !operation.has_part_of(rank) ||
        daemon_.host.outcomes().succeeded_for(id)) {
      ++entry;
    } else if (!operation.has_part_of(sending_rank(id.sequence)) &&
               (!operation.is_running() || daemon_.host.withdraw(id, error, now))) {
      entry = conclude(entry, error, now);
    } else {
      return fail(error, now);
    }
  }
}

// The transport reports a failure only to the operations that it has been given.
void LocalGroup::hear_of_failure(Instant now) {
  if (failure_) return;
  if (const Error* failure = daemon_.host.outcomes().failure_of(id_)) {
    record_failure(name_ranks(*failure), now);
  }
}

std::optional<int> LocalGroup::late_rank_in(Sequence sequence) const {
  const auto entry = operations_.find(sequence);
  if (entry == operations_.end() || entry->second.operation->is_gathered()) return std::nullopt;
  return entry->second.operation->missing_ranks().front();
}

void LocalGroup::note_late_rank(Sequence sequence, int rank, Instant now) {
  const auto entry = operations_.find(sequence);
  if (entry == operations_.end() || rank >= roster_->ranks()) return;
  entry->second.late_ranks[roster_->host_of(rank)] = {rank, now};
}

// The transport knows only hosts. Adds which ranks live on the one that a timeout blames, and which
// of them holds up the first unfinished collective.
Error LocalGroup::name_ranks(Error error) const {
  constexpr size_t kMostNamed = 16;
  if (error.code != ErrorCode::kTimedOut || !error.culprit) return error;
  const HostId host = *error.culprit;
  if (roster_->member_at(host) == Roster::kNoMember) return error;
  const std::span<const int> ranks = roster_->ranks_of(roster_->member_at(host));
  error.message += fmt::format(" ({} has rank {}{})", host_name(host),
                               fmt::join(ranks.first(std::min(ranks.size(), kMostNamed)), ", "),
                               ranks.size() > kMostNamed ? " and more" : "");
  if (operations_.empty() || operations_.begin()->first >= kFirstSendSequence) return error;
  const auto& [sequence, first] = *operations_.begin();
  int late = host == daemon_.self ? late_rank_in(sequence).value_or(-1) : -1;
  if (const auto told = first.late_ranks.find(host);
      told != first.late_ranks.end() && told->second.second > first.operation->last_progress().at) {
    late = told->second.first;
  }
  if (late >= 0) error.message += fmt::format("; rank {} on {} is late", late, host_name(host));
  return error;
}

void LocalGroup::record_failure(const Error& error, Instant now) {
  if (failure_) return;
  failure_ = error;
  // The application has called no roll call, and must recognise its own call in the message.
  if (const auto first = operations_.find(kOpeningSequence + 1);
      error.code == ErrorCode::kTimedOut && first != operations_.end() &&
      awaits_opening(first->first)) {
    failure_->message = fmt::format("\"{}\" could not begin, since the group's ranks never met: {}",
                                    first->second.operation->description(), error.message);
  }
  for (auto entry = operations_.begin(); entry != operations_.end();) {
    const bool is_running = entry->second.operation->is_running();
    entry = is_running ? std::next(entry) : conclude(entry, *failure_, now);
  }
}

Instant LocalGroup::review_timeouts(Instant now) {
  has_mixed_timeouts_ = true;
  return expire(now);
}

Instant LocalGroup::expire(Instant now) {
  hear_of_failure(now);
  Instant next = kNever;
  std::optional<Sequence> previous_queue;
  for (auto each = operations_.begin(); each != operations_.end(); ++each) {
    const auto& [sequence, entry] = *each;
    // A rank that is busy with an earlier operation is not late for this one.
    const bool is_first = std::exchange(previous_queue, queue_of(sequence)) != queue_of(sequence);
    LocalOperation& operation = *entry.operation;
    if (is_first) watch_waiting_calls(sequence, now);
    if (operation.is_running()) continue;
    if (operation.is_gathered()) {
      const Result<Instant> again = try_to_start(each, now);
      // The roll call that it may wait for is in the transport, which times it out.
      const bool waits = again && is_first && !operation.is_running() && !awaits_opening(sequence);
      const Result<Instant> deadline = waits ? watch_wait_to_start(each, now) : again;
      if (!deadline) {
        fail(deadline.error(), now);
        return kNever;
      }
      next = std::min({next, *again, *deadline});
      if (operation.is_running()) watch_waiting_calls(sequence, now);
      continue;
    }
    if (is_first) next = std::min(next, follow_dependency(sequence, operation, now));
    const Instant deadline =
        is_first ? deadline_of_queue(sequence, now).at() : now + operation.timeout();
    if (is_first && deadline <= now) {
      const Error late{
          ErrorCode::kTimedOut,
          fmt::format("rank {} on {} did not start \"{}\" within {:.3g} s of the others there: it "
                      "is stuck, dead, or was never started",
                      fmt::join(operation.missing_ranks(), ", "), daemon_.name(),
                      operation.description(),
                      to_seconds(deadline - operation.last_progress().counted_from()))};
      fail(daemon_.host.with_first_cause(id_, late), now);
      return kNever;
    }
    if (is_first && now >= operation.last_progress().at + kGatheringCheckPeriod) {
      search_on(daemon_.self, sequence, now);
    }
    next = std::min({next, deadline, now + kGatheringCheckPeriod});
  }
  return next;
}

void LocalGroup::list_gatherings(std::vector<Gathering>& gatherings, Instant now) const {
  for (const auto& [sequence, entry] : operations_) {
    if (entry.operation->is_running() || awaits_opening(sequence)) continue;
    gatherings.push_back({{id_, sequence},
                          entry.operation->description(),
                          now - entry.operation->last_progress().at,
                          entry.operation->missing_ranks()});
  }
}

}  // namespace weft::clients
