#include "core/transport/transport.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/transport/operation.h"

namespace weft {

Transport::Transport(const Settings& settings, Timing& timing, HostId self, uint64_t seed,
                     Planes& steering, Observer& observer, const Transport* first_lane)
    : context_{
          .settings = settings,
          .timing = timing,
          .self = self,
          .slot_bytes = static_cast<uint64_t>(settings.slot_bytes()),
          .ack_every = static_cast<int>(settings.tuning.ack_every),
          .steering = steering,
          .observer = observer,
          .congestion = Congestion(
              settings, timing,
              first_lane != nullptr ? first_lane->context_.congestion.shared_windows() : nullptr),
          .receive_queue = ReceiveQueue(timing),
          .random = Random(seed),
          .silence_checks = SilenceChecks(
              timing, steering, static_cast<uint16_t>(settings.slot_bytes()), mix(seed, 1))} {}

Status Transport::check(const Request& request) const {
  if (const Error* failure = operations_.outcomes.failure_of(request.id.group)) return *failure;
  if (has(request.id) || operations_.outcomes.succeeded_for(request.id)) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("{} has already had operation {} of group {:016x}; draw a new id "
                             "for each group",
                             host_name(context_.self), request.id.sequence, request.id.group),
                 context_.self};
  }
  for (const auto* streams : {&request.schedule.outgoing, &request.schedule.incoming}) {
    for (const Stream& stream : *streams) {
      if (stream.peer < context_.settings.shape.hosts()) continue;
      return Error{ErrorCode::kInvalid,
                   fmt::format("there is no host{}; hosts are 0 to {}", stream.peer,
                               context_.settings.shape.hosts() - 1)};
    }
  }
  return {};
}

void Transport::submit(Request request, Instant now) {
  const OperationId id = request.id;
  if (Status checked = check(request); !checked) {
    plans_.take_kept(id);
    drop_unused_news(id.group);
    return completions_.push({{id, std::move(checked)}});
  }
  if (!request.last_progress) request.last_progress = {now};
  if (const Operation* first = operations_.first_in_queue(id);
      first != nullptr && request.timeout < first->request().timeout) {
    const Duration round = QueueWatch::round_for(request.timeout, request.client, context_);
    look_at_queue_by(id, std::max(now, request.last_progress->at + round));
  }
  if (!plans_.is_changing(id) && operations_.must_queue(request)) {
    operations_.enqueue(std::move(request));
  } else {
    admit(std::move(request), now);
  }
}

void Transport::admit(Request request, Instant now) {
  const OperationId id = request.id;
  const std::optional<Plans::Kept> earlier = plans_.take_kept(id);
  // To change the plan is no progress, and must not put off the timeout.
  if (earlier) request.last_progress = earlier->progress.last();
  Outbox& outbox = egress_.outbox_of(request.user);
  Operation& operation = operations_.add(
      std::make_unique<Operation>(context_, operations_.streams, outbox,
                                  deadlines_.news_of(id.group), std::move(request), now));
  // Only while it grows is the planner surely this lane's own.
  if (operation.request().schedule.is_growing) {
    operation.request().growth->follow_queue(
        [this, id, &operation] { return operations_.first_in_queue(id) != &operation; });
  }
  if (earlier) {
    operation.progress() = earlier->progress;
    operation.watch() = earlier->watch;
  }
  timers_.set(operation);
  if (is_ready()) return start(operation, now);
  waiting_.push_back(id);
}

void Transport::dequeue(Instant now) {
  for (const OperationId& ended : std::exchange(ended_, {})) {
    const bool is_watched = operations_.first_in_queue(ended) != nullptr;
    while (std::optional<Request> request = operations_.dequeue(ended)) {
      request->last_progress = {now};
      if (request->keep_progress) request->keep_progress(now);
      admit(std::move(*request), now);
    }
    if (!is_watched) look_at_queue_by(ended, now);
  }
}

