#include "core/transport/transport.h"

#include <fmt/core.h>

#include <algorithm>

namespace weft {
namespace {

// Each after four times as long as the one before.
constexpr int kAnnouncements = 4;

// Its answer is dated early by as long as it took to arrive, which must not include its wait here.
void date_query(Packet& packet, Instant now) {
  std::optional<ProgressQuery> query = ProgressQuery::from(packet);
  WEFT_CHECK(query.has_value());
  query->sent_at = now;
  packet.payload = query->to_packet().payload;
}

// For the same call, as far as the open says. Any other is left to be found a mismatch.
bool is_of_another_plan(const Open& open, const Request& request) {
  if (!request.relief || open.relief == *request.relief) return false;
  return open.description == request.description ||
         (open.description.empty() && open.relief.empty());
}

}  // namespace

Transport::Transport(const Settings& settings, Timing& timing, HostId self, uint64_t seed,
                     LaneSteering& steering, Observer& observer)
    : context_{.settings = settings,
               .timing = timing,
               .self = self,
               .slot_bytes = static_cast<uint64_t>(settings.slot_bytes()),
               .ack_every = static_cast<int>(settings.tuning.ack_every),
               .steering = steering,
               .observer = observer,
               .congestion = Congestion(settings, timing),
               .random = Random(seed)},
      outbox_(streams_, timing) {}

Status Transport::check(const Request& request) const {
  if (const Error* failure = outcomes_.failure_of(request.id.group)) return *failure;
  if (operations_.contains(request.id) || outcomes_.succeeded_for(request.id)) {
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
  const auto earlier = superseded_.extract(id);
  if (Status checked = check(request); !checked) return completions_.push({id, std::move(checked)});
  auto& operation = operations_[id];
  operation = std::make_unique<Operation>(context_, streams_, outbox_, std::move(request), now);
  // To change the plan is no progress, and must not put off the timeout.
  if (earlier) operation->progress() = earlier.mapped();
  deadline_ = std::min(deadline_, operation->deadline());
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
    const auto found = operations_.find(id);
    if (found != operations_.end()) start(*found->second, now);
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
  if (const auto better = operation.find_better_plan(now)) return supersede(operation, *better);
  if (const Status claimed = count_complete_slices(operation, now); !claimed) {
    return abort(id.group, request.hosts, claimed.error(), now);
  }
  for_each_side_slice(operation, now, &Transport::start);
  operation.start(now);
  if (!request.schedule.outgoing.empty()) turns_.add(operation, request);
  follow_up(operation, now);
  for (const Ticket::Name& name : context_.tickets_given.with_early_data(id)) redeem(name, now);
  for (const Packet& packet : early_opens_.take(id)) receive_open(packet, now);
}

void Transport::review_plans(Instant now) {
  for (auto next = operations_.begin(); next != operations_.end();) {
    Operation& operation = *next++->second;
    if (const auto better = operation.find_better_plan(now)) supersede(operation, *better);
  }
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
    deadline_ = std::min(deadline_, operation.deadline());
    return;
  }
  const OperationId id = request.id;
  const Instant advanced_at = operation.progress().here();
  operation.flush_acks(now);
  operation.progress().advance(now);
  operation.report_progress(now, /*is_last=*/true);
  if (Operation* next = next_in_queue(id)) next->progress().follow(operation.progress());
  outcomes_.record_success(id.group, request.own_incarnation(), id.sequence, id.sequence);
  if (!request.is_file()) success_log_.append(id, request.own_incarnation());
  completions_.push({.id = id, .advanced_at = advanced_at});
  remove(operation);
}

// A starved operation sends a packet out of turn, and beyond its share of the receiver's link. Only
// the first of a queue does: its progress counts for those behind it, and a thousand of them would
// otherwise take the link whatever their weight.
void Transport::feed_if_starved(Operation& operation) {
  if (!operation.take_starvation()) return;
  const OperationId& id = operation.request().id;
  const auto found = operations_.find(id);
  if (found != operations_.begin() && are_in_one_queue(std::prev(found)->first, id)) return;
  operation.skip_waits();
  turns_.put_first(operation, operation.request());
}

void Transport::feed_if_asked_after(Operation& operation, Instant now) {
  operation.note_query(now);
  feed_if_starved(operation);
  for_each_side_slice(operation, now, &Transport::feed_if_asked_after);
}

void Transport::remove(const Operation& operation) {
  turns_.remove(operation, operation.request());
  const OperationId id = operation.request().id;
  // Even after a success, a lane may not yet have let go of the storage.
  for_each_side_slice(operation, Instant::min(),
                      [](Transport& lane, const Operation& slice, Instant) { lane.remove(slice); });
  std::erase(waiting_, id);
  operations_.erase(id);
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
                      Instant now) {
  if (outcomes_.failure_of(group) != nullptr) return;
  announcements_.push_back({Abort{group, error}.to_packet(), hosts, now});
  deadline_ = std::min(deadline_, now);
  fail(group, error);
}

void Transport::fail(GroupId group, const Error& error) {
  if (outcomes_.failure_of(group) != nullptr) return;
  outcomes_.record_failure(group, error);
  std::erase_if(superseded_, [group](const auto& each) { return each.first.group == group; });
  for (const Operation* operation : operations_of(group)) {
    completions_.push({operation->request().id, error});
    remove(*operation);
  }
}

void Transport::forget(GroupId group) {
  for (const Operation* operation : operations_of(group)) remove(*operation);
  outcomes_.forget(group);
}

void Transport::recall_completed(GroupId group, Incarnation incarnation, uint64_t first_sequence,
                                 uint64_t last_sequence) {
  if (first_sequence > last_sequence) return;
  outcomes_.record_success(group, incarnation, first_sequence, last_sequence);
  if (context_.side_lanes == nullptr) return;
  context_.side_lanes->for_each(Instant::min(), [&](int, Transport& lane, Instant) {
    lane.recall_completed(group, incarnation, first_sequence, last_sequence);
  });
}

void Transport::keep_successes_in(SuccessLog log) {
  success_log_ = log;
  log.for_each([&](const OperationId& id, Incarnation incarnation) {
    recall_completed(id.group, incarnation, id.sequence, id.sequence);
  });
}

void Transport::storage_advanced(const OperationId& id, Instant now) {
  const auto found = operations_.find(id);
  if (found == operations_.end()) return;
  found->second->storage_advanced(now);
  follow_up(*found->second, now);
}

PathId Transport::send(Packet packet, HostId destination, std::optional<OperationId> subject) {
  if (destination >= context_.settings.shape.hosts()) return kNoPath;
  context_.steering.paths().address_control(packet, destination);
  const PathId path = packet.path;
  subject ? outbox_.push_latest(std::move(packet), *subject) : outbox_.push(std::move(packet));
  return path;
}

void Transport::send_message(HostId destination, std::span<const std::byte> body, bool is_repeat,
                             std::optional<OperationId> subject, Instant now) {
  Packet packet;
  packet.kind = PacketKind::kMessage;
  packet.length = static_cast<uint16_t>(body.size());
  packet.payload = Payload::copy_of(body);
  const PathId path = send(std::move(packet), destination, subject);
  if (is_repeat) context_.steering.report_doubt(destination, path, now);
}

void Transport::receive(const Packet& packet, Instant now, Instant arrived_at) {
  context_.arrived_at = arrived_at;
  const HostId source = packet.source.index();
  switch (packet.kind) {
    case PacketKind::kData:
    case PacketKind::kScout:
    case PacketKind::kReference:
      return receive_data(packet, now);
    case PacketKind::kAck:
      return receive_ack(packet, now);
    case PacketKind::kOpen:
      return receive_open(packet, now);
    case PacketKind::kAbort:
      if (const auto abort = Abort::from(packet)) return fail(abort->group, abort->error);
      break;
    case PacketKind::kWarning:
      if (const auto warning = StallWarning::from(packet)) {
        return receive_warning(*warning, source, now);
      }
      break;
    case PacketKind::kProgressQuery:
      if (const auto query = ProgressQuery::from(packet)) return receive_query(*query, source, now);
      break;
    case PacketKind::kProgressReport:
      if (const auto report = ProgressReport::from(packet)) {
        return receive_report(*report, source, now);
      }
      break;
    default:
      break;
  }
  ++context_.counters.rejected_packets;
}

void Transport::receive_warning(const StallWarning& warning, HostId witness, Instant now) {
  for (Operation* operation : operations_of(warning.group)) {
    operation->warnings().hear({witness, warning.culprit, warning.symptom, now});
  }
}

void Transport::warn(const Request& request, const Warning& warning) {
  for (Operation* operation : operations_of(request.id.group)) operation->warnings().say(warning);
  const Packet packet =
      StallWarning{request.id.group, warning.culprit, warning.symptom}.to_packet();
  for (HostId host : request.hosts) send(packet, host, OperationId{request.id.group});
}

// The asker may have missed the warnings, or take this host for the culprit because its ranks wait
// in another of the group's queues.
void Transport::explain_stall(GroupId group, HostId asker, Instant now) {
  for (const Operation* operation : operations_of(group)) {
    const std::optional<Warning> cause = operation->find_hold_up(now);
    if (!cause || cause->culprit == asker) continue;
    send(StallWarning{group, cause->culprit, cause->symptom}.to_packet(), asker,
         OperationId{group});
    return;
  }
}

// Of the operations up to the one asked about, that which advanced last answers. With none, this
// host's ranks are late, and that is what a timeout is for.
void Transport::receive_query(const ProgressQuery& query, HostId asker, Instant now) {
  const OperationId asked{query.group, query.sequence};
  if (outcomes_.succeeded_for(asked)) {
    send(ProgressReport{asked.group, asked.sequence, {}, /*has_succeeded=*/true, query.sent_at}
             .to_packet(),
         asker, asked);
    return;
  }
  if (const Error* failure = outcomes_.failure_of(asked.group)) {
    send(Abort{asked.group, *failure}.to_packet(), asker, OperationId{asked.group});
    return;
  }
  explain_stall(asked.group, asker, now);
  const auto first =
      operations_.lower_bound({asked.group, queue_of(asked.sequence) << kSendNumberBits});
  if (first == operations_.end() || first->first > asked) return;
  if (first->first == asked) feed_if_asked_after(*first->second, now);

  Operation* latest = first->second.get();
  for (auto next = first; next != operations_.end() && next->first <= asked; ++next) {
    next->second->follow_slices(now);
    if (next->second->progress().anywhere() > latest->progress().anywhere()) {
      latest = next->second.get();
    }
  }
  latest->progress().add_asker(asker, query, now);
  latest->report_progress(now);
}

void Transport::receive_report(const ProgressReport& report, HostId peer, Instant now) {
  const auto found = operations_.find({report.group, report.sequence});
  if (found == operations_.end()) return;
  Operation& operation = *found->second;
  operation.note_answer_from(peer, std::min(report.asked_at, now));
  if (!report.has_succeeded) {
    operation.progress().hear(std::min(report.advanced_at, now));
    operation.report_progress(now);
  } else if (operation.awaits_bytes_from(peer)) {
    // Its success says that all it sent was saved. So that went to other ranks, or another call.
    const Request& request = operation.request();
    abort(report.group, request.hosts, finished_without(peer, context_.self, request), now);
  }
}

void Transport::receive_data(const Packet& packet, Instant now) {
  const StreamTable::Holder* holder = streams_.find(packet.stream_id);
  if (holder == nullptr) {
    if (redeem_or_hold(packet, now)) return;
    holder = streams_.find(packet.stream_id);
  }
  if (holder == nullptr || holder->receiver == nullptr ||
      holder->receiver->peer() != packet.source.index()) {
    ++context_.counters.rejected_packets;
    return;
  }
  Operation& operation = *holder->operation;
  context_.steering.count_traffic(HostCableMeter::kReceived, now);
  Receiver& receiver = *holder->receiver;
  operation.receive_data(receiver, packet, now);
  // A peer may need no more than this one stream to succeed, though the operation goes on here.
  if (const Request& request = operation.request();
      receiver.is_finished() && request.requesters != nullptr) {
    const Status waiting = request.requesters->check_waiting();
    if (!waiting) return abort(request.id.group, request.hosts, waiting.error(), now);
  }
  follow_up(operation, now);
}

void Transport::receive_ack(const Packet& packet, Instant now) {
  std::array<Receipt, Ack::kMostReceipts> receipts;
  const std::optional<Ack> ack = Ack::from(packet, receipts);
  const StreamTable::Holder* holder = streams_.find(packet.stream_id);
  if (!ack || holder == nullptr || holder->sender == nullptr ||
      holder->sender->peer() != packet.source.index()) {
    ++context_.counters.rejected_packets;
    return;
  }
  Operation& operation = *holder->operation;
  if (const Status agreed = operation.receive_ack(*holder->sender, *ack, now); !agreed) {
    return abort(operation.request().id.group, operation.request().hosts, agreed.error(), now);
  }
  follow_up(operation, now);
}

void Transport::receive_open(const Packet& packet, Instant now) {
  const std::optional<Open> open = Open::from(packet);
  if (!open || packet.stream_id == 0) {
    ++context_.counters.rejected_packets;
    return;
  }
  const OperationId id{open->group, open->sequence};
  // If its data was lost, the answer must show that as a loss, and not as a restart.
  if (const Ticket* ticket =
          context_.tickets_given.find({id, packet.source.index(), open->ordinal});
      ticket != nullptr && ticket->sender_id == packet.stream_id) {
    redeem(ticket->name, now);
  }
  if (const std::optional<Incarnation> ranks = outcomes_.succeeded_for(id)) {
    return answer(packet, {.standing = Ack::Standing::kCompleted, .incarnation = *ranks}, now);
  }
  if (const Error* failure = outcomes_.failure_of(id.group)) {
    send(Abort{id.group, *failure}.to_packet(), packet.source.index(), OperationId{id.group});
    return;
  }
  const auto found = operations_.find(id);
  if (found == operations_.end() || !found->second->has_started()) {
    early_opens_.keep(id, open->ordinal, packet);
    // To deny an operation that only waits for a path set or a plan would say that its memory is
    // lost.
    if (found != operations_.end() || superseded_.contains(id)) return;
    answer(packet, {.standing = Ack::Standing::kNotSubmitted, .serial = open->serial}, now);
    return;
  }
  const Request& request = found->second->request();
  if (is_of_another_plan(*open, request)) return settle_dispute(request, *open, packet, now);
  if (const Status agreed = found->second->receive_open(*open, packet, now); !agreed) {
    abort(id.group, request.hosts, agreed.error(), now);
  }
}

// The greater plan wins. A sender of the lesser is put off, until this host's own opens, or those
// of hosts that follow it, bring it round. So is one that its sponsor may yet refuse.
void Transport::settle_dispute(const Request& request, const Open& open, const Packet& packet,
                               Instant now) {
  const HostId sender = packet.source.index();
  // The first lane settles it for all, and the open is answered then.
  if (request.is_on_side_lane && open.relief > *request.relief) {
    early_opens_.keep(request.id, open.ordinal, packet);
  }
  if (request.is_on_side_lane || open.relief < *request.relief ||
      std::ranges::count(request.hosts, sender) == 0 ||
      (!open.is_sponsored && request.sponsor_of(sender) != context_.self)) {
    return answer(packet, {.standing = Ack::Standing::kDisputed, .serial = open.serial}, now);
  }
  if (!request.participants->recognize(sender, open.incarnation)) {
    return abort(request.id.group, request.hosts, rejoined_with_old_id(sender), now);
  }
  early_opens_.keep(request.id, open.ordinal, packet);
  supersede(*operations_.at(request.id), open.relief);
}

void Transport::supersede(Operation& operation, const Relief& greater) {
  const OperationId id = operation.request().id;
  superseded_.insert_or_assign(id, operation.progress());
  completions_.push({id, Error{ErrorCode::kAborted, "its plan has been superseded"}, greater});
  remove(operation);
}

void Transport::answer(const Packet& open_packet, const Ack& ack, Instant now) {
  Packet packet = ack.to_packet();
  packet.stream_id = open_packet.stream_id;
  const HostId peer = open_packet.source.index();
  const PathId path = send(std::move(packet), peer, OperationId());  // Its stream id says enough.
  // No receiver is here to notice that its answers are being lost.
  if (open_packet.attempt > 1) context_.steering.report_doubt(peer, path, now);
}

// A packet for which there is no path, or none yet, is dropped here as a router would drop it.
std::optional<Packet> Transport::transmit(Instant now, Instant start) {
  while (true) {
    std::optional<Packet> packet = next_packet(now, start);
    if (!packet || !packet->segments.current().is_none()) return packet;
  }
}

std::optional<Packet> Transport::next_packet(Instant now, Instant start) {
  context_.start = start;
  // On a link so slow that control packets fill it, data gets half of the bytes. Only data is
  // progress, so they would otherwise run out the very timeout that they are sent to watch.
  if (!outbox_.is_backlogged(now)) bytes_owed_to_data_ = 0;
  const bool is_datas_turn = bytes_owed_to_data_ > 0;
  if (std::optional<Packet> progress = is_datas_turn ? transmit_progress(now) : std::nullopt) {
    // A reference or a scout only precedes the data, which must not have to wait for another turn.
    if (progress->kind == PacketKind::kData || progress->kind == PacketKind::kAck) {
      bytes_owed_to_data_ -= progress->link_bytes();
    }
    return progress;
  }
  if (std::optional<Packet> control = outbox_.pop(now)) {
    bytes_owed_to_data_ = std::min(bytes_owed_to_data_, 0) + control->link_bytes();
    if (control->kind == PacketKind::kProgressQuery) date_query(*control, now);
    return control;
  }
  return is_datas_turn ? std::nullopt : transmit_data(now);
}

// An acknowledgement of new data is progress for its sender, so the two take turns.
std::optional<Packet> Transport::transmit_progress(Instant now) {
  std::optional<Packet> news = news_was_last_ ? std::nullopt : outbox_.pop_news(now);
  news_was_last_ = news.has_value();
  return news ? std::move(news) : transmit_data(now);
}

std::optional<Packet> Transport::transmit_data(Instant now) {
  std::optional<Packet> packet;
  paced_until_ = kNever;
  if (turns_.empty()) return packet;

  packet.emplace();
  Instant paced_until = kNever;
  const bool has_packet = turns_.offer([&](Operation& operation) {
    if (!operation.transmit(*packet, now, paced_until)) return Turns::Use::kDeclined;
    deadline_ = std::min(deadline_, operation.deadline());
    return packet->kind == PacketKind::kData ? Turns::Use::kSentData : Turns::Use::kMeasured;
  });
  paced_until_ = has_packet ? kNever : paced_until;
  if (has_packet) {
    context_.steering.count_traffic(HostCableMeter::kSent, now);
  } else {
    packet.reset();
  }
  return packet;
}

void Transport::expire(Instant now) {
  outbox_.expire(now);
  if (now >= paced_until_) paced_until_ = kNever;
  if (now < deadline_) return;

  for (auto next = operations_.begin(); next != operations_.end();) {
    const OperationId id = next->first;
    Operation& operation = *next->second;
    operation.follow_slices(now);
    if (Operation* behind = next_in_queue(id)) behind->progress().follow(operation.progress());
    if (const Status alive = operation.expire(now); alive) {
      if (const auto warning = operation.warning_due(now)) warn(operation.request(), *warning);
      feed_if_starved(operation);
      follow_up(operation, now);
    } else {
      abort(id.group, operation.request().hosts, alive.error(), now);
    }
    next = operations_.upper_bound(id);
  }

  deadline_ = kNever;
  for (const auto& [id, operation] : operations_) {
    deadline_ = std::min(deadline_, operation->deadline());
  }
  announce(now);
}

void Transport::announce(Instant now) {
  for (Announcement& announcement : announcements_) {
    if (now < announcement.due_at) continue;
    for (HostId host : announcement.hosts) {
      if (host != context_.self) send(announcement.abort, host);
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

std::vector<OperationReport> Transport::operations(Instant now) const {
  std::vector<OperationReport> reports;
  for (const auto& [id, operation] : operations_) reports.push_back(operation->report(now));
  return reports;
}

}  // namespace weft
