// How the first lane's part of an operation keeps track of the side lanes' (side_lanes.h).

#include <algorithm>

#include "core/transport/transport.h"

namespace weft {

// They wait, since a side lane is never ready by itself, until this lane's transport starts them.
void Operation::hand_out_slices(Instant now) {
  joint_claim_ = std::make_unique<JointClaim>(request_.requesters, context_.settings.lanes);
  request_.requesters = joint_claim_.get();
  context_.side_lanes->for_each(now, [&](int number, Transport& lane, Instant then) {
    Request slice = take_slice(request_, number);
    slice.last_progress = progress_.last();
    slice.keep_progress = [&lane, id = slice.id](Instant at) { lane.note_advance({id, at}); };
    lane.submit(std::move(slice), then);
  });
}

void Operation::for_each_slice(const std::function<void(const Operation&)>& visit) const {
  visit(*this);
  if (!has_slices()) return;
  context_.side_lanes->for_each(Instant::min(), [&](int, const Transport& lane, Instant) {
    if (const Operation* slice = lane.find(request_.id)) visit(*slice);
  });
}

void Operation::send_data_echoes(HostId peer, Instant now) const {
  const auto is_cut = [peer](const auto& sender) {
    return sender->peer() == peer && sender->gets_nothing_through();
  };
  for_each_slice([&](const Operation& slice) {
    if (std::ranges::none_of(slice.senders_, is_cut)) return;
    const auto bytes = static_cast<uint16_t>(context_.slot_bytes);
    for (Packet& echo : slice.context_.data_echoes.make_round(request_, peer, bytes, now)) {
      slice.outbox_.push(std::move(echo));
    }
  });
}

Status Operation::claim_success_if_resumed_complete() {
  for (int index = 0; index < std::ssize(request_.schedule.outgoing); ++index) {
    if (!request_.schedule.outgoing[index].ranges.empty() &&
        (request_.is_file() || request_.participants->delivery(index) != Delivery::kFinished)) {
      return {};
    }
  }
  if (!std::ranges::all_of(receivers_, &Receiver::is_finished)) return {};
  has_claimed_ = true;
  return request_.requesters->claim_success();
}

// A slice that was complete before a restart may have sent its last acknowledgement already. So it
// must be counted before any other slice can finish, or that one would not know itself the last.
Status Transport::count_complete_slices(Operation& operation, Instant now) {
  if (!operation.has_slices()) return {};
  Status claimed = operation.claim_success_if_resumed_complete();
  for_each_side_slice(operation, now, [&](Transport&, Operation& slice, Instant) {
    if (claimed) claimed = slice.claim_success_if_resumed_complete();
  });
  return claimed;
}

void Transport::slice_ended(const Completion& completion, Instant now) {
  Operation* operation = find(completion.id);
  if (operation == nullptr) return;
  if (completion.status) {
    operation->progress().advance(
        std::clamp(completion.advanced_at, operation->progress().here(), now));
    return follow_up(*operation, now);
  }
  abort(completion.id.group, operation->request().hosts, completion.status.error(), now);
}

// Successes are kept as runs of sequences. A side lane that knew only of the operations that it has
// a slice of would need a run for each, and soon have to forget some.
void Transport::share_success(const Request& request) {
  constexpr size_t kSuccessesPerVisit = 256;
  if (context_.side_lanes == nullptr || request.is_file()) return;
  unshared_successes_.emplace_back(request.id, request.own_incarnation(), request.user);
  if (unshared_successes_.size() < kSuccessesPerVisit) return;
  context_.side_lanes->for_each(Instant::min(), [&](int, Transport& lane, Instant) {
    for (const auto& [each, ranks, user] : unshared_successes_) {
      lane.outcomes_.record_success(each.group, ranks, each.sequence, each.sequence, user);
    }
  });
  unshared_successes_.clear();
}

void Transport::for_each_side_slice(
    const Operation& operation, Instant now,
    const std::function<void(Transport& lane, Operation& slice, Instant now)>& action) const {
  if (!operation.has_slices()) return;
  context_.side_lanes->for_each(now, [&](int, Transport& lane, Instant then) {
    if (Operation* slice = lane.find(operation.request().id)) action(lane, *slice, then);
  });
}

// Those who have asked must hear of progress that is made after their query, on whichever lane.
void Transport::slice_advanced(const Advance& advance, Instant now) {
  Operation* operation = find(advance.id);
  if (operation == nullptr) return;
  operation->progress().advance(std::clamp(advance.at, operation->progress().here(), now));
  operation->report_progress(now);
}

}  // namespace weft
