#include "core/health/link_table.h"

#include <fmt/format.h>

#include <algorithm>

namespace weft {
namespace {

constexpr int kMostRelapses = 100;
constexpr size_t kMostLinksNamed = 4;

}  // namespace

LinkState LinkTable::state_of(Link link) const {
  const auto found = entries_.find(link);
  return found == entries_.end() ? LinkState{.link = link} : found->second.state;
}

void LinkTable::judge(Link link, Condition condition, double loss, Instant now) {
  const LinkState verdict{.link = link,
                          .version = state_of(link).version + 1,
                          .condition = condition,
                          .relapses = count_relapses(link, condition, now),
                          .loss_in_ten_thousand = static_cast<uint16_t>(loss * 10'000),
                          .witness = self_};
  observer_.link_judged(verdict, now);
  merge(verdict, now);
}

uint8_t LinkTable::count_relapses(Link link, Condition next, Instant now) const {
  const auto found = entries_.find(link);
  if (found == entries_.end()) return 0;
  const LinkState& last = found->second.state;

  // Going dark again counts even while the link is held out, or a flapping link would be let back
  // in between two flaps.
  const bool fails_anew = last.failed()
                              ? last.condition == Condition::kDark && next == Condition::kDark
                              : next != Condition::kHealthy;
  if (!fails_anew) return last.relapses;
  // A link that has behaved for much longer than it was last held out starts afresh.
  const Duration memory = std::max(timing_.hold_down(4), 8 * timing_.hold_down(last.relapses));
  return now - found->second.changed_at > memory ? 0 : std::min(last.relapses + 1, kMostRelapses);
}

void LinkTable::merge(const LinkState& state, Instant now) {
  if (!shape_.contains(state.link) || !state.supersedes(state_of(state.link))) return;
  Entry& entry = entries_[state.link];
  by_change_.erase(entry.change);
  entry = {state, ++latest_change_, now};
  by_change_[entry.change] = state.link;
  observer_.link_changed(state, now);
}

std::vector<LinkState> LinkTable::changes_since(uint32_t& cursor, size_t most) const {
  std::vector<LinkState> changes;
  auto next = by_change_.upper_bound(cursor);
  for (; next != by_change_.end() && changes.size() < most; ++next) {
    changes.push_back(state_of(next->second));
    cursor = next->first;
  }
  return changes;
}

std::vector<LinkState> LinkTable::states() const {
  uint32_t from_the_start = 0;
  return changes_since(from_the_start);
}

std::string LinkTable::explain_cut(HostId near, HostId far, bool near_link_works) const {
  const LeafId near_leaf = shape_.leaf_of(near);
  const LeafId far_leaf = shape_.leaf_of(far);
  if (near_leaf != far_leaf) {
    std::string cut = explain_cut_between_leaves(near_leaf, far_leaf);
    if (cut.empty()) cut = explain_cut_between_leaves(far_leaf, near_leaf);
    if (!cut.empty()) return cut;
  }
  for (HostId host : {far, near}) {
    // A host's only link carries its packets even while it is held out for having flapped.
    if (host == near && near_link_works) continue;
    const Link link{NodeId::host(host), NodeId::leaf(shape_.leaf_of(host))};
    if (!is_healthy(link)) return describe(link);
    if (!is_healthy(link.reversed())) return describe(link.reversed());
  }
  return {};
}

std::string LinkTable::explain_cut_between_leaves(LeafId from, LeafId to) const {
  std::vector<std::string> named;
  for (int spine = 0; spine < shape_.spines; ++spine) {
    const Link up = Link::up(from, spine);
    const Link link = is_healthy(up) ? Link::down(spine, to) : up;
    if (is_healthy(link)) return {};
    if (named.size() < kMostLinksNamed) named.push_back(describe(link));
  }
  const size_t others = shape_.spines - named.size();
  if (others > 0) named.push_back(fmt::format("and {} more", others));
  return fmt::format("every path has failed: {}", fmt::join(named, ", "));
}

std::string LinkTable::describe(Link link) const {
  return fmt::format("{} is {}", link.name(), name_of(condition_of(link)));
}

}  // namespace weft
