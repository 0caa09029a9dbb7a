#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "core/base/calendar.h"
#include "core/settings/observer.h"
#include "core/settings/timing.h"
#include "core/topology/link_state.h"
#include "core/topology/path_set.h"

namespace weft {

// Whether the link is sound, and loses packets only because foreign traffic fills it.
inline bool overflows(const LinkState& state) {
  return state.condition == Condition::kHealthy && state.loss_in_ten_thousand > 0;
}

// One host's view of every link that has ever been failed or marked.
class LinkTable {
 public:
  LinkTable(const Timing& timing, NodeId self, Observer& observer, Calendar calendar = {})
      : timing_(timing), self_(self), observer_(observer), calendar_(calendar) {}

  LinkState state_of(Link link) const;
  Condition condition_of(Link link) const { return state_of(link).condition; }
  bool has_failed(Link link) const { return state_of(link).failed(); }
  bool has_failed(const Path& path) const;
  bool is_in_doubt(Link link) const { return state_of(link.reversed()).doubts_reverse; }

  // When the link's state last changed here. It must have.
  Instant changed_at(Link link) const { return entries_.at(link).changed_at; }

  // Whether it is failed, or came back into use after `time`.
  bool was_failed_since(Link link, Instant time) const;

  // Records this host's own finding, and returns it with its version, relapses and prober.
  LinkState judge(LinkState finding, Instant now);

  // The same for the rate of this host's own cable. That stays in use whatever it loses, so it may
  // be lossy and slow at once, and neither finding undoes the other. Returns nothing if this is no
  // news.
  std::optional<LinkState> judge_rate(Link link, uint8_t percent, Instant now);

  // Lengthens a lossy link's probation to at least `least`. Returns its new state, if that is news.
  std::optional<LinkState> lengthen_probation(Link link, Duration least, Instant now);

  // Puts a link in doubt because its reverse is lossy, or takes it out. Returns the reverse's new
  // state, or nothing if this is no news.
  std::optional<LinkState> set_doubt(Link link, bool is_in_doubt, Instant now);

  // Returns the state that says so, unless the link is not healthy or that has lately been said.
  std::optional<LinkState> note_overflow(Link link, Instant now);

  // Takes another host's, unless it is old news.
  void merge(const LinkState& state, Instant now);

  // Forgets the links that a new path set no longer has. Nobody would ever clear them, and a host
  // that restarts would never learn them, so tables would differ for good.
  void keep_only(const PathSet& paths);

  // The whole plane is out. Forgets the failed ports of other hosts, and withholds this host's own
  // from gossip until share_own_port().
  void withhold_ports(Instant now);
  void share_own_port() { withholds_ = false; }
  bool withholds_own_port() const { return withholds_; }
  bool is_shared(Link link) const { return !withholds_ || link.host_end() != self_; }

  // Of the link between switches that changed last. Its version is 0 if there is none.
  LinkState latest() const { return state_of(latest_); }

  // The states that have changed since the last call.
  std::vector<LinkState> take_changes() { return std::exchange(changes_, {}); }

  std::vector<LinkState> states() const;

  // Equal on two hosts if the states that they share are.
  uint32_t digest() const { return digest_ ^ (withholds_ ? 0 : own_digest_); }

 private:
  struct Entry {
    LinkState state;
    Instant changed_at;
    Instant returned_at = Instant::min();  // When it last came back into use.
  };

  void toggle_digest(const LinkState& state);

  const Timing& timing_;
  NodeId self_;
  Observer& observer_;
  Calendar calendar_;
  std::map<Link, Entry> entries_;
  std::vector<LinkState> changes_;
  Link latest_;
  uint32_t digest_ = 0;
  uint32_t own_digest_ = 0;  // Of this host's own cable, which the other leaves out.
  bool withholds_ = false;
};

}  // namespace weft
