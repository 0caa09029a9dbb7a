#include "core/transport/transport.h"

#include <fmt/core.h>

#include <algorithm>

namespace weft {
namespace {

// Each after four times as long as the one before.
constexpr int kAnnouncements = 4;

// A tenant with more control packets waiting than this announces nothing. Its peers learn by
// asking.
constexpr size_t kMostAheadOfAnnouncement = 4096;

// Its answer is dated early by as long as it took to arrive, which must not include its wait here.
void date_query(Packet& packet, Instant now) {
  std::optional<ProgressQuery> query = ProgressQuery::from(packet);
  WEFT_CHECK(query.has_value());
  query->sent_at = now;
  packet.payload = query->to_packet().payload;
}

}  // namespace

Transport::Transport(const Settings& settings, Timing& timing, HostId self, uint64_t seed,
                     Planes& steering, Observer& observer)
    : context_{.settings = settings,
               .timing = timing,
               .self = self,
               .slot_bytes = static_cast<uint64_t>(settings.slot_bytes()),
               .ack_every = static_cast<int>(settings.tuning.ack_every),
               .steering = steering,
               .observer = observer,
               .congestion = Congestion(settings, timing),
               .receive_queue = ReceiveQueue(timing),
               .random = Random(seed),
               .silence_checks = SilenceChecks(
                   timing, steering, static_cast<uint16_t>(settings.slot_bytes()), mix(seed, 1))},
      outbox_(streams_, timing) {}

Status Transport::check(const Request& request) const {
  if (const Error* failure = outcomes_.failure_of(request.id.group)) return *failure;
  if (operations_.contains(request.id) || queued_.contains(request.id) ||
      outcomes_.succeeded_for(request.id)) {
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
    superseded_.erase(id);
    drop_unused_news(id.group);
    return completions_.push({id, std::move(checked)});
  }
  if (!request.last_progress) request.last_progress = {now};
  if (const Operation* first = first_in_queue(id);
      first != nullptr && request.timeout < first->request().timeout) {
    const Duration round = QueueWatch::round_for(request.timeout, request.client, context_);
    look_at_queue_by(id, std::max(now, request.last_progress->at + round));
  }
  if (!superseded_.contains(id) && must_queue(request)) {
    queued_.emplace(id, std::move(request));
  } else {
    admit(std::move(request), now);
  }
}

void Transport::admit(Request request, Instant now) {
  const OperationId id = request.id;
  const auto earlier = superseded_.extract(id);
  // To change the plan is no progress, and must not put off the timeout.
  if (earlier) request.last_progress = earlier.mapped().first.last();
  Outbox& outbox = outbox_of(request.user);
  auto& operation = operations_[id];
  operation = std::make_unique<Operation>(context_, streams_, outbox, news_[id.group],
                                          std::move(request), now);
  if (earlier) std::tie(operation->progress(), operation->watch()) = earlier.mapped();
  set_timer(*operation);
  if (is_ready()) return start(*operation, now);
  waiting_.push_back(id);
}

Operation* Transport::find(const OperationId& id) const {
  const auto found = operations_.find(id);
  return found != operations_.end() ? found->second.get() : nullptr;
}

void Transport::start_waiting_operations(Instant now) {
  if (waiting_.empty() || !is_ready()) return;
  for (const OperationId& id : std::exchange(waiting_, {})) {
    if (Operation* operation = find(id); operation != nullptr) start(*operation, now);
  }
}

void Transport::start(Operation& operation, Instant now) {
  const Request& request = operation.request();
  const OperationId id = request.id;
  if (operation.peer_beyond_path_set()) return waiting_.push_back(id);
  const auto stranger = std::ranges::find_if(
      request.hosts, [&](HostId host) { return host != context_.self && !is_member(host); });
  if (stranger != request.hosts.end() && !operation.is_resumed() && !request.is_on_side_lane) {
    return abort(id.group, request.hosts, refusal_of(*stranger), now);
  }
  if (const auto better = operation.find_better_plan()) return supersede(operation, *better);
  if (const Status claimed = count_complete_slices(operation, now); !claimed) {
    return abort(id.group, request.hosts, claimed.error(), now);
  }
  for_each_side_slice(operation, now, &Transport::start);
  operation.start(now);
  if (!request.schedule.outgoing.empty()) turns_.add(operation, request);
  // Taken first, since one that was resumed may succeed at once, and these must still be answered.
  const std::vector<Packet> opens = early_opens_.take(id);
  follow_up(operation, now);
  for (const Ticket::Name& name : context_.tickets_given.with_early_data(id)) redeem(name, now);
  for (const Packet& packet : opens) receive_open(packet, now);
}

Error Transport::refusal_of(HostId stranger) const {
  return {ErrorCode::kRefused,
          fmt::format("{} does not know {}: start that host, and the controller if it is "
                      "down, and try again",
                      host_name(context_.self), host_name(stranger)),
          stranger};
}

// Must follow every call that may have finished an operation or brought its deadline forward.
void Transport::follow_up(Operation& operation, Instant now) {
  const Request& request = operation.request();
  // Acknowledgements are written only as they leave, so the last one has not been yet.
  if (const Status claimed = operation.claim_success_if_due(); !claimed) {
    return abort(GroupId{request.id.group}, request.hosts, claimed.error(), now);
  }
  if (!operation.is_finished()) {
    operation.report_progress(now);
    turns_.wake(operation);
    return set_timer(operation);
  }
  const OperationId id = request.id;
  const Instant advanced_at = operation.progress().here();
  operation.flush_acks(now);
  // Until all lanes have finished the plan may change, so this slice has no outcome of its own.
  if (request.is_on_side_lane && request.relief) {
    if (!std::exchange(operation.has_reported_finish, true)) {
      completions_.push({.id = id, .advanced_at = advanced_at});
    }
    return set_timer(operation);
  }
  if (request.relief) {
    for_each_side_slice(operation, now, [&](Transport& lane, const Operation& slice, Instant) {
      lane.outcomes_.record_success(id.group, request.own_incarnation(), id.sequence, id.sequence,
                                    request.user);
      lane.remove(slice);
    });
  }
  // A slice that is empty, or was complete, ends again after every restart.
  if (!request.is_on_side_lane) operation.progress().advance(now);
  operation.report_progress(now, /*is_last=*/true);
  if (Operation* next = next_in_queue(id)) next->progress().follow(operation.progress());
  outcomes_.record_success(id.group, request.own_incarnation(), id.sequence, id.sequence,
                           request.user);
  if (success_log_ && !request.is_file()) success_log_->append(id, request.own_incarnation());
  early_opens_.note_successes(id.group, id.sequence, id.sequence);
  share_success(request);
  completions_.push({.id = id, .advanced_at = advanced_at});
  const Instant next_look = operation.watch().next_look();
  remove(operation);
  if (const Operation* first = first_in_queue(id); first != nullptr && id < first->request().id) {
    look_at_queue_by(id, std::max(now, next_look));
  }
  if (!queued_.empty()) {
    ended_.push_back(id);
    deadline_ = std::min(deadline_, now);
  }
}

void Transport::remove(const Operation& operation) {
  turns_.remove(operation);
  const OperationId id = operation.request().id;
  // Even after a success, a lane may not yet have let go of the storage.
  for_each_side_slice(operation, Instant::min(),
                      [](Transport& lane, const Operation& slice, Instant) { lane.remove(slice); });
  if (!operation.has_started()) std::erase(waiting_, id);
  timers_.erase({operation.timer_at, id});
  operations_.erase(id);
  drop_unused_news(id.group);
}

// It outlasts a change of plan, as the stall that it is about does.
void Transport::drop_unused_news(GroupId group) {
  const auto has_any = [group](const auto& operations) {
    const auto first = operations.lower_bound({group, 0});
    return first != operations.end() && first->first.group == group;
  };
  if (!has_any(operations_) && !has_any(superseded_)) news_.erase(group);
}

Operation* Transport::next_in_queue(const OperationId& id) const {
  const auto next = operations_.upper_bound(id);
  return next != operations_.end() && are_in_one_queue(id, next->first) ? next->second.get()
                                                                        : nullptr;
}

std::vector<Operation*> Transport::operations_of(GroupId group) const {
  std::vector<Operation*> found;
  for (auto next = operations_.lower_bound({group, 0});
       next != operations_.end() && next->first.group == group; ++next) {
    found.push_back(next->second.get());
  }
  return found;
}

void Transport::abort(GroupId group, const std::vector<HostId>& hosts, const Error& error,
                      Instant now, UserId user) {
  if (outcomes_.failure_of(group) != nullptr) return;
  if (user == kOperator) user = user_of(group);
  if (user == kOperator || outbox_of(user).packets_waiting() <= kMostAheadOfAnnouncement) {
    announcements_.push_back({Abort{group, error}.to_packet(), hosts, now, user});
  } else {
    ++context_.counters.shed_messages;
  }
  deadline_ = std::min(deadline_, now);
  fail(group, error, user);
  if (ranks_ != nullptr) ranks_->note_abort(group, context_.self, now);
}

void Transport::remind_of_failure(GroupId group, const Error& error, HostId peer, Instant now,
                                  UserId user) {
  if (!is_ready()) return;
  send(Abort{group, error}.to_packet(), {peer, OperationId{group}, user});
  // No group gets as far as this collective, so it has not succeeded there.
  ask_whether_departed({group, kFirstSendSequence - 1}, peer, now, user);
}

void Transport::fail(GroupId group, const Error& error, UserId user) {
  if (outcomes_.failure_of(group) != nullptr) return;
  outcomes_.record_failure(group, error, user);
  if (on_failure_) on_failure_(group);
  drop_superseded(group);
  const LanePass pass = begin_pass();
  for (const Operation* operation : operations_of(group)) {
    completions_.push({operation->request().id, error});
    remove(*operation);
  }
  for (auto next = queued_.lower_bound({group, 0});
       next != queued_.end() && next->first.group == group; next = queued_.erase(next)) {
    completions_.push({next->first, error});
  }
  news_.erase(group);
}

bool Transport::withdraw(const OperationId& id) {
  const Operation* operation = find(id);
  if (operation == nullptr) return queued_.erase(id) > 0;
  // Its sender is in the middle of it, and must hear why it has ended.
  if (operation->report(operation->progress().anywhere()).bytes_done > 0) return false;
  remove(*operation);
  return true;
}

void Transport::forget(GroupId group) {
  for (const Operation* operation : operations_of(group)) remove(*operation);
  queued_.erase(queued_.lower_bound({group, 0}), queued_.upper_bound({group, ~Sequence{0}}));
  drop_superseded(group);
  news_.erase(group);
  outcomes_.forget(group);
}

void Transport::restore_successes(GroupId group, Incarnation incarnation, Sequence first_sequence,
                                  Sequence last_sequence, UserId user) {
  if (first_sequence > last_sequence) return;
  outcomes_.record_success(group, incarnation, first_sequence, last_sequence, user);
  early_opens_.note_successes(group, first_sequence, last_sequence);
  if (context_.side_lanes == nullptr) return;
  context_.side_lanes->for_each(Instant::min(), [&](int, Transport& lane, Instant) {
    lane.restore_successes(group, incarnation, first_sequence, last_sequence, user);
  });
}

void Transport::keep_outcomes(GroupId group, bool is_kept) {
  outcomes_.keep(group, is_kept);
  if (context_.side_lanes == nullptr) return;
  context_.side_lanes->for_each(
      Instant::min(), [&](int, Transport& lane, Instant) { lane.keep_outcomes(group, is_kept); });
}

void Transport::keep_successes_in(RecordTable& table) {
  constexpr size_t kMostRuns = 8192;  // As many as the groups whose outcomes are remembered.
  for (const auto& [row, run] : success_log_.emplace(table, kMostRuns).runs()) {
    restore_successes(run.group, run.incarnation, run.first, run.last);
  }
}

void Transport::storage_advanced(const OperationId& id, Instant now) {
  Operation* operation = find(id);
  if (operation == nullptr) return;
  for_each_side_slice(*operation, now, [&](Transport& lane, const Operation&, Instant then) {
    lane.storage_advanced(id, then);
  });
  operation->storage_advanced(now);
  follow_up(*operation, now);
}

// The operator, for a group that has no operation here and has not failed with one.
UserId Transport::user_of(GroupId group) const {
  if (tenants_outboxes_.empty()) return kOperator;
  const auto first = operations_.lower_bound({group, 0});
  const bool is_here = first != operations_.end() && first->first.group == group;
  return is_here ? first->second->request().user : outcomes_.user_of_failed(group);
}

// In a tenant's turns an answer would wait behind that tenant's other control packets, and beside
// heavy groups those can take longer than any timeout. In the common queue, the answers to one
// tenant's many files would hold up everybody else's. So tenants' answers take turns there.
Outbox& Transport::outbox_of(UserId user, bool for_answers) {
  if (user == kOperator) return outbox_;
  if (!outbox_.on_ack) {
    outbox_.on_ack = [this](const Operation& operation, int bytes) {
      turns_.charge_for_ack(operation.request().user,
                            bytes / static_cast<double>(context_.slot_bytes));
    };
  }
  const auto ask_for_turns = [this, user, for_answers] {
    for_answers ? outbox_.serve(tenants_answers_.at(user)) : turns_.enlist(user);
  };
  auto& outboxes = for_answers ? tenants_answers_ : tenants_outboxes_;
  return outboxes.try_emplace(user, outbox_, ask_for_turns).first->second;
}

PathId Transport::send(Packet packet, const Envelope& envelope) {
  const auto& [destination, subject, user, is_repeat, is_answer] = envelope;
  if (destination >= context_.settings.shape.hosts()) return kNoPath;
  context_.steering.address_control(packet, destination);
  const PathId path = packet.path;
  Outbox& outbox =
      outbox_of(user == kOperator && subject ? user_of(subject->group) : user, is_answer);
  subject ? outbox.push_latest(std::move(packet), *subject) : outbox.push(std::move(packet));
  return path;
}

void Transport::send_datagram(Packet packet, const Envelope& envelope, Instant now) {
  const PathId path = send(std::move(packet), envelope);
  if (envelope.is_repeat) context_.steering.report_unanswered(envelope.destination, path, now);
}

// A packet for which there is no path, or none yet, is dropped here as a router would drop it.
bool Transport::transmit(Port port, Instant now, Instant start, Burst& burst) {
  context_.start = start;
  context_.port = port;
  Egress& own = ports_[port];
  const auto take_waiting = [&] {
    return burst.assign_if_any(own.control.pop_in_turn(static_cast<int>(context_.slot_bytes)));
  };
  own.is_idle = false;
  if (take_waiting()) return true;
  while (next_burst(port, now, burst)) {
    Packet& packet = burst.first();
    if (!context_.forwarders.empty()) copy_to_forwarder(burst, now);
    if (packet.segments.current().is_none()) continue;
    if (ports_.size() > 1 && !packet.is_for_a_receiver()) copy_to_other_planes(packet, now);
    if (context_.steering.plane_of(packet.path) == port) return true;
    queue_at_its_port(std::move(packet), now);
  }
  own.is_idle = !take_waiting();
  return !own.is_idle;
}

void Transport::copy_to_other_planes(const Packet& packet, Instant now) {
  const PlaneSet planes = context_.steering.take_planes_for_copies(packet);
  for (int plane = 0; plane < context_.steering.size(); ++plane) {
    if (!planes[plane]) continue;
    Packet copy = packet;
    context_.steering.paths(plane).address_control(copy, packet.destination.index());
    if (!copy.segments.current().is_none()) queue_at_its_port(std::move(copy), now);
  }
}

void Transport::queue_at_its_port(Packet packet, Instant now) {
  Egress& egress = ports_[context_.steering.plane_of(packet.path)];
  if (egress.control.push(std::move(packet), context_.timing, now)) {
    ++context_.counters.shed_messages;
  }
  if (egress.is_idle) egress.paced_until = now;
}

bool Transport::next_burst(Port port, Instant now, Burst& burst) {
  // On a link so slow that control packets fill it, data gets half of the bytes. Only data is
  // progress, so they would otherwise run out the very timeout that they are sent to watch.
  if (!outbox_.is_backlogged(now)) bytes_owed_to_data_ = 0;
  const bool is_datas_turn = bytes_owed_to_data_ > 0;
  Packet& packet = burst.first();
  if (is_datas_turn && transmit_progress(port, now, burst)) {
    // A reference or a scout only precedes the data, which must not have to wait for another turn.
    if (packet.kind == PacketKind::kData || packet.kind == PacketKind::kAck) {
      bytes_owed_to_data_ -= burst.link_bytes();
    }
    return true;
  }
  if (burst.assign_if_any(outbox_.pop(now))) {
    bytes_owed_to_data_ = std::min(bytes_owed_to_data_, 0) + packet.link_bytes();
    if (packet.kind == PacketKind::kProgressQuery) date_query(packet, now);
    return true;
  }
  return !is_datas_turn && transmit_data(port, now, burst);
}

// An acknowledgement of new data is progress for its sender, so the two take turns.
bool Transport::transmit_progress(Port port, Instant now, Burst& burst) {
  news_was_last_ = !news_was_last_ && burst.assign_if_any(outbox_.pop_news(now));
  return news_was_last_ || transmit_data(port, now, burst);
}

bool Transport::transmit_data(Port port, Instant now, Burst& burst) {
  ports_[port].paced_until = kNever;
  if (turns_.empty()) return false;

  burst.clear();
  Instant paced_until = kNever;
  const auto transmit = [&](Operation& operation) -> LinkUse {
    if (!operation.transmit(port, now, burst, paced_until)) return {operation.why_it_declined(now)};
    set_timer(operation);
    const bool is_data = burst.first().kind == PacketKind::kData;
    return {is_data ? Use::kSentData : Use::kMeasured, burst.size()};
  };
  std::optional<double> control;
  const auto send_control = [&](UserId tenant) {
    return control = transmit_control_of(tenant, burst.first(), now);
  };
  const bool has_burst = turns_.offer(transmit, std::ref(send_control));
  ports_[port].paced_until = has_burst ? kNever : paced_until;
  if (!has_burst || control) return has_burst;
  for (int packets = burst.size(); packets > 0; --packets) {
    context_.steering.in(context_.port).count_traffic(HostCableMeter::kSent, now);
  }
  return true;
}

std::optional<double> Transport::transmit_control_of(UserId tenant, Packet& packet, Instant now) {
  std::optional<Packet> control = outbox_of(tenant).pop_in_turn(now);
  if (!control) return std::nullopt;
  packet = std::move(*control);
  if (packet.kind == PacketKind::kProgressQuery) date_query(packet, now);
  // It has had a turn of the data's, and must not keep the common outbox waiting for another.
  if (bytes_owed_to_data_ > 0) bytes_owed_to_data_ -= packet.link_bytes();
  return std::min(1.0, packet.link_bytes() / static_cast<double>(context_.slot_bytes));
}

void Transport::announce(Instant now) {
  for (Announcement& announcement : announcements_) {
    if (now < announcement.due_at) continue;
    for (HostId host : announcement.hosts) {
      if (host != context_.self) send(announcement.abort, {host, {}, announcement.user});
    }
    const int round_trips = 1 << (2 * ++announcement.times_sent);
    announcement.due_at = now + round_trips * context_.timing.round_trip;
  }
  std::erase_if(announcements_,
                [](const Announcement& each) { return each.times_sent == kAnnouncements; });
  for (const Announcement& announcement : announcements_) {
    deadline_ = std::min(deadline_, announcement.due_at);
  }
}

std::vector<OperationReport> Transport::operations(Instant now, size_t most) const {
  std::vector<std::pair<Instant, OperationId>> idlest;
  idlest.reserve(operations_.size());
  for (const auto& [id, operation] : operations_) {
    idlest.emplace_back(operation->progress().anywhere(), id);
  }
  most = std::min(most, idlest.size());
  std::ranges::partial_sort(idlest, idlest.begin() + static_cast<ptrdiff_t>(most));
  idlest.resize(most);

  const LanePass pass = begin_pass();
  std::vector<OperationReport> reports;
  reports.reserve(most);
  for (const auto& [at, id] : idlest) reports.push_back(find(id)->report(now));
  return reports;
}

}  // namespace weft
