// What an operation tells the account of its call. None of this changes what it does.

#include <algorithm>

#include "core/transport/operation.h"

namespace weft {

// In a schedule that names phases, a stream without a name is a token of no interest.
const char* Operation::phase_of(const Receiver& receiver) const {
  if (receiver.peer() == context_.self) return nullptr;
  return names_phases_ ? request_.schedule.incoming[receiver.index()].phase : "all has arrived";
}

void Operation::start_account(Instant now) {
  if (meter_ == nullptr) return;
  meter_->attach(context_.meter, now);
  meter_->forget_streams();
  names_phases_ = std::ranges::any_of(request_.schedule.incoming,
                                      [](const Stream& stream) { return stream.phase != nullptr; });
  for (const Receiver& receiver : receivers_) account_for_stream(receiver);
  const bool sends = !senders_.empty() || !unopened_.empty();
  meter_->note_all_ports(sends ? Activity::kHost : Activity::kNothingLeft, CallMeter::kNobody, now);
}

void Operation::account_for_stream(const Receiver& receiver) {
  const char* phase = phase_of(receiver);
  if (meter_ != nullptr && phase != nullptr && !receiver.is_finished()) {
    meter_->expect_stream(phase);
  }
}

void Operation::account_for_stream_end(const Receiver& receiver, Instant now) {
  const char* phase = phase_of(receiver);
  if (meter_ != nullptr && phase != nullptr) meter_->note_stream_ended(phase, receiver.peer(), now);
}

void Operation::account_for_burst(Port port, const Burst& burst, Instant now) {
  const int bytes = burst.first().carries_application_bytes() ? burst.link_bytes() : 0;
  context_.meter.group(request_.id.group, now).sent += bytes;
  if (meter_ != nullptr) meter_->note_sent(port, bytes, now);
}

// Of many senders that wait, the first in line stands for all, since a search would cost as much as
// the packet that was not sent.
void Operation::account_for_idle_port(Port port, bool is_paced, Instant now) {
  using enum Activity;
  if (meter_ == nullptr) return;
  if (!strangers_.empty()) return meter_->note_all_ports(kPeer, strangers_.front(), now);
  const auto is_unheard = [](const Sender& sender) {
    return !sender.has_started() || sender.is_unanswered() || sender.is_unknown_there();
  };
  for (const auto& ready : senders_.ready()) {
    if (is_unheard(*ready) || !ready->has_data_to_send()) continue;
    return meter_->note_port(port, is_paced ? kPacer : kWindow, ready->peer(), now);
  }
  for (const auto& ready : senders_.ready()) {
    if (is_unheard(*ready)) return meter_->note_all_ports(kPeer, ready->peer(), now);
  }
  const auto first =
      std::ranges::find_if(senders_, [](const auto& each) { return each->slots_unsent() > 0; });
  if (first == senders_.end()) return meter_->note_all_ports(kNothingLeft, CallMeter::kNobody, now);
  const Sender& sender = **first;
  if (is_unheard(sender)) return meter_->note_all_ports(kPeer, sender.peer(), now);
  if (sender.lacks_grant()) return meter_->note_all_ports(kGrant, sender.peer(), now);

  // A reduction on this host waits in its turn, for an operand.
  std::optional<int> stream = sender.awaited_stream();
  if (stream && receivers_[*stream].peer() == context_.self) {
    const auto work = std::ranges::find(local_, &receivers_[*stream], &LocalWork::receiver);
    const bool is_stuck = work != local_.end() && saved_[work->awaited_stream] == work->stuck_at;
    stream = is_stuck ? std::optional(work->awaited_stream) : std::nullopt;
  }
  meter_->note_all_ports(kInputs, stream ? receivers_[*stream].peer() : CallMeter::kNobody, now);
}

}  // namespace weft
