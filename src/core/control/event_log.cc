#include "core/control/event_log.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

namespace weft {
namespace {

constexpr size_t kMostEvents = 200;

// Each leaf finds the change by itself, and an idle one takes some seconds.
constexpr Duration kTogetherWithin = 10s;

// A dead spine shows on its cables to the leaves. A dead leaf shows on those to its hosts, who are
// the ones that would have tested its others.
NodeId common_end_of(Link link) {
  const auto [leaf, other] = link.from.is_leaf() ? link : link.reversed();
  return other.is_spine() ? other : leaf;
}

}  // namespace

EventLog::Entry& EventLog::add_entry() {
  if (entries_.size() == kMostEvents) entries_.pop_front();
  return entries_.emplace_back();
}

void EventLog::note(Incident incident) {
  add_entry().incidents.push_back(std::move(incident));
}

void EventLog::note(Link link, LinkChange change, Incident incident) {
  const NodeId common_end = common_end_of(link);
  const auto latest = std::find_if(entries_.rbegin(), entries_.rend(), [&](const Entry& entry) {
    return entry.common_end == common_end && entry.change == change;
  });
  const bool joins = latest != entries_.rend() && std::ranges::count(latest->links, link) == 0 &&
                     incident.time < latest->incidents.back().time + kTogetherWithin;
  Entry& entry = joins ? *latest : add_entry();
  entry.common_end = common_end;
  entry.change = change;
  entry.links.push_back(link);
  entry.incidents.push_back(std::move(incident));
}

bool EventLog::covers_most_cables(const Entry& entry) const {
  std::set<NodeId> far_ends;
  for (const Link link : entry.links) {
    far_ends.insert(link.from == entry.common_end ? link.to : link.from);
  }
  const NodeId end = entry.common_end;
  const size_t cables =
      end.is_spine() ? topology_.neighbours(end).size() : topology_.hosts_on(end).size();
  return 2 * far_ends.size() > std::max<size_t>(cables, 2);
}

std::vector<Incident> EventLog::incidents() const {
  std::vector<Incident> all;
  for (const Entry& entry : entries_) {
    if (!covers_most_cables(entry)) {
      all.insert(all.end(), entry.incidents.begin(), entry.incidents.end());
      continue;
    }
    const char* what =
        entry.change == LinkChange::kDied ? "lose every packet" : "are healthy again";
    all.push_back(
        {std::ranges::min(entry.incidents, {}, &Incident::time).time,
         fmt::format("{} links of {} {}", entry.links.size(), entry.common_end.name(), what)});
  }
  std::ranges::stable_sort(all, {}, &Incident::time);
  if (all.size() > kMostEvents) all.erase(all.begin(), all.end() - kMostEvents);
  return all;
}

std::vector<Incident> EventLog::incidents_about(Link cable) const {
  const std::set<Link> subjects = {cable, cable.reversed(), {cable.from, {}}, {cable.to, {}}};
  std::vector<Incident> found;
  for (const Entry& entry : entries_) {
    std::ranges::copy_if(entry.incidents, std::back_inserter(found),
                         [&](const Incident& each) { return subjects.contains(each.subject); });
  }
  std::ranges::stable_sort(found, {}, &Incident::time);
  return found;
}

}  // namespace weft
