#include "core/control/poller.h"

#include <algorithm>

#include "core/base/random.h"
#include "core/control/encoding.h"
#include "core/control/plan_encoding.h"

namespace weft {
namespace {

constexpr int kPollsInBurst = 64;
constexpr size_t kMostPastIncarnations = 256;
constexpr size_t kMostPlansRemembered = 64;
constexpr int kPacketsOfFullReport = 4;
constexpr uint64_t kPollsWithPages = 3;

// Every host knows the states of the links, so a new controller need ask only a few for them.
constexpr int kHostsPerLinkReport = 8;

// They only explain errors, which is not worth a poll of several packets.
constexpr int kMostRefusedHostsInPoll = 256;

}  // namespace

Poller::Poller(const Settings& settings, NodeId self, uint64_t seed, ConfigPublisher& publisher,
               Instant now)
    : shape_(settings.shape),
      timing_(settings),
      self_(self),
      settings_digest_(digest_of(settings.as_written)),
      publisher_(publisher),
      states_(shape_.hosts()),
      window_(shape_.hosts(), timing_.poll_spacing),
      next_burst_(now),
      next_plan_request_(now),
      serial_(mix(seed) >> 1) {}

void Poller::set_hosts(std::vector<NodeId> hosts, Instant now) {
  for (const NodeId node : hosts_) {
    if (std::ranges::binary_search(hosts, node)) continue;
    set_heard(node, false);
    schedule(node, kNever);
    states_[node.index()] = {};
    refused_.erase(node);
    yet_to_show_config_.erase(node);
  }
  size_t turn = 0;
  for (const NodeId node : hosts) {
    if (std::ranges::binary_search(hosts_, node)) continue;
    states_[node.index()].last_serial = serial_;
    if (node.index() % kHostsPerLinkReport == 0) {
      states_[node.index()].wanted_report = ReportRequest::in_turn(
          turn++, hosts.size() / kHostsPerLinkReport, hosts.size(), /*is_brief=*/true);
    }
    yet_to_show_config_.insert(node);
    if (!roll_.empty()) roll_.insert(node);
    schedule(node, now);
  }
  hosts_ = std::move(hosts);
  for (const NodeId node : std::set(roll_)) {
    if (!std::ranges::binary_search(hosts_, node)) strike_off_roll(node, now);
  }
}

void Poller::receive_page(NodeId node, const pb::PlanPage& page) {
  const PollState& state = states_[node.index()];
  if (!state.has_other_cabling || page.incarnation() != state.incarnation) return;
  if (std::optional<std::string> plan = arriving_.add(page)) arrived_plan_ = std::move(*plan);
}

// A hello may be a replay, so it admits nobody: it only brings the next poll forward.
void Poller::note_start(NodeId node, uint64_t incarnation, Instant now) {
  PollState& state = states_[node.index()];
  if (state.past_incarnations.contains(incarnation)) return;
  if (incarnation != state.incarnation) set_incarnation(node, incarnation);
  state.owed_config = true;
  if (needs_poll(node) || !state.heard) poll_soon(node, now);
}

bool Poller::receive_answer(NodeId node, const pb::Answer& answer, Instant now) {
  PollState& state = states_[node.index()];
  if (answer.serial() <= state.last_serial || answer.serial() > serial_) return false;
  state.last_serial = answer.serial();
  state.liveness.note_answer();
  window_.release(node.index());
  next_burst_ = window_.opens_at(now);

  calls_.take_answer(
      node.index(), answer,
      answer.incarnation() == state.incarnation && answer.serial() > state.serial_at_incarnation);
  const bool was_heard = state.heard;
  if (answer.incarnation() != state.incarnation) {
    if (state.past_incarnations.size() == kMostPastIncarnations) state.past_incarnations.clear();
    if (answer.serial() > state.serial_at_incarnation) {
      state.past_incarnations.insert(state.incarnation);
    }
    state.past_incarnations.erase(answer.incarnation());
    set_incarnation(node, answer.incarnation());
    state.owed_config = true;
  }
  const bool had_other_cabling = state.has_other_cabling;
  if (answer.has_config() || answer.version() == 0) {
    take_copy(node, read_config(answer.config(), shape_));
  } else if (answer.version() > publisher_.draft().version) {
    set_heard(node, false);
  }
  state.version = answer.version();
  state.plan_digest = answer.plan_digest();
  note_parts(state.plan_digest, {answer.plan_parts().begin(), answer.plan_parts().end()});
  state.protocols = read_protocols(answer.protocols());
  state.is_another_host =
      answer.has_host_key() && answer.host_key() != publisher_.topology().label_of(node).key();
  if (state.heard && can_join(node)) publisher_.admit(node.index());
  choose_protocol();
  follow_doubt(node, answer, now);
  if (!state.protocols.overlaps(acceptable_protocols())) refused_.insert(node);
  const bool needs_fuller_report = answer.telemetry().scope().is_brief() && state.wanted_report &&
                                   !state.wanted_report->is_brief;
  if (answer.has_telemetry() && !needs_fuller_report) state.wanted_report.reset();
  if (const uint64_t number = answer.telemetry().traffic_number()) state.traffic_seen = number;
  if (answer.has_telemetry()) state.uptime_seen = answer.telemetry().uptime_seconds();
  if (answer.has_trace() && state.trace_to_leaf == answer.trace().leaf()) {
    state.trace_to_leaf.reset();
  }
  if (answer.serial() > state.serial_at_cable_test) state.cables_to_test.clear();

  // If the node was just sent all that it lacks, the next poll waits for the retry timer. Otherwise
  // a node that rejects the config would be polled in a tight loop.
  const bool has_more = can_update(node) && state.offered_version != publisher_.published().version;
  if (!needs_poll(node)) {
    state.retry = {};
    schedule(node, kNever);
  } else if (has_more || needs_fuller_report || calls_.awaits(node.index()) ||
             was_heard != state.heard || had_other_cabling != state.has_other_cabling) {
    poll_soon(node, now);
  } else if (state.due == kNever) {
    schedule(node, now + timing_.first_retry);
  }
  return true;
}

void Poller::set_incarnation(NodeId node, uint64_t incarnation) {
  states_[node.index()].incarnation = incarnation;
  states_[node.index()].serial_at_incarnation = serial_;
  states_[node.index()].traffic_seen = 0;
  states_[node.index()].uptime_seen = 0;
  states_[node.index()].doubt = PollState::Doubt::kNone;
  set_heard(node, false);
}

// Earlier answers do not count: those hosts may have left for another fabric since. Hosts that
// doubt at the same time share one roll, so a new fabric costs each host one more poll.
void Poller::follow_doubt(NodeId node, const pb::Answer& answer, Instant now) {
  PollState& state = states_[node.index()];
  if (!answer.doubts_fabric()) {
    state.doubt = PollState::Doubt::kNone;
  } else if (CablingVersion::from_bits(answer.known_cabling())
                 .is_after(publisher_.topology().version())) {
    state.doubt = PollState::Doubt::kAwaitsCabling;
  } else if (state.doubt <= PollState::Doubt::kAwaitsCabling) {
    state.doubt = PollState::Doubt::kAwaitsRoll;
    if (roll_.empty()) {
      roll_.insert(hosts_.begin(), hosts_.end());
      distribute(now);
    }
  }
  if (!state.is_another_host && state.doubt != PollState::Doubt::kAwaitsCabling) {
    strike_off_roll(node, now);
  }
}

void Poller::strike_off_roll(NodeId node, Instant now) {
  if (roll_.erase(node) == 0 || !roll_.empty()) return;
  for (const NodeId host : hosts_) {
    PollState::Doubt& doubt = states_[host.index()].doubt;
    if (doubt == PollState::Doubt::kAwaitsRoll) doubt = PollState::Doubt::kIsBorneOut;
  }
  distribute(now);
}

void Poller::take_copy(NodeId node, const std::optional<FabricConfig>& copy) {
  PollState& state = states_[node.index()];
  state.has_other_cabling = copy && !publisher_.learn(*copy, arrived_plan_);
  set_heard(node, !state.has_other_cabling);
  if (!state.heard || std::exchange(state.has_shown_config, true)) return;
  yet_to_show_config_.erase(node);
  // One of this term's own, which another host may have passed on, shows nothing.
  if (copy && copy->epoch() != publisher_.published().epoch()) ++copies_found_;
}

void Poller::note_mismatch(NodeId node, std::string how, Instant now) {
  Liveness& liveness = states_[node.index()].liveness;
  liveness.mismatch = std::move(how);
  liveness.mismatch_at = now;
  if (!roll_.empty() && roll_.insert(node).second) poll_soon(node, now);
}

ProtocolRange Poller::acceptable_protocols() const {
  const ProtocolRange protocols = publisher_.protocols();
  const uint8_t chosen = publisher_.draft().protocol;
  return chosen == 0 ? protocols : ProtocolRange{chosen, chosen};
}

// A fabric moves to a newer protocol only once every host of the plan, even one that has not joined
// yet, is known to follow.
void Poller::choose_protocol() {
  uint8_t newest = publisher_.protocols().newest;
  // This runs for every answer, so it looks first at the host that stood in the way last time.
  for (size_t left = hosts_.size(); left > 0; --left, ++last_laggard_) {
    const PollState& state = state_of(hosts_[last_laggard_ %= hosts_.size()]);
    newest = state.heard ? std::min(newest, state.protocols.newest) : 0;
    if (newest <= publisher_.draft().protocol) return;
  }
  if (publisher_.protocols().contains(newest)) publisher_.raise_protocol(newest);
}

void Poller::distribute(Instant now) {
  for (const NodeId node : hosts_) {
    if (needs_poll(node)) poll_soon(node, now);
  }
}

void Poller::ask_for_telemetry(NodeId node, ReportRequest request, Instant now) {
  std::optional<ReportRequest>& wanted = states_[node.index()].wanted_report;
  request.is_brief &= !wanted || wanted->is_brief;
  wanted = request;
  if (states_[node.index()].due == kNever && needs_poll(node)) poll_soon(node, now);
}

void Poller::ask_for_trace(HostId host, LeafId leaf, Instant now) {
  states_[host].trace_to_leaf = leaf;
  poll_soon(NodeId::host(host), now);
}

void Poller::ask_for_test(NodeId node, Link cable, uint64_t test_id, Instant now) {
  PollState& state = states_[node.index()];
  cable_test_id_ = test_id;
  state.serial_at_cable_test = serial_;
  if (std::ranges::count(state.cables_to_test, cable.bits()) == 0) {
    state.cables_to_test.push_back(cable.bits());
  }
  if (state.due == kNever) poll_soon(node, now);
}

void Poller::ask_about_calls(pb::CallQuery query, const std::vector<NodeId>& hosts, Instant now) {
  std::set<HostId> asked;
  for (const NodeId host : hosts) {
    if (!std::ranges::binary_search(hosts_, host)) continue;
    asked.insert(host.index());
    poll_soon(host, now);
  }
  calls_.begin(std::move(query), std::move(asked), serial_);
}

bool Poller::is_in_sync(NodeId node) const {
  const PollState& state = states_[node.index()];
  return can_update(node) && state.version == publisher_.published().version &&
         state.plan_digest == publisher_.published().plan_digest;
}

bool Poller::can_update(NodeId node) const {
  const FabricConfig& config = publisher_.published();
  const PollState& state = states_[node.index()];
  return state.heard && can_join(node) && config.version != 0 && state.version <= config.version &&
         config.has_member(node.index()) && config.plan_digest == publisher_.draft().plan_digest &&
         !publisher_.has_losers_to_keep() && !state.awaits_agreement();
}

bool Poller::needs_config(NodeId node) const {
  const PollState& state = states_[node.index()];
  return can_update(node) &&
         (state.owed_config || state.doubt == PollState::Doubt::kIsBorneOut || !is_in_sync(node));
}

bool Poller::needs_poll(NodeId node) const {
  const PollState& state = states_[node.index()];
  // Even a host that seems never to have joined is polled until it answers. This controller may
  // have lost its disk, and a host that an earlier one admitted will not say hello again.
  if (!state.heard) return true;
  if (state.wanted_report || state.trace_to_leaf || roll_.contains(node)) return true;
  if (!state.cables_to_test.empty() || calls_.awaits(node.index())) return true;
  if (state.doubt == PollState::Doubt::kAwaitsCabling) return true;
  // It was refused, and the fabric has since come to speak its protocol.
  if (can_join(node) && !publisher_.draft().has_member(node.index())) return true;
  return needs_config(node);
}

Instant Poller::deadline() const {
  return poll_queue_.empty() ? kNever : std::max(poll_queue_.begin()->first, next_burst_);
}

void Poller::expire(Instant now, Ring<ControlMessage>& outbox) {
  if (now < next_burst_) return;
  std::erase_if(refused_, [this](NodeId host) {
    return state_of(host).protocols.overlaps(acceptable_protocols());
  });
  int polls = 0;
  while (polls < kPollsInBurst && !poll_queue_.empty() && poll_queue_.begin()->first <= now &&
         window_.opens_at(now) <= now) {
    const NodeId node = poll_queue_.begin()->second;
    if (needs_poll(node)) {
      send_poll(node, now, outbox);
      ++polls;
    } else {
      schedule(node, kNever);
    }
  }
  next_burst_ = window_.opens_at(now);
}

void Poller::send_poll(NodeId node, Instant now, Ring<ControlMessage>& outbox) {
  PollState& state = states_[node.index()];
  pb::Envelope envelope;
  pb::Poll& poll = *envelope.mutable_poll();
  poll.set_serial(++serial_);
  poll.set_incarnation(state.incarnation);
  poll.set_wants_config(!state.heard);
  // Every host is likely to hold the same plan, so they are asked one at a time. One that has
  // stopped answering must not use up the turn.
  if (state.has_other_cabling && state.liveness.unanswered_polls == 0 &&
      now >= next_plan_request_) {
    poll.set_wants_plan(true);
    next_plan_request_ = now + timing_.first_retry / 2;
  }
  write_protocols(acceptable_protocols(), *poll.mutable_acceptable_protocols());
  for (const NodeId host : refused_) {
    if (poll.refused_hosts_size() == kMostRefusedHostsInPoll) break;
    poll.add_refused_hosts(host.index());
  }
  int packets = ask_for_report(state, poll) + calls_.add_query(node.index(), poll);
  if (state.trace_to_leaf) poll.set_trace_to_leaf(*state.trace_to_leaf);
  if (!state.cables_to_test.empty()) {
    pb::CableTest& test = *poll.mutable_cable_test();
    test.set_id(cable_test_id_);
    test.mutable_cables()->Add(state.cables_to_test.begin(), state.cables_to_test.end());
  }
  if (needs_config(node)) {
    poll.set_every_host_agrees(state.doubt == PollState::Doubt::kIsBorneOut);
    packets += offer_config(node, poll, outbox);
  }
  outbox.push(wrap(envelope, self_, node));

  window_.hold(node.index(), packets, now);
  state.liveness.note_poll(now);
  state.retry = timing_.next_retry(state.retry);
  schedule(node, now + state.retry);
}

// Returns about how many packets the answer will take.
int Poller::ask_for_report(const PollState& state, pb::Poll& poll) const {
  if (!state.wanted_report) return 1;
  poll.set_wants_telemetry(true);
  pb::ReportScope& scope = *poll.mutable_scope();
  scope.set_share(state.wanted_report->share);
  scope.set_shares(state.wanted_report->shares);
  scope.set_settings_digest(settings_digest_);
  scope.set_is_brief(state.wanted_report->is_brief);
  scope.set_uptime_seen(state.uptime_seen);
  if (scope.is_brief()) return 1;
  scope.set_most_traffic_links(most_traffic_links(hosts_.size()));
  scope.set_traffic_seen(state.traffic_seen);
  return state.liveness.unanswered_polls == 0 ? kPacketsOfFullReport : 1;
}

// Returns how many packets that adds.
int Poller::offer_config(NodeId node, pb::Poll& poll, Ring<ControlMessage>& outbox) {
  const FabricConfig& config = publisher_.published();
  if (offered_.version() != config.version) {
    if (offered_.plan_digest() != config.plan_digest) {
      pages_for_.clear();
      note_parts(config.plan_digest, part_digests_of(publisher_.plan_bytes()));
    }
    offered_.Clear();
    write_config(config, offered_);
  }
  *poll.mutable_config() = offered_;
  PollState& state = states_[node.index()];
  state.offered_version = config.version;
  state.owed_config = false;
  size_t packets = offered_.ByteSizeLong() / kPlanPageBytes;
  if (state.plan_digest == config.plan_digest) return static_cast<int>(packets);

  const auto parts = parts_of_.find(state.plan_digest);
  const std::string& plan = publisher_.plan_bytes();
  const auto made = parts == parts_of_.end()
                        ? pages_for_.try_emplace(0, plan)
                        : pages_for_.try_emplace(parts->first, plan, parts->first, parts->second);
  const PlanPages& pages = made.first->second;
  // A long plan for each dead host, every second, would crowd out the polls of the living.
  if (pages.size() == 1 || state.liveness.unanswered_polls < kPollsWithPages) {
    // A small socket loses the end of every burst, so each begins somewhere else.
    const size_t first = mix(serial_) % pages.size();
    for (size_t count = 0; count < pages.size(); ++count) {
      const size_t number = (first + count) % pages.size();
      outbox.push(wrap(pages.page(number, config.version, state.incarnation), self_, node));
    }
    packets += pages.size();
  }
  return static_cast<int>(packets);
}

void Poller::note_parts(uint64_t plan_digest, std::vector<uint64_t> parts) {
  if (parts.empty() || parts_of_.contains(plan_digest)) return;
  if (parts_of_.size() == kMostPlansRemembered) {
    parts_of_.clear();
    pages_for_.clear();
  }
  parts_of_[plan_digest] = std::move(parts);
}

void Poller::set_heard(NodeId node, bool heard) {
  PollState& state = states_[node.index()];
  hosts_heard_ += int{heard} - int{state.heard};
  state.heard = heard;
  if (!heard) state.offered_version = 0;
}

void Poller::schedule(NodeId node, Instant due) {
  PollState& state = states_[node.index()];
  poll_queue_.erase({state.due, node});
  state.due = due;
  if (due != kNever) poll_queue_.emplace(due, node);
}

void Poller::poll_soon(NodeId node, Instant now) {
  PollState& state = states_[node.index()];
  state.retry = {};
  if (state.due > now) schedule(node, now);
}

}  // namespace weft
