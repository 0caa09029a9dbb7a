#include "core/health/neighbour.h"

#include <algorithm>

#include "core/wire/messages.h"

namespace weft {
namespace {

// Repeats come at full pace this often before they slow down for a neighbour that seems dead.
constexpr int kQuickRepeats = 4;

}  // namespace

bool Neighbour::receive(const Packet& packet, Instant now) {
  const std::optional<Notice> notice = Notice::from(packet);
  if (!notice || packet.source != other_) return false;

  // Versions make this safe even if the notice is a replay.
  for (const LinkState& state : notice->states) table_.merge(state, now);

  if (notice->incarnation != other_incarnation_) {
    other_incarnation_ = notice->incarnation;
    heard_ = sent_ = acknowledged_ = 0;
    owes_notice_ = true;
  }
  if (notice->after <= heard_) heard_ = std::max(heard_, notice->up_to);
  owes_notice_ |= notice->wants_answer;

  if (notice->your_incarnation == incarnation_) {
    acknowledged_ = std::min(notice->acknowledged, sent_);
    caught_up_ |= notice->complete && heard_ >= notice->up_to;
  }
  if (!awaits_answer()) {
    repeat_at_ = kNever;
    repeats_ = 0;
  } else if (repeat_at_ == kNever) {
    repeat_at_ = now + timing_.notice_repeat;
  }
  return true;
}

std::optional<Packet> Neighbour::transmit(bool informed, Instant now) {
  if (now >= repeat_at_) {
    sent_ = acknowledged_;
    ++repeats_;
  } else if (!has_news()) {
    return std::nullopt;
  } else if (sent_ < table_.latest_change()) {
    repeats_ = 0;
  }

  Notice notice{.incarnation = incarnation_,
                .your_incarnation = other_incarnation_,
                .after = sent_,
                .acknowledged = heard_};
  notice.states = table_.changes_since(sent_, Notice::kMostStates);
  notice.up_to = sent_;
  notice.complete = informed && sent_ == table_.latest_change();
  notice.wants_answer = !notice.states.empty() || now >= repeat_at_ || other_incarnation_ == 0;
  owes_notice_ = false;

  if (!awaits_answer()) {
    repeat_at_ = kNever;
  } else if (notice.wants_answer || repeat_at_ == kNever) {
    const int doublings = std::clamp(repeats_ - kQuickRepeats, 0, 20);
    repeat_at_ = now + std::min(timing_.notice_repeat * (1 << doublings), timing_.keepalive);
  }

  Packet packet = notice.to_packet();
  packet.source = self_;
  packet.destination = other_;
  packet.segments = {{other_}};
  return packet;
}

}  // namespace weft
