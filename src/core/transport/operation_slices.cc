// How the first lane's part of an operation keeps track of the side lanes' (side_lanes.h).

#include <algorithm>

#include "core/transport/operation.h"

namespace weft {

void Operation::tell_slices(SliceCommand::Kind kind, Instant now, HostId peer) const {
  if (has_slices()) context_.side_lanes.tell(SliceCommand{kind, request_.id, peer}, now);
}

bool Operation::ask_slices_for_status(Instant now) const {
  if (!has_slices()) return false;
  context_.side_lanes.tell(
      SliceCommand{.kind = SliceCommand::Kind::kReport, .id = request_.id, .at = now});
  return true;
}

void Operation::when_slices_have_answered(Instant now, SideLanes::Action action) const {
  if (!has_slices()) return action(now);
  context_.side_lanes.when_answered(now,
                                    [slices = slices_, action = std::move(action)](Instant then) {
                                      if (!slices->is_released) action(then);
                                    });
}

// A slice that was complete before a restart may have sent its last acknowledgement already. So it
// must be counted before any other slice can finish, or that one would not know itself the last.
void Operation::count_complete_slices(Instant now,
                                      std::function<void(const Status&, Instant)> go_on) {
  if (!has_slices()) return go_on({}, now);
  const Status claimed = claim_success_if_resumed_complete();
  if (!claimed || !slices_->may_any_be_complete) return go_on(claimed, now);
  tell_slices(SliceCommand::Kind::kClaimIfComplete, now);
  when_slices_have_answered(now, [slices = slices_, go_on = std::move(go_on)](Instant then) {
    go_on(slices->claims, then);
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

void Operation::send_data_echoes(HostId peer, Instant now) const {
  const auto is_cut = [peer](const auto& sender) {
    return sender->peer() == peer && sender->gets_nothing_through();
  };
  if (std::ranges::any_of(senders_, is_cut)) {
    const auto bytes = static_cast<uint16_t>(context_.slot_bytes);
    for (Packet& echo : context_.data_echoes.make_round(request_, peer, bytes, now)) {
      outbox_.push(std::move(echo));
    }
  }
  if (has_slices()) {
    context_.side_lanes.tell(SliceCommand{SliceCommand::Kind::kSendEchoes, request_.id, peer, now});
  }
}

SliceStatus Operation::status(Instant now) const {
  return {.advanced_at = progress_.here(),
          .is_backlogged = outbox_.is_backlogged(now),
          .acknowledged_at = acknowledged_at(),
          .bytes_left = bytes_left(),
          .awaited = awaited_peers()};
}

void Operation::for_each_side_status(const std::function<void(const SliceStatus&)>& visit) const {
  if (!has_slices()) return;
  for (const std::optional<SliceStatus>& status : slices_->statuses) {
    if (status) visit(*status);
  }
}

}  // namespace weft
