#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "core/settings/observer.h"
#include "core/settings/timing.h"
#include "core/topology/link_state.h"
#include "core/topology/shape.h"

namespace weft {

// One node's view of every link that has ever failed. Its changes are numbered, so that neighbours
// and the rest of the node can each follow at their own pace.
class LinkTable {
 public:
  LinkTable(const Shape& shape, const Timing& timing, NodeId self, Observer& observer)
      : shape_(shape), timing_(timing), self_(self), observer_(observer) {}

  LinkState state_of(Link link) const;
  Condition condition_of(Link link) const { return state_of(link).condition; }
  bool is_healthy(Link link) const { return !state_of(link).failed(); }

  // When the link's state last changed here. It must have.
  Instant changed_at(Link link) const { return entries_.at(link).changed_at; }

  // Records this node's own finding, which then spreads.
  void judge(Link link, Condition condition, double loss, Instant now);

  // Takes another node's, unless it is old news.
  void merge(const LinkState& state, Instant now);

  uint32_t latest_change() const { return latest_change_; }

  // Up to `most` of the states that have changed since change `cursor`, which is moved past them.
  std::vector<LinkState> changes_since(uint32_t& cursor, size_t most = SIZE_MAX) const;

  std::vector<LinkState> states() const;

  // The failed links that cut two hosts off from each other, in words; empty if none does.
  std::string explain_cut(HostId near, HostId far, bool near_link_works = false) const;

 private:
  struct Entry {
    LinkState state;
    uint32_t change = 0;
    Instant changed_at;
  };

  uint8_t count_relapses(Link link, Condition next, Instant now) const;
  std::string explain_cut_between_leaves(LeafId from, LeafId to) const;
  std::string describe(Link link) const;

  const Shape& shape_;
  const Timing& timing_;
  NodeId self_;
  Observer& observer_;
  std::map<Link, Entry> entries_;
  std::map<uint32_t, Link> by_change_;
  uint32_t latest_change_ = 0;
};

}  // namespace weft