void Transport::start_waiting_operations(Instant now) {
  if (waiting_.empty() || !is_ready()) return;
  for (const OperationId& id : std::exchange(waiting_, {})) {
    if (Operation* operation = operations_.find(id); operation != nullptr) start(*operation, now);
  }
}

void Transport::start(Operation& operation, Instant now) {
  const Request& request = operation.request();
  if (operation.peer_beyond_path_set()) return waiting_.push_back(request.id);
  const auto stranger = std::ranges::find_if(
      request.hosts, [&](HostId host) { return host != context_.self && !is_member(host); });
  if (stranger != request.hosts.end() && !operation.is_resumed() && !request.is_on_side_lane) {
    return abort_group_of(operation, refusal_of(*stranger), now);
  }
  if (plans_.change_if_outdated(operation)) return;
  operation.count_complete_slices(now, [this, &operation](const Status& claimed, Instant then) {
    if (!claimed) return abort_group_of(operation, claimed.error(), then);
    operation.tell_slices(SliceCommand::Kind::kStart, then);
    streams_.start(operation, then);
  });
}

Error Transport::refusal_of(HostId stranger) const {
  return {ErrorCode::kRefused,
          fmt::format("{} does not know {}: start that host, and the controller if it is "
                      "down, and try again",
                      host_name(context_.self), host_name(stranger)),
          stranger};
}

void Transport::follow_up(Operation& operation, Instant now) {
  if (const Status grown = operation.grow(now); !grown) {
    return abort_group_of(operation, grown.error(), now);
  }
  // Acknowledgements are written only as they leave, so the last one has not been yet.
  if (const Status claimed = operation.claim_success_if_due(); !claimed) {
    return abort_group_of(operation, claimed.error(), now);
  }
  if (!operation.is_finished()) {
    operation.report_progress(now);
    egress_.turns().wake(operation);
    return timers_.set(operation);
  }
  operation.flush_acks(now);
  const Request& request = operation.request();
  if (!request.is_on_side_lane || !Plans::may_change(request)) return succeed(operation, now);
  // Until all lanes have finished the plan may change, so this slice has no outcome of its own.
  if (!std::exchange(operation.has_reported_finish, true)) {
    completions_.push({{.id = request.id, .advanced_at = operation.progress().here()}});
  }
  timers_.set(operation);
}

void Transport::succeed(Operation& operation, Instant now) {
  const Request& request = operation.request();
  const OperationId id = request.id;
  const Instant advanced_at = operation.progress().here();
  if (Plans::may_change(request)) operation.tell_slices(SliceCommand::Kind::kSucceed, now);
  // A slice that is empty, or was complete, ends again after every restart.
  if (!request.is_on_side_lane) operation.progress().advance(now);
  operation.report_progress(now, /*is_last=*/true);
  if (Operation* next = operations_.next_in_queue(id)) {
    next->progress().follow(operation.progress());
  }
  const SuccessRun success = SuccessRun::of(request);
  record(success);
  if (success_log_ && !request.is_file()) success_log_->append(id, request.own_incarnation());
  operations_.early_opens.note_successes(id.group, id.sequence, id.sequence);
  if (!request.is_file()) context_.side_lanes.share(success);
  const Instant next_look = operation.watch().next_look();
  end(operation, {.id = id, .advanced_at = advanced_at});
  if (const Operation* first = operations_.first_in_queue(id);
      first != nullptr && id < first->request().id) {
    look_at_queue_by(id, std::max(now, next_look));
  }
  if (operations_.has_queued()) {
    ended_.push_back(id);
    timers_.wake_by(now);
  }
}

void Transport::record(const SuccessRun& run) {
  operations_.outcomes.record_success(run.group, run.incarnation, run.first, run.last, run.user);
}

// Even after a success, a side lane may not yet have let go of the storage.
void Transport::end(const Operation& operation, Completion completion) {
  const bool has_slices = operation.has_slices();
  remove(operation);
  completions_.push({std::move(completion), has_slices ? context_.side_lanes.questions() : 0});
}

