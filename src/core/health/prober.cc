#include "core/health/prober.h"

#include <algorithm>

namespace weft {
namespace {

// The budget. Over any longer time than Timing::probe_burst, probes take one part in so many of the
// host's link.
constexpr int kUrgentCost = 4;  // Only for full-size probes, which are the slow way to a verdict.
constexpr int kPlainCost = 10;  // For small ones in haste, and for any while there is no data.
constexpr int kSoonCost = 20;
constexpr int kRoutineCost = 40;

constexpr uint32_t kProbesPerFairChoice = 4;

// Of the host's link. A probe that seems to take longer to leave has met a stall.
constexpr int kMostSlowdown = 16;

// Hosts start their probations of a link this many times as often as one lasts.
constexpr int kTurnsPerProbation = 4;

// A probation by full-size probes lasts at least about this many packets' time.
constexpr int kPacketsPerFullProbation = 40'000;

// A link that is only named stays in use, so there is no hurry to clear it.
constexpr int kTurnsWhenNamed = 64;

}  // namespace

Prober::Prober(const Settings& settings, const Timing& timing, const FabricMap& map,
               LinkTable& links, Random& random)
    : settings_(settings), timing_(timing), map_(map), links_(links), random_(random) {}

CableMonitor& Prober::test_of(Link up, Instant now) {
  return tests_.try_emplace(up, settings_, timing_, map_, links_, random_, up, now).first->second;
}

bool Prober::suspect(const LossReport& report, Instant now) {
  const std::optional<Link> up = map_.own_cable_of(report.link);
  if (!up || links_.has_failed(report.link)) return false;
  const bool is_mere_doubt = report.losses == 0 && !tests_.contains(*up);
  CableMonitor& test = test_of(*up, now);
  if (is_mere_doubt) test.limit_to_patrol();
  const bool is_cleared = test.has_cleared(report.link, now - report.age);
  if (!is_cleared || report.losses > 0) test.suspect(report, now);
  return is_cleared;
}

void Prober::probe_next_cable(Instant now) {
  // The leaf's hosts start at different cables, so that one patrol each covers them all.
  const std::span<const Link> uplinks = map_.uplinks();
  if (uplinks.empty()) return;
  const size_t stride = map_.hosts_on(map_.own_leaf()).size();
  const Link up = uplinks[(map_.self().index() + patrols_++ * stride) % uplinks.size()];
  if (tests_.contains(up) || (links_.has_failed(up) && links_.has_failed(up.reversed()))) return;
  test_of(up, now).limit_to_patrol();
}

void Prober::follow_map(Instant now) {
  const auto is_gone = [this](const auto& entry) { return !map_.own_cable_of(entry.first); };
  std::erase_if(tests_, is_gone);
  std::erase_if(next_probation_, is_gone);
  for (const LinkState& state : links_.states()) {
    const std::optional<Link> up = map_.own_cable_of(state.link);
    if (up && !next_probation_.contains(*up)) schedule_probation(*up, now);
  }
}

void Prober::link_changed(const LinkState& state, Instant now) {
  if (const std::optional<Link> up = map_.own_cable_of(state.link)) {
    // What has convicted one direction may be about to convict the other too.
    if (const auto test = tests_.find(*up); test != tests_.end()) {
      if (!test->second.outlive(state)) tests_.erase(test);
      if (state.failed()) suspect({.link = state.link.reversed()}, now);
    }
    return schedule_probation(*up, now);
  }
  if (state.condition == Condition::kHealthy || state.link.touches_host()) return;
  const Link up{NodeId::leaf(map_.own_leaf()),
                state.link.to.is_spine() ? state.link.to : state.link.from};
  if (const auto test = tests_.find(up); test != tests_.end()) {
    test->second.drop_credit();
  } else if (state.condition == Condition::kBlackholed &&
             map_.prober_of(up, 0) == map_.self().index()) {
    suspect({.link = up}, now);  // The whole spine may have died.
  }
}

Duration Prober::probation_turn(Link up) const {
  Duration shortest = Duration::max();
  for (const Link link : {up, up.reversed()}) {
    const LinkState state = links_.state_of(link);
    if (state.condition == Condition::kHealthy || state.is_slow_host_cable()) continue;
    const Duration lasts =
        std::max(timing_.probation(state),
                 state.spares_small_packets ? kPacketsPerFullProbation * timing_.packet : 0s);
    shortest =
        std::min(shortest, lasts / kTurnsPerProbation * (state.failed() ? 1 : kTurnsWhenNamed));
  }
  return shortest;
}

// The leaf's hosts take turns, each counting from the news, so a dead one costs only its turn.
void Prober::schedule_probation(Link up, Instant now) {
  next_probation_.erase(up);
  const Duration turn = probation_turn(up);
  if (turn == Duration::max()) return;
  int turns = 1;
  while (map_.prober_of(up, turns - 1) != map_.self().index()) ++turns;
  next_probation_[up] = now + turns * turn;
}

void Prober::probe_returned(const Packet& probe, Instant arrived_at, Instant now) {
  for (auto& [up, test] : tests_) test.probe_returned(probe, arrived_at, now);
}

void Prober::distrust_probes(Instant now) {
  for (auto& [up, test] : tests_) {
    if (test.deadline(now) != kNever) test.restart(now);
  }
}

Instant Prober::may_send_at(Haste haste) const {
  if (haste == Haste::kNone) return kNever;
  const Duration allowance = kUrgentCost * timing_.probe_burst;
  // Routine probes keep an account of their own too. If they waited for all haste to be paid off,
  // the watch would lapse after each burst of loss, just when the next must be met.
  return haste > Haste::kRoutine
             ? paid_until_ - allowance
             : std::max(paid_until_ - allowance, routine_paid_until_ - allowance);
}

// Probes are clocked by their returns, so that they cannot overflow a slow link's queue. A dead
// cable returns none and so fills the window, but each test may always have its part of it.
bool Prober::has_room(const CableMonitor& test, bool is_window_full) const {
  return !is_window_full ||
         test.in_flight() * static_cast<double>(tests_.size()) < timing_.probe_window;
}

bool Prober::is_window_full() const {
  double probes = 0;
  for (const auto& [up, test] : tests_) probes += test.in_flight();
  return probes >= timing_.probe_window;
}

// The first of the most urgent tests that may send, going round from `next`. A fair choice ignores
// urgency, but prefers a probation that is going well, since that will soon be over.
std::pair<Prober::Tests::iterator, CableMonitor::Haste> Prober::choose(Tests::iterator next,
                                                                       bool is_fair, Instant now) {
  const bool is_full = is_window_full();
  std::pair chosen(tests_.end(), Haste::kNone);
  int best = -1;
  for (size_t left = tests_.size(); left > 0; --left, ++next) {
    if (next == tests_.end()) next = tests_.begin();
    const CableMonitor& test = next->second;
    const Haste haste = test.haste(now);
    const int rank = is_fair ? int{test.is_passing_probation()} : static_cast<int>(haste);
    if (rank <= best || now < may_send_at(haste) || !has_room(test, is_full)) continue;
    chosen = {next, haste};
    best = rank;
  }
  return chosen;
}

std::optional<Packet> Prober::transmit(Instant now) {
  auto chosen = tests_.find(last_served_);
  Haste& haste = last_haste_;  // A train is all paid for as its first probe is.
  if (chosen == tests_.end() || !chosen->second.is_mid_train()) {
    if (now < may_send_at(Haste::kUrgent)) return std::nullopt;
    // The most urgent go first, and equals take turns of a full packet's bytes. Some faults keep a
    // test urgent for good, so now and then all take turns, or no probation would ever end.
    const bool is_fair = probes_ % kProbesPerFairChoice == 0;
    const bool is_turn_over = bytes_this_turn_ >= settings_.slot_bytes();
    const auto first = is_fair        ? tests_.upper_bound(last_served_fairly_)
                       : is_turn_over ? tests_.upper_bound(last_served_)
                                      : tests_.lower_bound(last_served_);
    std::tie(chosen, haste) = choose(first, is_fair, now);
    if (chosen == tests_.end()) return std::nullopt;
    ++probes_;
    if (is_fair) last_served_fairly_ = chosen->first;
  }
  if (std::exchange(last_served_, chosen->first) != chosen->first) bytes_this_turn_ = 0;
  Packet probe = chosen->second.next_probe(now);
  bytes_this_turn_ += probe.size();
  const int cost = cost_of(haste, probe, now);
  leaving_ = {settings_.link_rate.time_for(probe.link_bytes()), cost};
  pay(leaving_->nominal_time, cost, now);
  return probe;
}

int Prober::cost_of(Haste haste, const Packet& probe, Instant now) const {
  if (haste == Haste::kUrgent) {
    // Probes return on top of data, so they take more only if its senders can soon make room.
    const auto safe = static_cast<int>(kPlainCost * std::min(timing_.sluggishness(), 1.0));
    return probe.length > 0 ? std::max(safe, kUrgentCost) : kPlainCost;
  }
  if (traffic_at_ <= now - timing_.probe_return) return kPlainCost;
  return haste == Haste::kSoon ? kSoonCost : kRoutineCost;
}

void Prober::pay(Duration link_time, int cost, Instant now) {
  const bool is_routine = cost == kRoutineCost;
  paid_until_ = std::max(paid_until_, now) + (is_routine ? kUrgentCost : cost) * link_time;
  if (is_routine) routine_paid_until_ = std::max(routine_paid_until_, now) + cost * link_time;
}

// The budget is a share of the link as it really is, or probes would fill a slow cable.
void Prober::pay_for_slowness(Instant left_at) {
  const auto [nominal, cost] = *std::exchange(leaving_, std::nullopt);
  pay(std::clamp(left_at - link_free_at_ - nominal, Duration(), kMostSlowdown * nominal), cost,
      Instant::min());
}

Instant Prober::deadline(Instant now) const {
  Instant deadline = kNever;
  for (const auto& [up, test] : tests_) {
    deadline = std::min(deadline, test.deadline(now));
    if (const Instant at = may_send_at(test.haste(now)); at > now) {
      deadline = std::min(deadline, at);
    }
  }
  for (const auto& [up, at] : next_probation_) deadline = std::min(deadline, at);
  return deadline;
}

std::vector<LinkState> Prober::advance(Instant now) {
  for (auto& [up, at] : next_probation_) {
    if (now < at) continue;
    const auto hosts = up.touches_host() ? 1 : std::ssize(map_.hosts_on(map_.own_leaf()));
    at = now + hosts * probation_turn(up);
    test_of(up, now).start_probation(now);
  }

  std::vector<LinkState> verdicts;
  bool doubts_own_cable = false;
  for (auto& [up, test] : tests_) {
    test.expire(now);
    for (const LinkState& finding : test.take_findings(now)) {
      verdicts.push_back(links_.judge(finding, now));
    }
    doubts_own_cable |= test.in_flight() > 0 && test.is_control_alarming();
  }
  if (doubts_own_cable) suspect({.link = map_.cable_of(map_.self().index())}, now);
  std::erase_if(tests_, [now](const auto& each) { return each.second.is_over(now); });
  return verdicts;
}

}  // namespace weft
