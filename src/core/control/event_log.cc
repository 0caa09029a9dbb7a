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
  // News of a dead plane comes for all its switches at once, and is one event only if all are kept.
  const size_t for_a_plane = shape_.planes > 1 ? shape_.leaves + shape_.spines : 0;
  if (entries_.size() == kMostEvents + for_a_plane) entries_.pop_front();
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
  entry.is_whole_switch = entry.is_whole_switch || covers_most_cables(entry);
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

// In one plane, in the same way and at about the same time.
bool EventLog::are_together(const Entry& one, const Entry& other) const {
  return !one.links.empty() && !other.links.empty() && one.change == other.change &&
         shape_.plane_of(one.common_end) == shape_.plane_of(other.common_end) &&
         std::chrono::abs(one.incidents.front().time - other.incidents.front().time) <
             kTogetherWithin;
}

bool EventLog::is_whole_plane(const Entry& entry) const {
  if (shape_.planes == 1 || entry.links.empty()) return false;
  std::set<NodeId> changed;
  for (const Entry& other : entries_) {
    if (other.common_end.is_leaf() && other.is_whole_switch && are_together(entry, other)) {
      changed.insert(other.common_end);
    }
  }
  if (changed.size() < 2) return false;
  const size_t leaves = std::ranges::count_if(
      shape_.switches_of(NodeId::plane(shape_.plane_of(entry.common_end))),
      [this](NodeId node) { return node.is_leaf() && topology_.contains(node); });
  return 2 * changed.size() > leaves;
}

std::vector<Incident> EventLog::incidents() const {
  std::vector<Incident> all;
  std::vector<const Entry*> planes;  // The first entry of each such event.
  for (const Entry& entry : entries_) {
    if (std::ranges::any_of(planes,
                            [&](const Entry* first) { return are_together(*first, entry); })) {
      continue;
    }
    const char* what =
        entry.change == LinkChange::kDied ? "lose every packet" : "are healthy again";
    if (is_whole_plane(entry)) {
      planes.push_back(&entry);
      all.push_back(
          {entry.incidents.front().time,
           fmt::format("the links of plane{} {}", shape_.plane_of(entry.common_end), what)});
      continue;
    }
    if (!covers_most_cables(entry)) {
      all.insert(all.end(), entry.incidents.begin(), entry.incidents.end());
      continue;
    }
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
