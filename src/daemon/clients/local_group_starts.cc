// How an operation whose ranks have all come gets its plan and its room, and reaches the transport.

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "core/collective/opening.h"
#include "core/collective/relief_choice.h"
#include "daemon/clients/local_group.h"

namespace weft::clients {
namespace {

// How often the first operation of a queue looks whether other queues have left it room.
constexpr Duration kRoomCheckPeriod = 5ms;

// A plan shows no progress until it is whole, so it is allowed this long beyond the timeout.
constexpr Duration kLongestPlan = 1s;

// How often it tells a peer that it waits.
constexpr Duration kCallPeriod = 1s;

}  // namespace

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
  if (const auto ahead = progress_ahead_in_clients(id.sequence, now)) {
    return RankService::WaitForRoom{*ahead, share_};
  }
  const auto first = operations_.lower_bound(start_of_queue(id).sequence);
  if (first == operations_.end() || first->first > id.sequence) return std::nullopt;
  LocalOperation& operation = *first->second.operation;
  if (!operation.is_blocked()) return std::nullopt;
  const Instant ahead = std::min(operation.progress_of_others(), now);
  if (ahead < now - operation.timeout() / 2) return std::nullopt;
  return RankService::WaitForRoom{ahead, share_};
}

bool LocalGroup::is_dormant(Sequence sequence) const {
  const auto entry = operations_.find(sequence);
  return entry != operations_.end() && entry->second.operation->is_dormant();
}

bool LocalGroup::stays_dormant(Operations::iterator entry, Instant now) {
  LocalOperation& operation = *entry->second.operation;
  if (!operation.is_dormant()) return false;
  if (operation.is_posted() && !daemon_.host.early_opens().is_awaited({id_, entry->first})) {
    return true;
  }
  operation.wake(now);
  return false;
}

Instant LocalGroup::wake(Sequence sequence, Instant now) {
  const Sequence first = start_of_queue({id_, sequence}).sequence;
  for (auto entry = operations_.lower_bound(first);
       entry != operations_.end() && entry->first <= sequence; ++entry) {
    entry->second.operation->wake(now);
  }
  return start_from(first, now);
}

Instant LocalGroup::review(Sequence sequence, Instant now) {
  const auto entry = operations_.find(sequence);
  if (stays_dormant(entry, now)) return kNever;
  return entry->second.operation->is_gathered() ? wake(sequence, now) : now;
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
  if (stays_dormant(entry, now)) return now + kGatheringCheckPeriod;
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
  Result<Request> request = operation.start({id_, sequence}, daemon_.settings, helpers_);
  if (!request) return request.error();
  request->user = share_;
  request->entry.job = job();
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

// This host, if no other takes part.
HostId LocalGroup::peer_in(const Collective& collective) const {
  if (collective.kind == CollectiveKind::kSend) {
    const HostId sender = roster_->host_of(collective.root);
    return sender != daemon_.self ? sender : roster_->host_of(collective.peer);
  }
  const int next = (roster_->member_at(daemon_.self) + 1) % roster_->members();
  return roster_->host_of(roster_->ranks_of(next).front());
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

// It begins and ends at different parts, so that a host near one of them does not fill the log.
void LocalGroup::log_if_changed(const Growth& ended) {
  const double part = ended.part_handed_over();
  if (share_ != kOperator || (is_handing_over_ ? part > 0 : part < 0.1)) return;
  is_handing_over_ = !is_handing_over_;
  spdlog::info("event=handed_over percent={:.0f}", 100 * part);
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

}  // namespace weft::clients
