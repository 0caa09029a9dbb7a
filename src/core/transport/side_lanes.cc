#include "core/transport/side_lanes.h"

#include <algorithm>
#include <utility>

namespace weft {
namespace {

std::vector<Stream> take_streams(std::vector<Stream>& streams, int lane) {
  std::vector<Stream> taken(streams.size());
  for (size_t index = 0; index < streams.size(); ++index) {
    if (streams[index].lane == lane) taken[index] = std::exchange(streams[index], {});
  }
  return taken;
}

// False if the slice surely has something left to do, as it has unless it is empty or was resumed.
bool may_be_complete(const Request& slice, int slot_bytes) {
  const Schedule& schedule = slice.schedule;
  for (int index = 0; index < std::ssize(schedule.outgoing); ++index) {
    if (!schedule.outgoing[index].ranges.empty() &&
        slice.participants->delivery(index) != Delivery::kFinished) {
      return false;
    }
  }
  for (int index = 0; index < std::ssize(schedule.incoming); ++index) {
    if (slice.storage->saved(index) < schedule.incoming[index].length(slot_bytes)) return false;
  }
  return true;
}

}  // namespace

void AwaitedPeer::add(const AwaitedPeer& on_other_lane) {
  disagrees |= on_other_lane.disagrees;
  has_forgotten |= on_other_lane.has_forgotten;
  ignores_opens |= on_other_lane.ignores_opens;
  has_no_path |= on_other_lane.has_no_path;
  owes_data |= on_other_lane.owes_data;
  lacks_data |= on_other_lane.lacks_data;
  gets_nothing |= on_other_lane.gets_nothing;
  data_echoed_at = std::min(data_echoed_at, on_other_lane.data_echoed_at);
}

void SideLanes::connect(LaneChannel& channel, int lanes) {
  channel_ = &channel;
  answers_.resize(lanes - 1);
}

// They wait, since a side lane is never ready by itself, until the first lane starts them.
std::shared_ptr<SideSlices> SideLanes::hand_out(Request& request, const LastProgress& last_progress,
                                                int slot_bytes, Instant now) {
  const int lanes = static_cast<int>(answers_.size()) + 1;
  auto slices = slices_[request.id] = std::make_shared<SideSlices>(request.requesters, lanes);
  request.requesters = &slices->joint_claim;
  for (int lane = 1; lane < lanes; ++lane) {
    Request slice = take_slice(request, lane);
    slice.last_progress = last_progress;
    slices->may_any_be_complete |= may_be_complete(slice, slot_bytes);
    channel_->post(lane, std::move(slice), now);
  }
  return slices;
}

void SideLanes::release(const OperationId& id) {
  std::shared_ptr<SideSlices> slices = std::move(slices_.extract(id).mapped());
  slices->is_released = true;
  leaving_.push({questions_ + 1, std::move(slices)});
  tell(SliceCommand{SliceCommand::Kind::kRelease, id});
}

void SideLanes::tell(const LaneCommand& command, Instant now) {
  const auto* for_slices = std::get_if<SliceCommand>(&command);
  if (for_slices != nullptr && for_slices->needs_answer()) ++questions_;
  for (int lane = 1; lane <= std::ssize(answers_); ++lane) channel_->post(lane, command, now);
}

// Successes are kept as runs of sequences. A side lane that knew only of the operations that it has
// a slice of would need a run for each, and soon have to forget some.
void SideLanes::share(const SuccessRun& success) {
  constexpr size_t kSuccessesPerCommand = 256;
  if (empty()) return;
  unshared_.push_back(success);
  if (unshared_.size() == kSuccessesPerCommand) tell(RecordSuccesses{std::exchange(unshared_, {})});
}

// An id is handed out again only after its release has been answered, so no answer is taken for
// that of a later operation.
void SideLanes::hear(int lane, SliceAnswer answer) {
  if (const auto found = slices_.find(answer.id); found != slices_.end()) {
    SideSlices& slices = *found->second;
    if (answer.to == SliceCommand::Kind::kReport) {
      slices.statuses[lane - 1] = std::move(answer.status);
    }
    if (slices.claims) slices.claims = std::move(answer.claim);
  }
  ++answers_[lane - 1];
  answered_by_all_ = std::ranges::min(answers_);
  while (!leaving_.empty() && have_answered(leaving_.front().first)) leaving_.pop();
}

void SideLanes::when_answered(Instant now, Action action) {
  if (have_answered(questions_)) return action(now);
  waiting_.push({questions_, now, std::move(action)});
}

void SideLanes::expire(Instant now) {
  while (deadline() != kNever) waiting_.pop().action(now);
}

bool has_side_lanes(const Schedule& schedule) {
  const auto is_aside = [](const Stream& stream) { return stream.lane > 0; };
  return std::ranges::any_of(schedule.incoming, is_aside) ||
         std::ranges::any_of(schedule.outgoing, is_aside);
}

Request take_slice(Request& request, int lane) {
  std::vector<Stream> outgoing = std::exchange(request.schedule.outgoing, {});
  std::vector<Stream> incoming = std::exchange(request.schedule.incoming, {});
  Request slice = request;
  slice.is_on_side_lane = true;
  if (!slice.meters.empty()) slice.meters = slice.meters.subspan(lane);
  slice.schedule.outgoing = take_streams(outgoing, lane);
  slice.schedule.incoming = take_streams(incoming, lane);
  request.schedule.outgoing = std::move(outgoing);
  request.schedule.incoming = std::move(incoming);
  return slice;
}

}  // namespace weft
