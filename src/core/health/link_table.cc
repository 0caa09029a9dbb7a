#include "core/health/link_table.h"

#include <algorithm>

#include "core/base/random.h"

namespace weft {
namespace {

constexpr int kMostRelapses = 100;

// A link that has behaved for this many times its last probation starts afresh.
constexpr int kProbationsRemembered = 16;

}  // namespace

void LinkTable::toggle_digest(const LinkState& state) {
  if (state.version == 0) return;
  (state.link.host_end() == self_ ? own_digest_ : digest_) ^=
      static_cast<uint32_t>(mix(mix(state.link.bits(), state.version),
                                mix(static_cast<int>(state.condition), state.prober.bits())));
}

LinkState LinkTable::state_of(Link link) const {
  const auto found = entries_.find(link);
  return found == entries_.end() ? LinkState{.link = link} : found->second.state;
}

bool LinkTable::has_failed(const Path& path) const {
  const auto fails = [this](NodeId from, NodeId to) {
    return !to.is_none() && has_failed(Link{from, to});
  };
  return std::ranges::adjacent_find(path.switches, fails) != path.switches.end();
}

bool LinkTable::was_failed_since(Link link, Instant time) const {
  const auto found = entries_.find(link);
  return found != entries_.end() &&
         (found->second.state.failed() || found->second.returned_at > time);
}

LinkState LinkTable::judge(LinkState finding, Instant now) {
  const Entry& last = entries_[finding.link];
  // Tables are lost when all hosts restart, so a count alone would start again, and lose to older
  // news. A failure's version is therefore at least its date, in microseconds. Good news only
  // counts on from what its prober knew, so it never outranks a failure of which that prober had
  // not heard.
  const auto date = static_cast<uint64_t>(calendar_.date_of(now).time_since_epoch() / 1us);
  finding.version = std::max(last.state.version + 1, finding.failed() ? date : 0);
  finding.prober = self_;
  finding.relapses = last.state.relapses;
  if (finding.failed() && !last.state.failed()) {
    const Duration memory = kProbationsRemembered * timing_.probation(finding);
    finding.relapses =
        last.returned_at < now - memory ? 0 : std::min(finding.relapses + 1, kMostRelapses);
  }
  if (finding.link.touches_host() && finding.condition == Condition::kLossy) {
    finding.rate_in_percent = last.state.rate_in_percent;
  }
  observer_.link_judged(finding, now);
  merge(finding, now);
  return finding;
}

std::optional<LinkState> LinkTable::judge_rate(Link link, uint8_t percent, Instant now) {
  LinkState held = state_of(link);
  if (percent == held.rate_in_percent || held.condition == Condition::kBlackholed) {
    return std::nullopt;
  }
  LinkState finding{.link = link,
                    .condition = percent < 100 ? Condition::kSlow : Condition::kHealthy,
                    .rate_in_percent = percent};
  if (!held.failed()) return judge(finding, now);
  finding.version = ++held.version;
  finding.prober = held.prober = self_;
  held.rate_in_percent = percent;
  if (percent < 100) observer_.link_judged(finding, now);
  merge(held, now);
  return held;
}

std::optional<LinkState> LinkTable::lengthen_probation(Link link, Duration least, Instant now) {
  LinkState state = state_of(link);
  const Duration before = timing_.probation(state);
  while (timing_.probation(state) < least &&
         state.doublings_for_lulls < LinkState::kMostDoublings) {
    ++state.doublings_for_lulls;
  }
  if (state.condition != Condition::kLossy || timing_.probation(state) == before) {
    return std::nullopt;
  }
  ++state.version;
  state.prober = self_;
  merge(state, now);
  return state;
}

std::optional<LinkState> LinkTable::set_doubt(Link link, bool is_in_doubt, Instant now) {
  LinkState reverse = state_of(link.reversed());
  if (reverse.condition != Condition::kLossy || reverse.doubts_reverse == is_in_doubt) {
    return std::nullopt;
  }
  reverse.doubts_reverse = is_in_doubt;
  ++reverse.version;
  reverse.prober = self_;
  merge(reverse, now);
  return reverse;
}

std::optional<LinkState> LinkTable::note_overflow(Link link, Instant now) {
  LinkState state = state_of(link);
  if (state.condition != Condition::kHealthy ||
      (overflows(state) && changed_at(link) > now - timing_.idle_check)) {
    return std::nullopt;
  }
  state.loss_in_ten_thousand = 1;
  ++state.version;
  state.prober = self_;
  merge(state, now);
  return state;
}

void LinkTable::merge(const LinkState& state, Instant now) {
  if (state.version == 0 || !state.supersedes(state_of(state.link))) return;
  Entry& entry = entries_[state.link];
  toggle_digest(entry.state);
  toggle_digest(state);
  if (entry.state.failed() && !state.failed()) entry.returned_at = now;
  entry.state = state;
  entry.changed_at = now;
  if (!state.link.touches_host()) latest_ = state.link;
  changes_.push_back(state);
  observer_.link_changed(state, now);
}

void LinkTable::keep_only(const PathSet& paths) {
  std::erase_if(entries_, [&](const auto& entry) {
    if (paths.has_link(entry.first)) return false;
    toggle_digest(entry.second.state);
    return true;
  });
}

void LinkTable::withhold_ports(Instant now) {
  withholds_ = true;
  std::erase_if(entries_, [&](const auto& entry) {
    const LinkState& state = entry.second.state;
    if (!state.link.touches_host() || !is_shared(state.link) || !state.failed()) return false;
    toggle_digest(state);
    observer_.link_changed(changes_.emplace_back(LinkState{.link = state.link}), now);
    return true;
  });
}

std::vector<LinkState> LinkTable::states() const {
  std::vector<LinkState> states;
  states.reserve(entries_.size());
  for (const auto& [link, entry] : entries_) states.push_back(entry.state);
  return states;
}

}  // namespace weft
