// How an operation follows a schedule that is planned while it runs (growth.h).

#include <algorithm>
#include <functional>
#include <memory>
#include <tuple>

#include "core/transport/operation.h"

namespace weft {
namespace {

std::vector<int> all_that_grow(const std::vector<Stream>& streams) {
  std::vector<int> indices;
  for (int index = 0; index < std::ssize(streams); ++index) {
    if (streams[index].grows) indices.push_back(index);
  }
  return indices;
}

// A plane counts if it is among the best to any of a few peers, since each may have lost one
// itself.
double rate_of_cables(Context& context, const std::vector<HostId>& hosts) {
  constexpr size_t kPeersAsked = 4;
  Planes& planes = context.steering;
  PlaneSet in_use = planes.size() == 1 ? 1 : 0;
  for (size_t step = 0; planes.size() > 1 && step < kPeersAsked; ++step) {
    const HostId peer = hosts[step * hosts.size() / kPeersAsked];
    if (peer != context.self) in_use |= planes.rank(peer).best;
  }
  double rate = 0;
  for (int plane = 0; plane < planes.size(); ++plane) {
    if (in_use[plane]) rate += planes.in(plane).own_cable_share();
  }
  return rate;
}

}  // namespace

// A stream must have all that it had before a restart by the time that its progress is read. Any
// error is met again once the operation has started.
void Operation::catch_up_with_growth() {
  Schedule& schedule = request_.schedule;
  if (request_.is_on_side_lane) {
    const auto own = std::ranges::find_if(schedule.incoming, &Stream::grows);
    schedule.is_growing = own != schedule.incoming.end();
    if (!schedule.is_growing) return;
    for (int lane = 0; lane < own->lane; ++lane) request_.growth = request_.growth->of_next_lane();
    std::ignore = request_.growth->extend(schedule, *request_.storage);
  } else {
    // It must see which side lanes were complete, before it hands them their slices.
    for (Growth* side = request_.growth; (side = side->of_next_lane()) != nullptr;) {
      std::ignore = side->extend(schedule, *request_.storage);
    }
    std::ignore = request_.growth->extend(schedule, *request_.storage);
  }
  request_.growth->follow_cables([this] { return rate_of_cables(context_, request_.hosts); });
  for (const int index : all_that_grow(schedule.incoming)) {
    request_.storage->follow_growth(index, schedule.incoming[index]);
  }
}

Status Operation::grow(Instant now) {
  Schedule& schedule = request_.schedule;
  // Any acknowledgement may be the last that a peer needs, if it knows more of the decisions.
  if (schedule.is_growing && request_.requesters != nullptr) {
    if (Status waiting = request_.requesters->check_waiting(); !waiting) return waiting;
  }
  while (started_ && schedule.is_growing) {
    Result<ChangedStreams> changed = request_.growth->extend(schedule, *request_.storage);
    if (!changed) return changed.error();
    if (!schedule.is_growing) {
      *changed = {all_that_grow(schedule.incoming), all_that_grow(schedule.outgoing)};
    }
    if (changed->empty()) break;
    // A gate may be on a stream that is new too.
    std::vector<int> added;
    for (const int index : changed->incoming) {
      if (index < std::ssize(receivers_) && !receivers_[index].is_finished()) continue;
      make_receiver(added.emplace_back(index));
    }
    for (const int index : changed->incoming) {
      std::ranges::binary_search(added, index) ? adopt(receivers_[index])
                                               : follow_growth(receivers_[index], now);
    }
    for (const int index : changed->outgoing) follow_growth_of_sender(index, now);
    do_local_work(now);
  }
  return {};
}

// The places between are other lanes', and one may have been made before this lane took it.
void Operation::make_receiver(int index) {
  request_.storage->follow_growth(index, request_.schedule.incoming[index]);
  if (index < std::ssize(receivers_)) {
    std::destroy_at(&receivers_[index]);
    std::construct_at(&receivers_[index], context_, request_, index, saved_);
  }
  while (index >= std::ssize(receivers_)) {
    receivers_.emplace_back(context_, request_, static_cast<int>(receivers_.size()), saved_);
  }
}

void Operation::adopt(Receiver& receiver) {
  bytes_in_all_ += receiver.slots() * context_.slot_bytes;
  const auto sorted = std::ssize(by_origin_);
  enlist(receiver);
  std::ranges::inplace_merge(by_origin_, by_origin_.begin() + sorted, {},
                             std::bind_front(&Operation::origin_of, this));
  account_for_stream(receiver);
}

void Operation::follow_growth(Receiver& receiver, Instant now) {
  const bool had_all = receiver.has_all_so_far();
  bytes_in_all_ -= receiver.slots() * context_.slot_bytes;
  receiver.follow_growth();
  bytes_in_all_ += receiver.slots() * context_.slot_bytes;
  if (receiver.is_finished()) {
    account_for_stream_end(receiver, std::max(receiver.heard_at, started_at_));
    --receivers_left_;
    std::erase(gated_, &receiver);
  } else if (receiver.peer() != context_.self) {
    watch_gates(receiver);
    // Otherwise the grant goes with the acknowledgement of what is still to come.
    if (had_all) outbox_.for_acks().arrange_ack(receiver, receiver.review_limit(), now);
  } else if (had_all && !receiver.has_all_so_far()) {
    local_.push_back({&receiver});
  }
}

void Operation::follow_growth_of_sender(int index, Instant now) {
  const Stream& stream = request_.schedule.outgoing[index];
  const auto found = std::ranges::find(senders_, index, &Sender::index);
  if (found == senders_.end()) {
    // A receiver that has succeeded had all that the stream will ever hold.
    if (stream.ranges.empty() || request_.participants->delivery(index) == Delivery::kFinished) {
      return;
    }
    bytes_in_all_ += stream.length(context_.settings.slot_bytes());
    return open_sender(index, now);
  }
  Sender& sender = **found;
  bytes_in_all_ -= sender.slots() * context_.slot_bytes;
  sender.follow_growth(now);
  bytes_in_all_ += sender.slots() * context_.slot_bytes;
  review(sender, now);
}

}  // namespace weft
