#include "core/control/switch_poller.h"

#include <algorithm>

#include "core/base/random.h"
#include "core/control/encoding.h"

namespace weft {

SwitchPoller::SwitchPoller(const Settings& settings, NodeId self, uint64_t seed)
    : timing_(settings),
      self_(self),
      is_enabled_(settings.polls_switches),
      serial_(mix(seed) >> 1) {}

void SwitchPoller::set_switches(const std::vector<NodeId>& switches) {
  std::erase_if(states_, [&](const auto& entry) {
    return !std::ranges::binary_search(switches, entry.first);
  });
  for (const NodeId node : switches) states_.try_emplace(node, State{.last_serial = serial_});
}

void SwitchPoller::poll_all(Instant now) {
  if (!is_enabled_) return;
  for (auto& [node, state] : states_) {
    state.due = now;
    state.retry = {};
  }
  deadline_ = now;
}

bool SwitchPoller::accept_answer(NodeId node, uint64_t serial) {
  State& state = states_.at(node);
  if (serial <= state.last_serial || serial > serial_) return false;
  state.last_serial = serial;
  state.liveness.note_answer();
  state.due = kNever;
  return true;
}

void SwitchPoller::expire(Instant now, Ring<ControlMessage>& outbox) {
  if (now < deadline_) return;
  deadline_ = kNever;
  for (auto& [node, state] : states_) {
    if (state.due <= now) {
      pb::Envelope envelope;
      envelope.mutable_read_counters()->set_serial(++serial_);
      outbox.push(wrap(envelope, self_, node));
      state.liveness.note_poll(now);
      state.retry = timing_.next_retry(state.retry);
      state.due = now + state.retry;
    }
    deadline_ = std::min(deadline_, state.due);
  }
}

}  // namespace weft