std::optional<Completion> Transport::take_completion() {
  if (completions_.empty() || !context_.side_lanes.have_answered(completions_.front().questions)) {
    return std::nullopt;
  }
  return completions_.pop().completion;
}

void Transport::remove(const Operation& operation) {
  egress_.turns().remove(operation);
  const OperationId id = operation.request().id;
  if (operation.has_slices()) context_.side_lanes.release(id);
  if (!operation.has_started()) std::erase(waiting_, id);
  timers_.cancel(operation);
  operations_.erase(id);
  drop_unused_news(id.group);
}

// It outlasts a change of plan, as the stall that it is about does.
void Transport::drop_unused_news(GroupId group) {
  if (operations_.first_of(group) == nullptr && !plans_.has_changing(group)) {
    deadlines_.drop_news(group);
  }
}

void Transport::abort(GroupId group, const std::vector<HostId>& hosts, const Error& error,
                      Instant now, UserId user) {
  if (operations_.outcomes.failure_of(group) != nullptr) return;
  if (user == kOperator) user = egress_.user_of(group);
  announcements_.add(group, error, hosts, user, now);
  timers_.wake_by(now);
  fail(group, error, user);
  if (context_.ranks != nullptr) context_.ranks->note_abort(group, context_.self, now);
}

void Transport::abort_group_of(const Operation& operation, const Error& error, Instant now) {
  abort(operation.request().id.group, operation.request().hosts, error, now);
}

void Transport::remind_of_failure(GroupId group, const Error& error, HostId peer, Instant now,
                                  UserId user) {
  if (!is_ready()) return;
  egress_.send(Abort{group, error}.to_packet(), {peer, OperationId{group}, user});
  // No group gets as far as this collective, so it has not succeeded there.
  ask_whether_departed({group, kFirstSendSequence - 1}, peer, now, user);
}

void Transport::fail(GroupId group, const Error& error, UserId user) {
  if (operations_.outcomes.failure_of(group) != nullptr) return;
  operations_.outcomes.record_failure(group, error, user);
  if (on_failure_) on_failure_(group);
  plans_.drop(group);
  for (const Operation* operation : operations_.all_of(group)) {
    end(*operation, {operation->request().id, error});
  }
  for (const OperationId& id : operations_.drop_queued_of(group)) completions_.push({{id, error}});
  deadlines_.drop_news(group);
}

// No completion follows, so the side lanes must have let go of its memory when this returns.
bool Transport::withdraw(const OperationId& id) {
  Operation* const operation = operations_.find(id);
  if (operation == nullptr) return operations_.drop_queued(id);
  const Instant now = operation->progress().anywhere();
  const bool has_slices = operation->ask_slices_for_status(now);
  if (has_slices) context_.side_lanes.catch_up();
  // Its sender is in the middle of it, and must hear why it has ended.
  if (operation->report(now).bytes_done > 0) return false;
  remove(*operation);
  if (has_slices) context_.side_lanes.catch_up();
  return true;
}

void Transport::forget(GroupId group) {
  for (const Operation* operation : operations_.all_of(group)) {
    WEFT_CHECK(!operation->has_slices());
    remove(*operation);
  }
  operations_.drop_queued_of(group);
  plans_.drop(group);
  deadlines_.drop_news(group);
  operations_.outcomes.forget(group);
}

void Transport::restore_successes(const SuccessRun& run) {
  if (run.first > run.last) return;
  record(run);
  operations_.early_opens.note_successes(run.group, run.first, run.last);
  context_.side_lanes.tell(RestoreSuccesses{run});
}

void Transport::keep_outcomes(GroupId group, bool is_kept) {
  operations_.outcomes.keep(group, is_kept);
  context_.side_lanes.tell(KeepOutcomes{group, is_kept});
}

void Transport::keep_successes_in(RecordTable& table) {
  constexpr size_t kMostRuns = 8192;  // As many as the groups whose outcomes are remembered.
  for (const auto& [row, run] : success_log_.emplace(table, kMostRuns).runs()) {
    restore_successes({run.group, run.incarnation, run.first, run.last});
  }
}

