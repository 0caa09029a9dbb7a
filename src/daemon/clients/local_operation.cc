#include "daemon/clients/local_operation.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/base/random.h"
#include "core/base/rounding.h"
#include "core/base/text.h"

namespace weft::clients {
namespace {

constexpr size_t kCacheLine = 64;
constexpr int64_t kMostSchedulesOfATenant = 16'384;

int64_t ranges_in(const Schedule& schedule) {
  int64_t ranges = 0;
  for (const Stream& stream : schedule.incoming) {
    ranges += std::ssize(stream.ranges);
    static_assert(2 * sizeof(Term) <= sizeof(Range));
    for (const Terms& terms : stream.terms) ranges += std::ssize(terms) / 2;
  }
  for (const Stream& stream : schedule.outgoing) ranges += std::ssize(stream.ranges);
  return ranges;
}

}  // namespace

Error rank_lost(int rank, HostId host) {
  return {ErrorCode::kPeerLost,
          fmt::format("rank {} on {} died, or gave up on its daemon, without leaving its group: "
                      "form a new one",
                      rank, host_name(host)),
          host};
}

LocalOperation::LocalOperation(const Collective& collective, const Roster& roster, HostId self,
                               Duration timeout, Weight weight)
    : collective_(collective), roster_(roster), self_(self), timeout_(timeout), weight_(weight) {
  if (collective.kind == CollectiveKind::kSend) {
    if (roster.host_of(collective.root) == self) missing_.push_back({collective.root, false});
    if (roster.host_of(collective.peer) == self) missing_.push_back({collective.peer, true});
  } else {
    for (const int rank : roster.ranks_of(roster.member_at(self))) missing_.push_back({rank});
  }
}

LocalOperation::~LocalOperation() {
  set_blocked(false);
  refund();
}

Status LocalOperation::add(Part part) {
  const Role role{part.rank, part.receives};
  if (is_running()) {
    // Other lanes' threads are reading the parts, so this one cannot join them.
    const Error error = no_part_for(role.rank);
    part.reply.conclude(error);
    return error;
  }
  const std::string description = std::exchange(part.description, {});
  if (parts_.empty()) description_ = description;
  collective_.pair_counts.merge(part.pair_counts);
  parts_.push_back(std::move(part));
  if (description != description_) {
    return Error{ErrorCode::kMismatch,
                 fmt::format("on {}, rank {} asked for \"{}\" but rank {} for \"{}\": all ranks "
                             "must start the same operations in the same order",
                             NodeId::host(self_).name(), parts_.front().rank, description_,
                             role.rank, description)};
  }
  if (std::erase(missing_, role) == 0) return no_part_for(role.rank);
  return {};
}

void LocalOperation::note_arrival(const OperationId& id, const LastProgress& of_earlier,
                                  Instant now) {
  owner_ = mix(id.group, folded(id.sequence)) | 1;
  wake(now);
  is_dormant_ = parts_.size() == 1 && is_posted() && !has_run();
  std::optional<LastProgress> kept = parts_.back().reply.slot().last_progress(owner_, now);
  is_resumed_ |= kept.has_value();
  parts_.back().entered = now;
  entry_ = {.first_at = std::min(entry_.first_at, now),
            .last_at = now,
            .last_rank = parts_.back().rank,
            .is_resumed = is_resumed_};
  const std::optional<Suspect> suspect = parts_.back().reply.slot().suspect();
  if (kept && suspect && std::ranges::count(roster_.hosts(), suspect->host) > 0) suspect_ = suspect;
  if (kept && (is_dormant_ || puts_off_timeout(now))) {
    kept->restarted_at = now;
  } else if (kept) {
    has_restarted_again_ |= !kept->note_restart(now);
  }
  last_progress_.follow(of_earlier);
  note_progress(kept.value_or(LastProgress{now}));
}

bool LocalOperation::is_posted() const {
  const Part* const part = receive();
  return part != nullptr && part->reply.slot().is_posted();
}

void LocalOperation::wake(Instant now) {
  if (!std::exchange(is_dormant_, false)) return;
  parts_.front().entered = entry_.first_at = entry_.last_at = now;
  note_progress({now});
}

void LocalOperation::note_progress(const LastProgress& progress) {
  last_progress_.follow(progress);
  for (const Part& part : parts_) {
    part.reply.slot().set_last_progress(owner_, last_progress_);
  }
}

void LocalOperation::note_progress_before_receive(Instant at) {
  copy_advanced_at_ = std::max(copy_advanced_at_, at);
  note_progress({at});
}

void LocalOperation::keep_suspect(const std::optional<Suspect>& suspect) {
  suspect_ = suspect;
  for (const Part& part : parts_) part.reply.slot().set_suspect(suspect);
  if (!suspect || !suspect->is_unreachable() || suspect->lasted < kUntilUnreachable) {
    return logged_.reset();
  }
  if (std::exchange(logged_, suspect->host) == suspect->host) return;
  const std::string line = fmt::format("\"{}\" waits for a host that is unreachable: {}",
                                       description_, describe(*suspect));
  for (const Part& part : parts_) part.reply.account().memory->table().post_notice(line);
}

// Not while it has room that another waits for, since only its timeout ends that wait.
bool LocalOperation::may_be_held() const {
  if (charged_ != nullptr && charged_->blocked > 0) return false;
  return collective_.kind == CollectiveKind::kSend && timeout_ >= kShortestTimeoutToHold;
}

// The end of a hold counts as the rank's call, so that the next daemon counts from there too.
bool LocalOperation::puts_off_timeout(Instant now) {
  if (const Part* part = receive(); part != nullptr && part->reply.slot().take_advance_of_copy()) {
    copy_advanced_at_ = now;
  }
  if (!may_be_held()) return false;
  bool is_held = true;
  for (const Part& part : parts_) {
    Slot& slot = part.reply.slot();
    if (slot.is_timeout_held()) continue;
    is_held = false;
    if (slot.take_end_of_hold()) {
      note_progress({now});
      return true;
    }
  }
  return is_held;
}

Duration LocalOperation::unreachable_timeout() const {
  Duration shortest = Duration::max();
  for (const Part& part : parts_) {
    shortest = std::min(shortest, part.reply.slot().unreachable_timeout());
  }
  return shortest;
}

std::optional<LocalOperation::CallBehind> LocalOperation::find_call_behind(Instant now) {
  std::optional<CallBehind> shortest;
  for (const Part& part : parts_) {
    Slot& slot = part.reply.slot();
    const Duration timeout = slot.timeout_behind_ms.load() * 1ms;
    if (timeout == 0s || timeout >= timeout_) continue;
    const CallBehind call{timeout, slot.note_timeout_behind(now)};
    if (!shortest || call < *shortest) shortest = call;
  }
  return shortest;
}

bool LocalOperation::has_run() const {
  return std::ranges::any_of(parts_, [](const Part& part) { return part.reply.slot().has_run(); });
}

Status LocalOperation::check_restarts(Instant now) const {
  if (!has_restarted_again_ || now < last_progress_.counted_from() + timeout_) return {};
  const std::string stalled =
      fmt::format("{} made no progress on {} for {:.3g} s: {}", description_, host_name(self_),
                  to_seconds(now - last_progress_.at), keeps_restarting(self_));
  if (!suspect_ || suspect_->symptom != Symptom::kLost) {
    return Error{ErrorCode::kTimedOut, stalled, self_};
  }
  return Error{ErrorCode::kPeerLost, stalled + "; but first, " + describe(*suspect_),
               suspect_->host};
}

Error LocalOperation::no_part_for(int rank) const {
  return {ErrorCode::kInvalid,
          fmt::format("rank {} has no part to add to \"{}\"", rank, description_)};
}

std::vector<int> LocalOperation::missing_ranks() const {
  std::vector<int> ranks;
  for (const Role& role : missing_) ranks.push_back(role.rank);
  return ranks;
}

bool LocalOperation::awaits_receive() const {
  return std::ranges::any_of(missing_, &Role::receives);
}

bool LocalOperation::has_send() const {
  return !std::ranges::all_of(parts_, &Part::receives);
}

bool LocalOperation::has_part_of(int rank) const {
  return std::any_of(parts_.begin(), parts_.end(),
                     [rank](const Part& part) { return part.rank == rank; });
}

bool LocalOperation::has_only_parts_of(Incarnation incarnation) const {
  return std::ranges::all_of(
      parts_, [&](const Part& part) { return part.reply.slot().incarnation == incarnation; });
}

// Its workspace, slot and account serve the whole host.
Part& LocalOperation::first_part() {
  return *std::ranges::min_element(
      parts_, {}, [](const Part& part) { return std::pair(part.rank, part.receives); });
}

PlanRecords LocalOperation::plan_records() {
  Part& first = first_part();
  return {first.workspace.data(), first.reply.slot().plans};
}

Result<Relief> LocalOperation::settle_relief(const std::function<Relief()>& choose,
                                             ReliefAdvice advise) {
  if (Status waiting = check_waiting(); !waiting) return waiting.error();
  if (Status fits = check_workspace(PlanRecords::kBytes); !fits) return fits.error();
  advise_relief_ = std::move(advise);
  PlanRecords records = plan_records();
  if (records.is_empty()) records.replace(advise_relief_ ? choose() : Relief(), 0);
  const std::optional<Relief> recorded = records.current().relief();
  if (recorded && recorded->is_well_formed(roster_.members())) return relief_ = *recorded;
  return Error{ErrorCode::kInvalid,
               fmt::format("the record of the plan on {} has been overwritten; look for a stray "
                           "write in the application",
                           host_name(self_))};
}

void LocalOperation::give_up_plan(const Relief& greater) {
  if (check_waiting()) plan_records().replace(greater, greater.epochs_shared_with(relief_));
  refund();
  plan_ = nullptr;
  ranges_.reset();
  helpers_.reset();
  storage_ = nullptr;
}

Result<Request> LocalOperation::start(OperationId id, const Settings& settings, Helpers& helpers) {
  if (Status waiting = check_waiting(); !waiting) return waiting.error();
  Result<Schedule>& schedule = *plan_->schedule;
  if (!schedule) return schedule.error();

  const RoomForHelpers room = RoomForHelpers::of(collective_, roster_, self_);
  const bool is_helped = room.bytes_of_further_ranks() >= helpers.least_bytes();
  const Result<Workspace> workspace =
      open_workspace(*schedule, settings, is_helped ? room.bytes() : 0);
  if (!workspace) return workspace.error();
  if (Status same = identify_ranks(workspace->deliveries); !same) return same.error();
  const Helpers::Place place = is_helped ? place_for(helpers, settings) : Helpers::Place();
  auto storage =
      MemoryStorage::make(collective_, roster_, self_, *schedule, settings.slot_bytes(),
                          {rank_memories(), workspace->scratch, workspace->progress,
                           workspace->for_helpers, [this] { helpers_->call(); }, place.pays});
  if (!storage) return storage.error();
  storage_ = std::move(*storage);
  if (is_helped) helpers_.emplace(helpers, place, storage_->rank_work()).call();
  streams_unstored_ = std::ranges::count_if(
      schedule->incoming, [](const Stream& stream) { return !stream.ranges.empty(); });
  return Request{.id = id,
                 .description = description_,
                 .hosts = roster_.hosts(),
                 .schedule = std::move(*schedule),
                 .storage = storage_.get(),
                 .timeout = timeout_in_transport(timeout_),
                 .unreachable_timeout = unreachable_timeout(),
                 .weight = weight_,
                 .client = reinterpret_cast<uintptr_t>(&first_part().reply.account()),
                 .growth = plan_->growth.get(),
                 .relief = advise_relief_ ? std::optional(relief_) : std::nullopt,
                 .advise_relief = advise_relief_,
                 .participants = participants_.get(),
                 .requesters = this,
                 .last_progress = last_progress_,
                 .keep_progress =
                     [this](Instant at) {
                       note_progress({at});
                       tell_those_without_room(at);
                     },
                 .has_restarted_again = has_restarted_again_,
                 .suspect = suspect_,
                 .keep_suspect = [this](const auto& suspect) { keep_suspect(suspect); },
                 // With this, observers can tell which streams of two plans carry the same bytes.
                 .known_as = id,
                 .line_moved_at = [this] { return copy_advanced_at_; },
                 .entry = entry_};
}

Helpers::Place LocalOperation::place_for(const Helpers& helpers, const Settings& settings) const {
  std::vector<pid_t> processes;
  std::ranges::transform(parts_, std::back_inserter(processes), &Part::process);
  return helpers.place_for(processes, settings);
}

Status LocalOperation::identify_ranks(std::span<uint64_t> deliveries) {
  std::vector<RankRecord> ranks;
  ranks.reserve(parts_.size());
  for (const Part& part : parts_) ranks.push_back({part.rank, part.incarnation, part.peers});
  std::ranges::sort(ranks, {}, &RankRecord::rank);
  auto participants = make_participants(collective_, roster_, ranks, deliveries);
  if (!participants) return participants.error();
  participants_ = std::move(*participants);
  for (const Part& part : parts_) part.reply.slot().incarnation = participants_->own_incarnation();
  return {};
}

// A host that put off the first operation of a queue could wait for ever: its peers may be putting
// off the very ones that hold its room. So the operator's clients may overdraw for those. A tenant
// has a reserve for them instead. It may overdraw only their number, within a bound, and only for
// those that another host has too, or that need none. The last of its ranges are for those too.
bool LocalOperation::has_room(Claim claim) {
  const Account& account = first_part().reply.account();
  const Budget& budget = *account.budget;
  if (claim == Claim::kBehind) {
    return budget.planned_ranges - *ranges_ >= budget.reserved_ranges &&
           budget.operations > budget.reserved_operations;
  }
  // With nothing to wait for, it is refused instead.
  if (account.user == kOperator || budget.schedules == 0) return true;
  if (claim == Claim::kAwaited) {
    return *ranges_ <= budget.planned_ranges && budget.schedules < kMostSchedulesOfATenant;
  }
  return *ranges_ <= budget.planned_ranges - budget.ranges_for_awaited && budget.operations > 0;
}

Result<bool> LocalOperation::take_room(Claim claim) {
  if (plan_ != nullptr) {
    const Result<Schedule>& schedule = *plan_->schedule;
    if (!schedule) return schedule.error();
    refund();
    ranges_ = ranges_in(*schedule);
    if (plan_->growth != nullptr) {
      *ranges_ += static_cast<int64_t>(plan_->growth->forecast().ranges);
    }
  }
  if (!ranges_) return true;
  const bool fits = has_room(claim);
  const auto is_held = [](const Part& part) { return part.reply.slot().is_timeout_held(); };
  set_blocked(!fits && claim != Claim::kBehind &&
              !(may_be_held() && std::ranges::all_of(parts_, is_held)));
  if (!fits) {
    has_lacked_room_ = true;
    plan_ = nullptr;
    return false;
  }
  const Account& account = first_part().reply.account();
  if (account.user != kOperator && *ranges_ > account.budget->planned_ranges) {
    return Error{ErrorCode::kUnavailable,
                 fmt::format("the daemon has no room to plan \"{}\" in the share of user {}: use a "
                             "smaller group",
                             description_, account.user)};
  }
  charged_ = account.budget.get();
  has_overtaken_ = charged_->blocked > 0 && (!has_lacked_room_ || charged_->operations <= 0);
  charged_->planned_ranges -= *ranges_;
  --charged_->operations;
  ++charged_->schedules;
  return true;
}

// Calls that pass those which wait bring them no nearer to their turn, and may never stop coming.
void LocalOperation::tell_those_without_room(Instant at) {
  if (charged_ == nullptr || has_overtaken_) return;
  charged_->advanced_at = std::max(charged_->advanced_at, at);
}

void LocalOperation::set_blocked(bool is_blocked) {
  if (blocked_by_ != nullptr) --blocked_by_->blocked;
  blocked_by_ = is_blocked ? first_part().reply.account().budget.get() : nullptr;
  if (blocked_by_ != nullptr) ++blocked_by_->blocked;
}

void LocalOperation::refund() {
  if (charged_ == nullptr) return;
  ++charged_->operations;
  --charged_->schedules;
  std::exchange(charged_, nullptr)->planned_ranges += *ranges_;
}

Status LocalOperation::check_workspace(size_t bytes) {
  const Part& first = first_part();
  if (first.workspace.size() >= bytes &&
      reinterpret_cast<uintptr_t>(first.workspace.data()) % kCacheLine == 0) {
    return {};
  }
  return Error{ErrorCode::kInvalid,
               fmt::format("\"{}\" needs an aligned workspace of {} bytes, and rank {} gave {}: "
                           "pass the tensor in smaller parts, or name another algorithm",
                           description_, bytes, first.rank, first.workspace.size())};
}

Result<LocalOperation::Workspace> LocalOperation::open_workspace(const Schedule& schedule,
                                                                 const Settings& settings,
                                                                 uint64_t for_helpers) {
  // What another plan takes over must stay where it is.
  const auto words_for = [&](size_t streams) {
    return schedule.sponsor ? most_streams_with_relief(roster_.members(), settings.lanes) : streams;
  };
  const size_t words = words_for(schedule.incoming_words()) + words_for(schedule.outgoing_words());
  const size_t scratch_at = round_up(PlanRecords::kBytes + words * sizeof(uint64_t), kCacheLine);
  if (Status fits =
          check_workspace(round_up(scratch_at + schedule.scratch_bytes, kCacheLine) + for_helpers);
      !fits) {
    return fits.error();
  }
  const std::span<std::byte> workspace = first_part().workspace;
  const std::span<uint64_t> state(reinterpret_cast<uint64_t*>(&workspace[PlanRecords::kBytes]),
                                  words);
  const Workspace opened{
      state.first(schedule.incoming_words()),
      state.subspan(words_for(schedule.incoming_words()), schedule.outgoing_words()),
      workspace.subspan(scratch_at, schedule.scratch_bytes),
      workspace.first(workspace.size() / kCacheLine * kCacheLine).last(for_helpers)};

  const uint64_t fingerprint = mix(plan_->fingerprint, schedule.choices) | 1;
  std::atomic<uint64_t>& recorded = plan_records().current().fingerprint;
  if (recorded == 0) {
    const size_t shared_epochs = plan_records().current().shared_epochs;
    carry_over_progress(schedule, shared_epochs, settings.slot_bytes(), opened.progress);
    carry_over_deliveries(schedule, shared_epochs, opened.deliveries);
    recorded = fingerprint;
  } else if (recorded != fingerprint) {
    return Error{ErrorCode::kUnavailable,
                 fmt::format("the daemon of {} came back with another plan, and cannot resume "
                             "\"{}\": form a new group",
                             NodeId::host(self_).name(), description_)};
  }
  return opened;
}

std::vector<RankMemory> LocalOperation::rank_memories() const {
  std::vector<RankMemory> ranks(roster_.ranks_of(roster_.member_at(self_)).size());
  const bool is_send = collective_.kind == CollectiveKind::kSend;
  for (const Part& part : parts_) {
    RankMemory& rank = ranks[roster_.local_index_of(part.rank)];
    if (!is_send || !part.receives) rank.input = part.buffers.input;
    if (!is_send || part.receives) rank.output = part.buffers.output;
    rank.factor = part.buffers.factor;
    std::ranges::copy(part.buffers.staging, std::back_inserter(rank.staging));
  }
  return ranks;
}

Status LocalOperation::check_waiting() const {
  for (const Part& part : parts_) {
    if (part.reply.slot().is_taken_back()) return rank_lost(part.rank, self_);
  }
  return {};
}

Status LocalOperation::read_rolls() const {
  if (collective_.kind != CollectiveKind::kRollCall) return {};
  for (const Part& part : parts_) {
    const RankRecord reader{part.rank, part.incarnation, part.peers};
    if (Status same = read_roll(roster_, reader, part.buffers.output); !same) return same;
  }
  return {};
}

const Part* LocalOperation::receive() const {
  if (collective_.kind != CollectiveKind::kSend) return nullptr;
  const auto found = std::ranges::find_if(parts_, &Part::receives);
  return found != parts_.end() ? &*found : nullptr;
}

// The bytes of a sender on this host that has given up may be wrong.
void LocalOperation::note_stream_stored() {
  const Part* const part = receive();
  if (part == nullptr || --streams_unstored_ > 0 || !check_waiting()) return;
  int32_t needed = kOutputCopyNeeded;
  if (part->reply.slot().found.compare_exchange_strong(needed, kOutputCopyDue)) {
    part->reply.announce();
  }
}

// If a rank has given up, claim_success() says so.
bool LocalOperation::may_finish_streams() const {
  if (helpers_) return storage_->may_finish_streams();
  const Part* const part = receive();
  if (part == nullptr || !check_waiting()) return true;
  const int32_t copy = part->reply.slot().found;
  return copy != kOutputCopyNeeded && copy != kOutputCopyDue && copy != kOutputCopyAdvanced;
}

// Little is left by now: see MemoryStorage::may_finish_streams().
Status LocalOperation::finish_outputs() {
  if (!helpers_) return {};
  std::optional<ResultCopies>& copies = storage_->rank_work().copies;
  while (copies && copies->help()) {
  }
  helpers_->end();
  if (!copies || copies->is_complete()) return {};
  return overwritten_progress(self_);
}

// Each rank has its own word, so one may give up after another's success has been claimed. That
// success stands, and its bytes are right. But a send must not succeed without its receive, which
// is therefore claimed first.
Status LocalOperation::claim_success() {
  if (Status whole = finish_outputs(); !whole) return whole;
  if (Status waiting = check_waiting(); !waiting) return waiting;
  if (Status same = read_rolls(); !same) return same;
  for (const bool receives : {true, false}) {
    for (const Part& part : parts_) {
      Slot& slot = part.reply.slot();
      if (part.receives != receives || slot.is_output_copied() || slot.claim_success()) continue;
      if (const std::optional<std::string> reason = slot.reason_for_withdrawal()) {
        return Error{ErrorCode::kAborted, as_one_line(reason->substr(0, kLongestReason))};
      }
      return rank_lost(part.rank, self_);
    }
  }
  return {};
}

// Each rank has also waited for the others of this host.
void LocalOperation::note_wait_for_hosts(Duration time) {
  for (const Part& part : parts_) {
    part.reply.slot().set_wait_for_peers(entry_.last_at - part.entered + time);
  }
}

void LocalOperation::conclude(const Status& status) {
  if (helpers_) helpers_->end();
  for (const Part& part : parts_) part.reply.conclude(status);
}

}  // namespace weft::clients
