#pragma once

#include <deque>
#include <string>
#include <vector>

#include "core/base/time.h"
#include "core/topology/topology.h"

namespace weft {

struct Incident {
  Instant time;
  std::string text;
  Link subject;  // A link, or a node as `from` alone. Neither for the fabric as a whole.
};

// The fabric's recent events, for operators.
//
// Hosts know only of links, so a dead spine arrives as two reports for each leaf. When most of a
// switch's cables die together, or come back together, that is told as one event. The same goes
// for most leaves of a plane.
class EventLog {
 public:
  enum class LinkChange : uint8_t { kDied, kHealed };

  EventLog(const Topology& topology, const Shape& shape) : topology_(topology), shape_(shape) {}

  void note(Incident incident);

  // `incident` is what is told unless the link turns out to be one of many.
  void note(Link link, LinkChange change, Incident incident);

  // The oldest first.
  std::vector<Incident> incidents() const;

  // Those of a cable and of the nodes at its ends, one by one.
  std::vector<Incident> incidents_about(Link cable) const;

 private:
  // One incident, or the same change on several of a switch's links.
  struct Entry {
    std::vector<Incident> incidents;
    NodeId common_end;
    LinkChange change = LinkChange::kDied;
    std::vector<Link> links;
    bool is_whole_switch = false;  // As of its last link.
  };

  Entry& add_entry();
  bool covers_most_cables(const Entry& entry) const;
  bool is_whole_plane(const Entry& entry) const;
  bool are_together(const Entry& one, const Entry& other) const;

  const Topology& topology_;
  Shape shape_;
  std::deque<Entry> entries_;
};

}  // namespace weft