void Transport::storage_advanced(const OperationId& id, Instant now) {
  Operation* operation = operations_.find(id);
  if (operation == nullptr) return;
  operation->tell_slices(SliceCommand::Kind::kReviewStorage, now);
  operation->storage_advanced(now);
  follow_up(*operation, now);
}

void Transport::receive(Port port, std::span<const Arrival> arrivals, Instant now) {
  context_.port = port;
  context_.receive_queue.note_batch(arrivals.size(), arrivals.front().time, now);
  for (const Arrival& arrival : arrivals) {
    if (arrival.packet.is_for_a_receiver()) {
      streams_.receive_data(arrival, now);
    } else {
      streams_.end_batch(now);
      context_.arrived_at = arrival.time;
      receive_control(arrival.packet, now);
    }
  }
  streams_.end_batch(now);
}

void Transport::receive_control(const Packet& packet, Instant now) {
  const HostId source = packet.source.index();
  switch (packet.kind) {
    case PacketKind::kAck:
      return streams_.receive_ack(packet, now);
    case PacketKind::kOpen:
      return streams_.receive_open(packet, now);
    case PacketKind::kAbort:
      if (const auto abort = Abort::from(packet)) {
        if (context_.ranks != nullptr) context_.ranks->note_abort(abort->group, source, now);
        return fail(abort->group, abort->error, egress_.user_of(abort->group));
      }
      break;
    case PacketKind::kWarning:
      if (const auto warning = StallWarning::from(packet)) {
        return deadlines_.receive_warning(*warning, source, now);
      }
      break;
    case PacketKind::kProgressQuery:
      if (const auto query = ProgressQuery::from(packet)) {
        return deadlines_.receive_query(*query, source, now);
      }
      break;
    case PacketKind::kProgressReport:
      if (const auto report = ProgressReport::from(packet)) {
        return deadlines_.receive_report(*report, source, now);
      }
      break;
    case PacketKind::kForwardedControl:
    case PacketKind::kForwardedData:
      if (const auto forwarded = Forwarded::from(packet);
          forwarded && forwarded->other_end < context_.settings.shape.hosts()) {
        return receive_forwarded(*forwarded, source, now);
      }
      break;
    default:
      break;
  }
  ++context_.counters.rejected_packets;
}

void Transport::receive_forwarded(const Forwarded& forwarded, HostId from, Instant now) {
  std::optional<Packet> packet = egress_.forwarding().receive(forwarded, from, now);
  if (!packet) return;
  if (packet->kind != PacketKind::kData) return receive_control(*packet, now);
  streams_.receive_data({context_.arrived_at, std::move(*packet)}, now);
  streams_.end_batch(now);
}

void Transport::expire(Instant now) {
  egress_.expire(now);
  context_.side_lanes.expire(now);
  if (now < std::min(timers_.deadline(), plans_.deadline())) return;

  plans_.expire(now);
  dequeue(now);
  deadlines_.expire(now);
  timers_.end_pass(now);
  if (!ended_.empty()) timers_.wake_by(now);
  timers_.wake_by(announcements_.send_due(now));
}

std::optional<SliceAnswer> Transport::obey(LaneCommand command, Instant now) {
  if (const auto* for_slice = std::get_if<SliceCommand>(&command)) {
    SliceAnswer answer{for_slice->kind, for_slice->id};
    if (Operation* slice = operations_.find(for_slice->id)) obey(*for_slice, *slice, answer, now);
    return for_slice->needs_answer() ? std::optional(std::move(answer)) : std::nullopt;
  }
  if (auto* slice = std::get_if<Request>(&command)) {
    slice->keep_progress = [this, id = slice->id](Instant at) { advances_.push_back({id, at}); };
    submit(std::move(*slice), now);
  } else if (const auto* shared = std::get_if<RecordSuccesses>(&command)) {
    for (const SuccessRun& run : shared->runs) record(run);
  } else if (const auto* restored = std::get_if<RestoreSuccesses>(&command)) {
    restore_successes(restored->run);
  } else if (const auto* keep = std::get_if<KeepOutcomes>(&command)) {
    keep_outcomes(keep->group, keep->is_kept);
  } else {
    plans_.drop(std::get<DropSuperseded>(command).group);
  }
  return std::nullopt;
}

