#include "core/control/leader_term.h"

#include <fmt/core.h>

#include "core/base/rounding.h"
#include "core/control/encoding.h"
#include "core/control/last_paths.h"
#include "core/control/mismatches.h"
#include "core/topology/planner.h"

namespace weft {
namespace {

// Telemetry costs the same however large the fabric is: more hosts are each asked less often.
constexpr size_t kHostsInSweep = 256;

// In a larger fabric, traffic and losses come only with the sweeps.
constexpr size_t kMostHostsInFullRefresh = 2048;

// Ten minutes at the usual period, which is 10 MB for 2,048 hosts. A fabric with too many links for
// that keeps the loads of only some of those sweeps.
constexpr size_t kSweepsRemembered = 600;
constexpr size_t kMostLoadsRemembered = 16 << 20;

Error would_take_away(const std::string& path, const std::set<Link>& unproved,
                      const Topology& cabling) {
  return {ErrorCode::kRefused,
          fmt::format("that would take away {}. {}Undrain or repair another first, or add --force",
                      path, describe_unproved(unproved, cabling))};
}

// Not even --force drains all of a host's cables: it would go on using them.
Status check_hosts_keep_a_cable(const Topology& topology, const std::vector<Link>& drained) {
  for (const NodeId host : topology.hosts()) {
    for (const bool outward : {true, false}) {
      const auto is_drained = [&](NodeId leaf) {
        return std::ranges::binary_search(drained, outward ? Link{host, leaf} : Link{leaf, host});
      };
      if (!std::ranges::all_of(topology.neighbours(host), is_drained)) continue;
      return Error{
          ErrorCode::kRefused,
          fmt::format("that would leave {} with only drained cables. Undrain another first",
                      topology.label_of(host).name)};
    }
  }
  return {};
}

// A controller that has found no trace of its fabric may have a wrong `salt` or `id`, like the
// hosts on its machine. If it served, they would set their files aside, and accept others. A fabric
// that is known to be new needs only to have more hosts than the other.
// Hosts that its own, newer cabling has dropped do not count, since it must serve to remove them.
Status check_is_only_fabric(const LeaderTerm& term, const Topology& planned, bool is_new_fabric,
                            ControlStore::Doubt doubt, Instant now) {
  const auto is_dropped = [&](NodeId host) {
    return planned.version().is_after(term.topology().version()) &&
           !planned.has_same_node(term.topology(), host);
  };
  const int64_t others = std::ranges::count_if(term.poller().hosts(), [&](NodeId host) {
    const Liveness& liveness = term.liveness(host);
    return liveness.is_mismatched(now) && liveness.mismatch == kOfOtherFabric && !is_dropped(host);
  });
  std::set<NodeId> unheard = term.poller().yet_to_show_config();
  std::erase_if(unheard, is_dropped);
  if (others == 0 && doubt >= ControlStore::Doubt::kStrong && !unheard.empty()) {
    return Error{
        ErrorCode::kRefused,
        fmt::format("this controller may have a wrong `salt` or `id`, so it starts no new fabric "
                    "until every host has shown the same: {} have not, such as {}. If its own are "
                    "wrong, copy the right files to its machine, and restart the nodes there. To "
                    "start without those hosts, move its state directory away, make an empty "
                    "`new-fabric`, and restart it",
                    unheard.size(), unheard.begin()->name())};
  }
  const bool is_sure = is_new_fabric && doubt == ControlStore::Doubt::kNone;
  if (others == 0 || (is_sure && others < term.poller().hosts_heard())) return {};
  return Error{
      ErrorCode::kRefused,
      fmt::format("this controller starts no new fabric while {} of its hosts run with "
                  "another `salt` or `id`. If its own are wrong, copy the right files to "
                  "its machine, and restart the nodes there. Otherwise mend or stop those hosts",
                  others)};
}

}  // namespace

LeaderTerm::LeaderTerm(const Settings& settings, const Topology& topology, NodeId self,
                       uint64_t seed, ControlStore& store, std::string_view saved,
                       Duration telemetry_period, Instant now)
    : shape_(settings.shape),
      fabric_id_(settings.fabric_id),
      timing_(settings),
      written_settings_(settings.as_written),
      is_read_only_(self == kReadOnlyController),
      is_new_fabric_(saved == ControlStore::kNewFabric),
      doubt_(store.doubt_of_identity()),
      telemetry_period_(telemetry_period),
      began_(now),
      planned_(topology),
      publisher_(settings, topology, seed, store),
      poller_(settings, self, seed, publisher_, now),
      search_(settings, self, seed, publisher_),
      switch_poller_(settings, self, seed),
      telemetry_(settings, publisher_.topology()),
      loads_(settings, self, now),
      last_heard_(now),
      next_publication_(now),
      next_sweep_(telemetry_period > 0s ? now + telemetry_period : kNever) {
  if (is_new_fabric_) publisher_.start_new_fabric();
  if (auto record = read_record(saved, shape_)) publisher_.restore(std::move(*record));
  follow_topology(now);
}

void LeaderTerm::follow_topology(Instant now) {
  // What is known of a host must not pass to another that is given its number.
  std::vector<NodeId> staying = poller_.hosts();
  std::erase_if(staying, [this](NodeId host) {
    return topology().label_of(host).key() != followed_.label_of(host).key();
  });
  poller_.set_hosts(std::move(staying), now);
  followed_ = topology();
  poller_.set_hosts(topology().hosts(), now);
  switch_poller_.set_switches(topology().switches());
  telemetry_.follow_topology();
}

void LeaderTerm::follow_learnt_topology(uint64_t plan_before, Instant now) {
  if (plan_digest() == plan_before) return;
  has_heard_whole_plan_ = false;
  follow_topology(now);
}

void LeaderTerm::receive(const ControlMessage& message, Instant now) {
  std::optional<pb::Envelope> envelope = unwrap(message);
  const NodeId from = message.from;
  if (!envelope) return;
  if (from.is_host() && envelope->fabric_id() != fabric_id_) {
    return note_mismatch(from, envelope->has_fabric_id() ? kOfOtherFabric : kNamesNoFabric, now);
  }
  if (from.is_host() && shape_.contains(from)) {
    const uint64_t before_search = plan_digest();
    search_.receive(from, *envelope, now);
    follow_learnt_topology(before_search, now);
  }
  if (!topology().contains(from)) return;
  const uint64_t plan_before = plan_digest();
  if (from.is_switch()) {
    const pb::SwitchCounters& counters = envelope->switch_counters();
    if (!switch_poller_.accept_answer(from, counters.serial())) return;
    telemetry_.take_counters(from, counters.telemetry(), now);
    loads_.note_counters(now);
  } else if (envelope->has_page()) {
    poller_.receive_page(from, envelope->page());
  } else if (envelope->has_hello()) {
    poller_.note_start(from, envelope->hello().incarnation(), now);
  } else if (envelope->has_answer() && poller_.receive_answer(from, envelope->answer(), now)) {
    last_heard_ = now;
    cable_tests_.take_results(envelope->answer().cable_test(), shape_);
    telemetry_.take_answer(from, std::move(*envelope->mutable_answer()), now);
    follow_learnt_topology(plan_before, now);
    if (are_members_checked()) publisher_.set_members_in_doubt(false);
    if (publisher_.has_tentative_orders()) publisher_.set_heard_everyone(has_heard_everyone());
  }
}

void LeaderTerm::note_mismatch(NodeId host, std::string how, Instant now) {
  if (topology().contains(host)) poller_.note_mismatch(host, std::move(how), now);
}

// The store's list of members may be an old one. It is believed once a host has shown a copy to
// check it against, or most hosts have shown that they have none.
bool LeaderTerm::are_members_checked() const {
  return is_new_fabric_ || poller_.copies_found() > 0 ||
         2 * int64_t{poller_.hosts_heard()} > std::ssize(poller_.hosts());
}

bool LeaderTerm::may_be_member(NodeId host) const {
  return publisher_.draft().has_member(host.index()) || publisher_.draft().may_lack_members;
}

bool LeaderTerm::has_heard_everyone() const {
  return std::ranges::none_of(poller_.yet_to_show_config(),
                              [this](NodeId host) { return may_be_member(host); });
}

std::vector<NodeId> LeaderTerm::hosts_behind(uint64_t version) const {
  const uint64_t needed = std::max(version, publisher_.first_complete_version());
  std::vector<NodeId> hosts = poller_.hosts();
  std::erase_if(hosts, [&](NodeId host) {
    const PollState& state = poller_.state_of(host);
    return !may_be_member(host) || (state.heard && state.version >= needed);
  });
  return hosts;
}

// Hosts never go back to an older cabling, so publishing this one could not be undone.
bool LeaderTerm::doubts_cabling() const {
  return publisher_.is_only_planned() && !is_new_fabric_ && !topology().version().is_first() &&
         poller_.hosts_heard() < std::ssize(poller_.hosts());
}

// A drain is confirmed only once every member holds it, so one member's answer would nearly always
// do. The wait is for slack, and never for a dead host. A host that knows more and answers late is
// still learnt from.
Instant LeaderTerm::caught_up_at() const {
  const int64_t hosts = std::ssize(poller_.hosts());
  const int64_t heard = poller_.hosts_heard();
  if (is_read_only_ || heard == 0 || doubts_cabling()) return kNever;
  if (heard == hosts) return began_;
  const FabricConfig& draft = publisher_.draft();
  const int64_t expected =
      draft.may_lack_members ? hosts : static_cast<int64_t>(draft.members.count());
  const int retries = 2 * heard > expected ? 2 : 20;
  return began_ + hosts * timing_.poll_spacing + retries * timing_.first_retry;
}

Instant LeaderTerm::publish_at() const {
  if (!publisher_.has_changes()) return kNever;
  return std::max({next_publication_, last_heard_, is_serving() ? began_ : caught_up_at()});
}

// A record may be that of an earlier salt. Only a host's copy shows that its fabric lives on, since
// hosts with empty disks doubt nothing.
Status LeaderTerm::check_fabric_lives(Instant now) const {
  if (publisher_.is_only_planned()) {
    return check_is_only_fabric(*this, planned_, is_new_fabric_, doubt_, now);
  }
  // A slow disk gives a host its copy only after its first answer.
  const auto holds_copy = [this](NodeId host) {
    const PollState& state = poller_.state_of(host);
    return state.heard && state.version != 0;
  };
  if (is_serving() || poller_.copies_found() > 0 ||
      std::ranges::any_of(poller_.hosts(), holds_copy)) {
    return {};
  }
  const bool has_changed = doubt_ == ControlStore::Doubt::kChanged;
  const auto would_join = [this](NodeId host) {
    const PollState& state = poller_.state_of(host);
    return state.heard && state.doubt == PollState::Doubt::kNone;
  };
  if (!has_changed && std::ranges::none_of(poller_.hosts(), would_join)) return {};
  return check_is_only_fabric(*this, planned_, /*is_new_fabric=*/false,
                              has_changed ? doubt_ : ControlStore::Doubt::kIfContested, now);
}

// Joins are published in batches, spaced so that distributing one takes at most a third of the time
// until the next.
void LeaderTerm::publish(Instant now) {
  if (!is_serving()) publisher_.set_members_in_doubt(!are_members_checked());
  publisher_.set_heard_everyone(has_heard_everyone());
  // As of when this try was due, since a controller that has stalled has heard no host since.
  last_save_ = check_fabric_lives(next_publication_);
  if (last_save_) last_save_ = publisher_.publish();
  const Duration batch =
      std::max(timing_.first_retry / 2, 3 * poller_.hosts_heard() * timing_.poll_spacing);
  next_publication_ = now + (last_save_ ? batch : ControlTiming::kLongestRetry);
  if (!last_save_) return;
  serving_since_ = std::min(serving_since_, now);
  poller_.distribute(now);
}

Instant LeaderTerm::deadline() const {
  return std::min({publish_at(), next_sweep_, poller_.deadline(), search_.deadline(),
                   switch_poller_.deadline(), loads_.next_poll(), loads_.deadline()});
}

void LeaderTerm::expire(Instant now, Ring<ControlMessage>& outbox) {
  if (now >= publish_at()) publish(now);
  if (now >= next_sweep_) sweep(now);
  if (now >= loads_.next_poll()) {
    loads_.note_poll(now);
    switch_poller_.poll_all(now);
  }
  poller_.expire(now, outbox);
  search_.expire(now, outbox);
  switch_poller_.expire(now, outbox);
  loads_.expire(telemetry_, now, outbox);
}

void LeaderTerm::sweep(Instant now) {
  next_sweep_ = now + telemetry_period_;
  const size_t stride =
      divide_up(kSweepsRemembered * telemetry_.link_numbers().size(), kMostLoadsRemembered);
  if (sweeps_++ % stride == 0) {
    if (load_history_.size() * stride >= kSweepsRemembered) load_history_.pop_front();
    load_history_.emplace_back(*this, now);
  }
  switch_poller_.poll_all(now);
  const std::vector<NodeId>& hosts = poller_.hosts();
  std::vector<NodeId> asked(std::min(kHostsInSweep, hosts.size()));
  for (NodeId& host : asked) host = hosts[next_host_to_sweep_++ % hosts.size()];
  ask_for_reports(asked, /*is_brief=*/false, now);
}

void LeaderTerm::refresh(Instant now) {
  switch_poller_.poll_all(now);
  const bool is_brief = telemetry_period_ > 0s && poller_.hosts().size() > kMostHostsInFullRefresh;
  ask_for_reports(poller_.hosts(), is_brief, now);
}

// No share of the links is left to hosts that are unlikely to answer.
void LeaderTerm::ask_for_reports(const std::vector<NodeId>& hosts, bool is_brief, Instant now) {
  const auto is_live = [&](NodeId host) { return !liveness(host).is_silent(now); };
  const size_t live = std::ranges::count_if(hosts, is_live);
  size_t turn = 0;
  for (const NodeId host : hosts) {
    poller_.ask_for_telemetry(
        host, ReportRequest::in_turn(turn, live, poller_.hosts().size(), is_brief), now);
    turn += is_live(host) ? 1 : 0;
  }
}

std::vector<NodeId> LeaderTerm::expected_nodes() const {
  std::vector<NodeId> nodes = polls_switches() ? topology().switches() : std::vector<NodeId>();
  nodes.insert(nodes.end(), poller_.hosts().begin(), poller_.hosts().end());
  return nodes;
}

const Liveness& LeaderTerm::liveness(NodeId node) const {
  return node.is_host() ? poller_.state_of(node).liveness : switch_poller_.liveness(node);
}

bool LeaderTerm::awaits_telemetry_from(NodeId node) const {
  if (!node.is_host()) return switch_poller_.is_awaited(node);
  const PollState& state = poller_.state_of(node);
  return state.wanted_report || !state.cables_to_test.empty();
}

void LeaderTerm::ask_for_tests(std::span<const CableTests::Owed> owed, Instant now) {
  for (const auto& [cable, tester] : owed) {
    poller_.ask_for_test(tester, cable, cable_tests_.id(), now);
  }
}

void LeaderTerm::ask_for_trace(HostId host, LeafId leaf, Instant now) {
  poller_.ask_for_trace(host, leaf, now);
}

Status LeaderTerm::check_serving() const {
  if (is_serving()) return {};
  return Error{ErrorCode::kUnavailable,
               "the controller is still catching up with the fabric. Try again in a moment"};
}

// Two cablings cannot be merged, so a new one must follow the latest that any host holds. No
// majority shows that, since most disks may have been restored from one backup. Nor do all members:
// a host that joined after the backup looks like one that never has.
std::vector<NodeId> LeaderTerm::hosts_awaited_by(const Topology& next, Instant now) const {
  if (!next.version().is_after(topology().version())) return {};
  std::vector<NodeId> hosts = poller_.hosts();
  std::erase_if(hosts, [&](NodeId host) {
    const PollState& state = poller_.state_of(host);
    // One that gets another number or address may answer only there.
    const bool must_confirm = may_be_member(host) && next.has_same_node(topology(), host) &&
                              next.label_of(host).address == topology().label_of(host).address;
    const bool can_confirm = state.heard && state.liveness.answers(now) && poller_.can_join(host);
    return (state.has_shown_config || has_heard_whole_plan_) && (can_confirm || !must_confirm);
  });
  for (const CablingSearch::Missing& cabling : search_.missing()) hosts.push_back(cabling.holder);
  return hosts;
}

// The time counts from when hosts are known to have been within reach.
bool LeaderTerm::is_searching_for_cablings(Instant now) const {
  return serving_since_ > now - timing_.time_to_listen() ||
         std::ranges::any_of(search_.missing(), [now](const CablingSearch::Missing& cabling) {
           return !cabling.liveness.is_silent(now);
         });
}

Status LeaderTerm::check_hosts_answer(const Topology& next, Instant now) const {
  const std::vector<NodeId> awaited = hosts_awaited_by(next, now);
  if (awaited.empty()) return {};
  // The name that its number has here may be another host's.
  if (const std::vector<CablingSearch::Missing> missing = search_.missing(); !missing.empty()) {
    return Error{ErrorCode::kRefused,
                 fmt::format("a host holds a version {} of the cabling that the controller has not "
                             "seen, and has not sent it. It is {} there. Nothing was changed. "
                             "Start it, or add --ignore-silent",
                             missing[0].version.number, missing[0].holder.numbered_name())};
  }
  return Error{
      ErrorCode::kRefused,
      fmt::format("too few hosts answer: {} did not, such as {}. They could not confirm this "
                  "cabling, and may hold a later one. Nothing was changed. Start them, or "
                  "add --ignore-silent",
                  awaited.size(), awaited.front().name())};
}

Status LeaderTerm::set_topology(const Topology& next, bool force, Instant now, bool ignores_silent,
                                const std::set<Link>& unproved) {
  if (Status serving = check_serving(); !serving) return serving;
  if (next == topology() && config().cabling == next.version()) return {};
  if (!next.version().is_after(topology().version())) {
    return Error{ErrorCode::kRefused,
                 fmt::format("version {} of the cabling is in force, and this version {} does not "
                             "follow it. Update from the cabling.toml that was applied last",
                             topology().version().number, next.version().number)};
  }
  // A controller that restarted would wait for ever for a host to answer.
  if (next.hosts().empty()) return Error{ErrorCode::kInvalid, "a cabling must have a host"};
  Status status = force || ignores_silent ? Status() : check_hosts_answer(next, now);
  if (status && !force) status = check_hosts_remain(next, now);
  if (status) status = check_hosts_keep_a_cable(next, links_of(publisher_.drains_in(next), shape_));
  if (status && !force) status = check_paths_remain(next, unproved, now);
  publisher_.set_heard_everyone(has_heard_everyone());
  if (status) status = publisher_.set_topology(next);
  if (!status) return status;
  has_heard_whole_plan_ |= !force && !ignores_silent;
  search_.give_up();
  follow_topology(now);
  telemetry_.note(
      fmt::format("an operator applied version {} of the cabling", next.version().number), now);
  poller_.distribute(now);
  return {};
}

Status LeaderTerm::check_paths_remain(const Topology& next, const std::set<Link>& unproved,
                                      Instant now) const {
  const PathPlan plan = make_plan(next, shape_);
  const std::set<Drain> drains = publisher_.drains_in(next);
  const LastPaths last_paths(*this, now, unproved);
  if (const auto path = last_paths.find_lost_in(plan, next, drains)) {
    return would_take_away(*path, unproved, next);
  }
  const std::optional<std::string> ends = last_paths.find_newly_drained_in(plan, next, drains);
  if (!ends) return {};
  return Error{ErrorCode::kRefused,
               fmt::format("every usable path {} would be drained, and would carry data all the "
                           "same. Undrain one first, or add --force",
                           *ends)};
}

// A job may still be using such a host, and would fail.
Status LeaderTerm::check_hosts_remain(const Topology& next, Instant now) const {
  for (const NodeId host : poller_.hosts()) {
    if (next.has_same_node(topology(), host) || !liveness(host).answers(now)) continue;
    if (poller_.is_another_host(host)) continue;
    return Error{ErrorCode::kRefused,
                 fmt::format("that would take away {}, or its number, while its daemon is running. "
                             "Stop the daemon first, or add --force",
                             host.name())};
  }
  return {};
}

Status LeaderTerm::set_drained(std::span<const Drain> drains, bool drained, bool force, Instant now,
                               const std::set<Link>& unproved) {
  if (Status serving = check_serving(); !serving) return serving;
  if (drained) {
    std::set<Drain> all = config().drains;
    all.insert(drains.begin(), drains.end());
    Status safe = check_hosts_keep_a_cable(topology(), links_of(all, shape_));
    if (!safe) return safe;
  }
  if (drained && !force) {
    const auto path = LastPaths(*this, now, unproved).find_through({drains.begin(), drains.end()});
    if (path) return would_take_away(*path, unproved, topology());
  }
  publisher_.set_heard_everyone(has_heard_everyone());
  const Status status = publisher_.set_drained(drains, drained);
  if (!status) return status;
  if (!drained) {
    for (const Link link : links_of({drains.begin(), drains.end()}, shape_)) {
      telemetry_.forget_speed(link);
    }
  }
  for (const Drain& drain : drains) {
    telemetry_.note(
        fmt::format("an operator {} {}", drained ? "drained" : "undrained", drain.name()), now,
        {drain.from, drain.to});
  }
  poller_.distribute(now);
  return {};
}

}  // namespace weft
