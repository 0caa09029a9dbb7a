#include "core/transport/operation.h"

#include <algorithm>
#include <numeric>
#include <set>
#include <unordered_map>

namespace weft {
namespace {

// With no more incoming streams than this, equal shares of the receiver's room are ample.
constexpr size_t kFewStreams = 8;

// Local work is done in turns of this many slots, with packets in between.
constexpr int kLocalSlotsPerTurn = 64;

// When all hosts stall together, the first to give up spares the rest their broadcasts. So each
// shortens its timeout by a random part, up to this.
constexpr double kTimeoutSpread = 0.01;

// A sender that starts to wait is looked at within this time, and says when to look again.
constexpr int kRoundTripsUntilReview = 2;

}  // namespace

Operation::Operation(Context& context, StreamTable& streams, Outbox& outbox, StallNews& news,
                     Request request, Instant now)
    : context_(context),
      streams_(streams),
      outbox_(outbox),
      request_(std::move(request)),
      in_crowd_(context.crowd, request_.client, Crowd::kOperations),
      saved_(request_.schedule.incoming_words()),
      senders_(saved_.size()),
      progress_(request_.timeout, request_.last_progress.value_or(LastProgress{now})),
      watch_(context, news, request_, now),
      retried_at_(now),
      timeout_(QueueWatch::shortened(request_.timeout, 1 - kTimeoutSpread * context.random.unit())),
      deadline_(watch_.next_look()) {
  ++context.meter.operations;
  // Before any stream looks, so that none can wait unpolled.
  awaits_input_ = request_.storage->awaits_input();
  if (request_.growth != nullptr) catch_up_with_growth();
  for (const auto* each_way : {&request_.schedule.outgoing, &request_.schedule.incoming}) {
    for (const Stream& stream : *each_way) {
      bytes_in_all_ += stream.length(context.settings.slot_bytes());
    }
  }
  if (!request_.is_on_side_lane && has_side_lanes(request_.schedule)) {
    slices_ =
        context.side_lanes.hand_out(request_, progress_.last(), context.settings.slot_bytes(), now);
  }
  for (int index = 0; index < std::ssize(request_.schedule.incoming); ++index) {
    receivers_.emplace_back(context, request_, index, saved_);
  }
  queries_in_crowd_.emplace(
      context.crowd, request_.client, Crowd::kQueriesInRound,
      std::clamp<size_t>(std::min(receivers_.size(), request_.hosts.size() - 1), 1,
                         QueueWatch::kMostAskedAtOnce));
}

Operation::~Operation() {
  --context_.meter.operations;
  if (meter_ != nullptr && request_.is_on_side_lane) meter_->detach();
  for (const Receiver& receiver : receivers_) streams_.revoke(receiver.stream_id());
  for (const auto& sender : senders_) streams_.revoke(sender->stream_id());
}

bool Operation::is_resumed() const {
  return std::ranges::any_of(saved_, [](uint64_t saved) { return saved > 0; });
}

std::optional<HostId> Operation::peer_beyond_path_set() const {
  for (const HostId host : request_.hosts) {
    if (context_.steering.may_predate(host)) return host;
  }
  return std::nullopt;
}

void Operation::start(Instant now) {
  started_ = true;
  started_at_ = now;
  const Schedule& schedule = request_.schedule;
  if (context_.driver.receive_capacity > 0) weigh_peers();
  for (Receiver& receiver : receivers_) {
    enlist(receiver);
    if (schedule.is_incast && !receiver.has_all_so_far()) receiver.expect_data();
  }
  std::ranges::sort(by_origin_, {}, std::bind_front(&Operation::origin_of, this));

  const Participants* participants = request_.participants;

  // Gated streams may wait on one another across hosts in any order, so none can be put off. Nor
  // can any if the plan may change, since find_better_plan() must know of every stranger.
  // With pair counts only a barrier has gates, whose rounds come last and in one order everywhere.
  const bool is_gated = !gated_.empty() || std::ranges::any_of(schedule.outgoing, has_gates);
  const bool opens_all =
      schedule.has_turns || request_.relief || (is_gated && !schedule.has_pair_counts);
  for (int index = 0; index < std::ssize(schedule.outgoing); ++index) {
    if (schedule.outgoing[index].ranges.empty()) continue;
    if (participants != nullptr && participants->delivery(index) == Delivery::kFinished) {
      slots_sent_ += StreamMap(schedule.outgoing[index], context_.slot_bytes).slots();
    } else {
      opens_all ? open_sender(index, now) : unopened_.push(index);
    }
  }
  open_more_senders(now);
  for (const auto& sender : senders_) {
    if (participants != nullptr && !participants->is_known_to(sender->peer())) {
      strangers_.push_back(sender->peer());
    }
  }
  start_account(now);
  has_local_work_ = !local_.empty();
  deadline_ = now;
}

void Operation::enlist(Receiver& receiver) {
  if ((receiver.slots() > 0 || !receiver.is_finished()) && receiver.peer() != context_.self) {
    by_origin_.push_back(receiver.index());
  }
  if (receiver.is_finished()) return;
  ++receivers_left_;
  if (receiver.has_all_so_far()) return;
  if (receiver.peer() == context_.self) {
    local_.push_back({&receiver});
  } else {
    watch_gates(receiver);
  }
}

// Nobody knows yet how much a stream that grows will carry, so that counts as the busiest.
void Operation::weigh_peers() {
  if (receivers_.size() <= kFewStreams) return;
  std::unordered_map<HostId, uint64_t> slots;
  uint64_t most = 1;
  for (const Receiver& receiver : receivers_) {
    if (receiver.peer() == context_.self) continue;
    most = std::max(most, slots[receiver.peer()] += receiver.slots());
  }
  if (request_.schedule.is_growing) {
    // What is still to be planned for this lane comes from the peers whose streams grow.
    std::set<HostId> partners;
    for (const Stream& stream : request_.schedule.incoming) {
      if (stream.grows && !stream.ranges.empty()) partners.insert(stream.peer);
    }
    const Growth* later = request_.growth->of_next_lane();
    const uint64_t bytes =
        request_.growth->forecast().bytes - (later != nullptr ? later->forecast().bytes : 0);
    most = std::max(most, bytes / context_.slot_bytes / partners.size());
  }
  for (Receiver& receiver : receivers_) {
    if (request_.schedule.incoming[receiver.index()].grows) continue;
    receiver.bulk = static_cast<float>(slots[receiver.peer()]) / static_cast<float>(most);
  }
}

void Operation::watch_gates(Receiver& receiver) {
  const Stream& stream = request_.schedule.incoming[receiver.index()];
  if (!has_gates(stream)) return;
  if (!stream.grows || std::ranges::count(gated_, &receiver) == 0) gated_.push_back(&receiver);
  for (const Range& range : stream.ranges) {
    for (const Gate gate : range.gates) {
      if (!gate.is_open()) receivers_[gate.stream].holds_back_others = true;
    }
  }
}

Status Operation::claim_success_if_due() {
  const bool is_due =
      started_ && receivers_left_ == 0 && senders_.empty() && unopened_.empty() && !dissenter_;
  if (!is_due || std::exchange(has_claimed_, true) || request_.requesters == nullptr) return {};
  return request_.requesters->claim_success();
}

void Operation::end_batch(Receiver& receiver, Instant now) {
  const uint64_t saved = saved_[receiver.index()];
  const Receiver::Batch batch = receiver.end_batch(now);
  // A short message's copy is made in a moment, and the acknowledgement of that says all.
  const bool is_followed_soon = request_.is_message() && receiver.awaits_requesters() &&
                                receiver.slots() <= Ticket::kMostSlots;
  outbox_.for_acks().arrange_ack(
      receiver, is_followed_soon ? std::min(batch.need, AckNeed::kSoon) : batch.need, now);
  if (batch.new_slots > 0) {
    context_.meter.group(request_.id.group, now).received += batch.new_slots * context_.slot_bytes;
    receiver.heard_at = now;
    // An earlier daemon may have counted what lies beyond the gap at which this one has resumed.
    if (!request_.has_restarted() || receiver.has_passed_first_gap()) progress_.advance(now);
  }
  if (saved_[receiver.index()] != saved) incoming_advanced(receiver, now);
}

void Operation::storage_advanced(Instant now) {
  for (Receiver& receiver : receivers_) {
    const uint64_t saved = saved_[receiver.index()];
    receiver.review_saved();
    if (!started_) continue;
    outbox_.for_acks().arrange_ack(receiver, receiver.review_limit(), now);
    if (saved_[receiver.index()] == saved) continue;
    if (receiver.stream_id() != 0) outbox_.for_acks().arrange_ack(receiver, AckNeed::kNow, now);
    incoming_advanced(receiver, now);
  }
}

// A rank copies faster than any link carries, so this lasts a small part of the operation. One that
// has stopped is asked ever less often.
void Operation::poll_input(Instant now) {
  const Duration shortest =
      std::min<Duration>(50us + std::ssize(receivers_) * 100ns, context_.timing.round_trip);
  const Duration longest = std::min<Duration>(2ms, timeout_ / 64);
  awaits_input_ = request_.storage->awaits_input();
  storage_advanced(now);
  senders_.review_all();
  do_local_work(now);
  if (!awaits_input_) return;
  deadline_ = std::min(deadline_, now + shortest + std::min((now - started_at_) / 8, longest));
}

void Operation::incoming_advanced(Receiver& receiver, Instant now) {
  progress_.advance(now);
  if (request_.schedule.is_growing) {
    request_.growth->note_saved(receiver.index(), saved_[receiver.index()]);
  }
  if (receiver.is_finished()) {
    account_for_stream_end(receiver, now);
    --receivers_left_;
    std::erase(gated_, &receiver);
  }
  senders_.review_gated_by(receiver.index());
  if (receiver.holds_back_others) {
    for (Receiver* gated : gated_) {
      outbox_.for_acks().arrange_ack(*gated, gated->review_limit(), now);
    }
  }

  // A sender that now has data but no grant must start to worry about the grant being lost.
  deadline_ = std::min(deadline_, now + kRoundTripsUntilReview * context_.timing.round_trip);
  if (!local_.empty() && receiver.peer() != context_.self) do_local_work(now);
}

void Operation::do_local_work(Instant now) {
  int budget = kLocalSlotsPerTurn;
  for (int before = 0; budget != before && budget > 0;) {
    before = budget;
    for (auto& [receiver, awaited_stream, stuck_at] : local_) {
      if (saved_[awaited_stream] == stuck_at) continue;
      const int done = receiver->work(budget);
      budget -= done;
      if (done > 0) incoming_advanced(*receiver, now);
      if (receiver->has_all_so_far()) {
        receiver = nullptr;
      } else if (const std::optional<int> stream = receiver->blocking_stream();
                 stream && budget > 0) {
        awaited_stream = *stream;
        stuck_at = saved_[awaited_stream];
      }
    }
    std::erase_if(local_, [](const LocalWork& work) { return work.receiver == nullptr; });
  }
  has_local_work_ = budget == 0;
  if (has_local_work_) deadline_ = now;
}

Status Operation::receive_ack(Sender& sender, const Ack& ack, Instant now) {
  const bool is_first_answer = !sender.has_started();
  const Result<bool> has_advanced = sender.receive(ack, now);
  if (!has_advanced) return has_advanced.error();
  if (*has_advanced) {
    // The first answer says how far the stream has come, which an earlier daemon may have known.
    const bool is_news =
        request_.is_file() || request_.participants->record_acknowledged(sender.index(), ack.saved);
    if (is_news || !is_first_answer || sender.is_finished()) progress_.advance(now);
  }
  if (!strangers_.empty() && sender.was_accepted()) std::erase(strangers_, sender.peer());
  if (*has_advanced && request_.schedule.is_growing) {
    request_.growth->note_delivered(sender.index(), request_.schedule.outgoing[sender.index()],
                                    sender.slots_acknowledged() * context_.slot_bytes);
  }
  review(sender, now);
  return {};
}

void Operation::review(Sender& sender, Instant now) {
  if (sender.is_finished()) {
    slots_sent_ += sender.slots_received();
    streams_.revoke(sender.stream_id());
    senders_.remove(sender);
    open_more_senders(now);
  } else {
    deadline_ = std::min(deadline_, std::max(now, sender.open_due_at()));
    senders_.review(sender);
  }
}

bool Operation::transmit(Port port, Instant now, Burst& burst, Instant& paced_until) {
  Instant own_pace = kNever;
  const bool has_burst = take_burst(port, now, burst, own_pace);
  paced_until = std::min(paced_until, own_pace);
  has_burst ? account_for_burst(port, burst, now)
            : account_for_idle_port(port, own_pace != kNever, now);
  return has_burst;
}

bool Operation::take_burst(Port port, Instant now, Burst& burst, Instant& paced_until) {
  if (!strangers_.empty()) return false;
  bool is_tail_probe = false;
  Sender* const sender = senders_.first_that(context_.congestion, [&](Sender& each) {
    // While there are streams yet to open, nothing waits for the last packets of this one.
    is_tail_probe = unopened_.empty() && each.take_tail_probe(burst.first());
    return is_tail_probe || each.transmit(port, now, burst, paced_until);
  });
  if (sender == nullptr || is_tail_probe) return is_tail_probe;
  deadline_ = std::min(deadline_, now + kRoundTripsUntilReview * context_.timing.round_trip);
  if (sender->slots_unsent() == 0) open_more_senders(now);
  senders_.review(*sender);
  return true;
}

Use Operation::why_it_declined(Instant now) {
  if (!strangers_.empty()) return Use::kIdle;
  for (const auto& sender : senders_.ready()) {
    if (sender->is_unanswered() || sender->is_unknown_there() || !sender->has_data_to_send()) {
      continue;
    }
    return sender->is_blocked(now) ? Use::kBlocked : Use::kDeclined;
  }
  return Use::kIdle;
}

void Operation::gather_progress(Instant now) {
  if (request_.requesters != nullptr && request_.requesters->puts_off_timeout(now)) {
    progress_.wait_afresh(now);
  }
  if (request_.line_moved_at) {
    progress_.advance(std::max(request_.line_moved_at(), progress_.here()));
  }
  // An acknowledgement of new data is progress for its sender, but only if it arrives. So its
  // leaving counts only on a choked link, where a query that would find that out may never leave,
  // and only for as long as that sender was heard: one that waits for it keeps asking.
  const bool is_backlogged = outbox_.is_backlogged(now);
  if (is_backlogged) progress_.hear(std::min(acknowledged_at(), now));
  for_each_side_status([&](const SliceStatus& slice) {
    // Slices tell of their progress by themselves, but not of its last trifle.
    progress_.advance(std::max(std::min(slice.advanced_at, now), progress_.here()));
    if (is_backlogged || slice.is_backlogged) progress_.hear(std::min(slice.acknowledged_at, now));
  });
}

Instant Operation::acknowledged_at() const {
  Instant at = Instant::min();
  for (const Receiver& receiver : receivers_) {
    at = std::max(at, std::min(receiver.news_sent_at(), receiver.heard_at));
  }
  return at;
}

void Operation::expire(Instant now) {
  if (now < deadline_) return;
  deadline_ = kNever;
  if (!started_) return;

  if (awaits_input_) poll_input(now);
  if (has_local_work_) deadline_ = now;
  const bool is_retry = now >= std::max(progress_.here(), retried_at_) + between_retries();
  if (is_retry) {
    retried_at_ = now;
    answer_opens_again(now);
    for (const auto& sender : senders_) sender->report_any_stall(now);
    is_starved_ = std::ranges::any_of(senders_, &Sender::has_data_to_send);
  }
  wake_by(std::max(progress_.here(), retried_at_) + between_retries());
  repeat_opens(is_retry, now);
  open_more_senders(now);
}

// A peer that asks long before this host would have has a shorter timeout, which must be met too.
bool Operation::note_query(Instant now) {
  if (now - progress_.here() > timeout_ / 16) return false;
  is_starved_ = std::ranges::any_of(senders_, &Sender::has_data_to_send);
  return !request_.schedule.outgoing.empty();
}

void Operation::skip_waits() {
  for (const auto& sender : senders_) sender->skip_wait();
}

void Operation::send(Packet packet, HostId peer, const OperationId& subject) {
  context_.steering.address_control(packet, peer);
  outbox_.push_latest(std::move(packet), subject, request_.client);
}

AwaitedPeers Operation::awaited_peers() const {
  AwaitedPeers peers;
  if (dissenter_) peers[*dissenter_].disagrees = true;
  for (const Receiver& receiver : receivers_) {
    if (receiver.has_all_so_far() || receiver.awaits_requesters()) continue;
    peers[receiver.peer()].owes_data = true;
    peers[receiver.peer()].disagrees |= receiver.gets_other_payload();
  }
  std::optional<Instant> echoed_at;
  for (const auto& sender : senders_) {
    if (sender->has_delivered_all_so_far()) continue;
    AwaitedPeer& peer = peers[sender->peer()];
    peer.has_forgotten |= sender->is_forgotten_there() && !sender->is_unanswered();
    peer.ignores_opens |= sender->is_unanswered() || sender->is_unknown_there();
    peer.has_no_path |= sender->has_no_path();
    peer.lacks_data |= sender->has_data_outstanding();
    if (sender->gets_nothing_through()) {
      peer.gets_nothing = true;
      if (!echoed_at) echoed_at = context_.data_echoes.reached_majority_at(request_);
      peer.data_echoed_at = std::min(peer.data_echoed_at, *echoed_at);
    }
  }
  for_each_side_status([&](const SliceStatus& slice) {
    for (const auto& [host, peer] : slice.awaited) peers[host].add(peer);
  });
  peers.erase(context_.self);
  return peers;
}

uint64_t Operation::bytes_left() const {
  const auto slot_bytes = static_cast<int>(context_.slot_bytes);
  uint64_t left = 0;
  for (const Stream& stream : request_.schedule.outgoing) left += stream.length(slot_bytes);
  left -= slots_sent_ * slot_bytes;
  for (const auto& sender : senders_) left -= sender->slots_received() * slot_bytes;
  for (const Receiver& receiver : receivers_) {
    left += (receiver.slots() - receiver.slots_received()) * slot_bytes;
  }
  return left;
}

OperationReport Operation::report(Instant now) const {
  OperationReport report{.id = request_.id,
                         .description = request_.description,
                         .bytes_done = bytes_in_all_ - bytes_left(),
                         .bytes_in_all = bytes_in_all_,
                         .since_progress = std::max(now - progress_.anywhere(), Duration())};
  for_each_side_status([&](const SliceStatus& slice) {
    report.since_progress = std::clamp(now - slice.advanced_at, Duration(), report.since_progress);
    report.bytes_done -= slice.bytes_left;
  });

  const AwaitedPeers peers = awaited_peers();
  for (const auto& [host, peer] : peers) report.waiting_for.push_back(host);
  std::ranges::stable_sort(report.waiting_for, std::greater(), [&](HostId host) {
    const AwaitedPeer& peer = peers.at(host);
    return std::pair(peer.ignores_opens || watch_.suspects(host), peer.owes_data);
  });
  return report;
}

void Operation::report_progress(Instant now, bool is_last) {
  if (request_.keep_progress) {
    if (const std::optional<Instant> at = progress_.take_unkept()) request_.keep_progress(*at);
  }
  progress_.tell_askers(now, is_last, [&](HostId asker, const ProgressReport& report) {
    send(report.to_packet(), asker, {report.group, report.sequence});
  });
}

void Operation::flush_acks(Instant now) {
  for (Receiver& receiver : receivers_) {
    if (receiver.arranged != AckNeed::kNone) {
      outbox_.for_acks().push_last_ack(receiver, request_.client, now);
    }
  }
}

void Operation::prefetch(Prefetcher& prefetcher) const {
  fetch_ahead(senders_.ready());
  fetch_ahead(local_);
  prefetcher.follow(*request_.storage);
  prefetcher.later<&Operation::prefetch_next_streams>(*this);
}

void Operation::prefetch_next_streams(Prefetcher& prefetcher) const {
  constexpr size_t kNextSenders = 32;
  const std::span<const Senders::Entry> ready = senders_.ready();
  for (const auto& next : ready.first(std::min(ready.size(), kNextSenders))) {
    prefetcher.follow_once(*next);
  }
}

}  // namespace weft