void Transport::obey(const SliceCommand& command, Operation& slice, SliceAnswer& answer,
                     Instant now) {
  using enum SliceCommand::Kind;
  switch (command.kind) {
    case kStart:
      return start(slice, now);
    case kReviewStorage:
      return storage_advanced(command.id, now);
    case kReopen:
      slice.reopen_to(command.peer, now);
      return;
    case kFeed:
      return deadlines_.feed_if_asked_after(slice, now);
    case kSendEchoes:
      return slice.send_data_echoes(command.peer, command.at);
    case kSucceed:
      record(SuccessRun::of(slice.request()));
      return remove(slice);
    case kSetAside:
      return plans_.set_aside(slice);
    case kClaimIfComplete:
      answer.claim = slice.claim_success_if_resumed_complete();
      return;
    case kReport:
      answer.status = slice.status(command.at);
      return;
    case kRelease:
      return remove(slice);
  }
}

void Transport::slice_ended(const Completion& completion, Instant now) {
  Operation* operation = operations_.find(completion.id);
  if (operation == nullptr) return;
  if (completion.status) {
    operation->progress().advance(
        std::clamp(completion.advanced_at, operation->progress().here(), now));
    return follow_up(*operation, now);
  }
  abort_group_of(*operation, completion.status.error(), now);
}

// Those who have asked must hear of progress that is made after their query, on whichever lane.
void Transport::slice_advanced(const Advance& advance, Instant now) {
  Operation* operation = operations_.find(advance.id);
  if (operation == nullptr) return;
  operation->progress().advance(std::clamp(advance.at, operation->progress().here(), now));
  operation->report_progress(now);
}

std::optional<Instant> Transport::last_progress_of(const OperationId& id) const {
  const Operation* const operation = operations_.find(id);
  return operation != nullptr ? std::optional(operation->progress().anywhere()) : std::nullopt;
}

bool Transport::does_peer_disagree(const OperationId& id, HostId peer) const {
  const Operation* const operation = operations_.find(id);
  return operation != nullptr && operation->awaited_peers()[peer].disagrees;
}

std::vector<OperationReport> Transport::operations(Instant now, size_t most) {
  std::vector<std::pair<Instant, OperationId>> idlest;
  idlest.reserve(operations_.by_id().size());
  for (const auto& [id, operation] : operations_.by_id()) {
    idlest.emplace_back(operation->progress().anywhere(), id);
  }
  most = std::min(most, idlest.size());
  std::ranges::partial_sort(idlest, idlest.begin() + static_cast<ptrdiff_t>(most));
  idlest.resize(most);

  bool has_asked = false;
  for (const auto& [at, id] : idlest) has_asked |= operations_.find(id)->ask_slices_for_status(now);
  if (has_asked) context_.side_lanes.catch_up();
  std::vector<OperationReport> reports;
  reports.reserve(most);
  for (const auto& [at, id] : idlest) reports.push_back(operations_.find(id)->report(now));
  return reports;
}

void Transport::prefetch(Prefetcher& prefetcher, std::span<const Packet* const> packets) const {
  for (const Packet* packet : packets) operations_.streams.prefetch(packet->stream_id);
  for (const Packet* packet : packets) {
    const StreamTable::Holder* holder = operations_.streams.find(packet->stream_id);
    if (holder == nullptr) continue;
    prefetcher.follow_once(*holder->operation);
    if (holder->sender != nullptr) prefetcher.follow_once(*holder->sender);
    if (holder->receiver != nullptr) prefetcher.follow_once(*holder->receiver);
  }
}

}  // namespace weft
