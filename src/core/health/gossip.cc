#include "core/health/gossip.h"

#include <algorithm>

namespace weft {
namespace {

using Purpose = Notice::Purpose;

// Each waits twice as long as the one before. A leaf that confirms none is cut off, and its hosts
// will compare tables when it is back.
constexpr int kMostAttempts = 6;

// An announcement goes to each leaf by this many paths at once. Four links may fail together, and
// the first verdict must get past the three that nobody knows of yet.
constexpr size_t kMostCopies = 4;

// Even by a single path, since one relay may be dead.
constexpr size_t kFewestCopies = 2;

constexpr int kQueriesAtStart = 3;

// In units of Timing::probe_return: long enough for an announcement to have done its work.
constexpr int kPausesAfterChange = 4;

}  // namespace

void Gossip::start(Instant now) {
  if (gives_up_at_ != kNever) return;
  next_query_at_ = now;
  query_pause_ = timing_.probe_return;
  gives_up_at_ = now + timing_.probe_patience;
}

void Gossip::start_again(Instant now) {
  has_caught_up_ = false;
  gives_up_at_ = kNever;
  start(now);
}

void Gossip::link_changed(Instant now) {
  query_pause_ = kPausesAfterChange * timing_.probe_return;
  next_query_at_ = std::min(next_query_at_, now + query_pause_);
}

void Gossip::announce(std::vector<LinkState> verdicts, Instant now, std::optional<int> plane) {
  for (size_t first = 0; first < verdicts.size(); first += Notice::kMostStates) {
    const auto part =
        std::span(verdicts).subspan(first, std::min(Notice::kMostStates, verdicts.size() - first));
    Announcement& announcement = announcements_.emplace_back();
    announcement.notice = {.purpose = Purpose::kAnnouncement,
                           .subject = static_cast<uint32_t>(random_.next()),
                           .states = {part.begin(), part.end()},
                           .plane = static_cast<uint8_t>(plane.value_or(map_.plane()))};
    for (size_t rack = 0; rack < map_.leaves(); ++rack) {
      announcement.unconfirmed.insert(map_.leaf_at(rack));
    }
    tell_neighbours(announcement.notice);
    send(announcement, now);
  }
}

// Once the paths that are believed to work have brought no confirmation, it tries them all.
void Gossip::send(Announcement& announcement, Instant now) {
  const Packet packet = announcement.notice.to_packet();
  for (const LeafId leaf : announcement.unconfirmed) {
    const std::span<const HostId> hosts = map_.hosts_on(leaf);
    std::vector<const Path*> paths;
    const size_t copies = std::clamp(map_.paths_to(leaf).size(), kFewestCopies, kMostCopies);
    while (paths.size() < copies) paths.push_back(map_.sound_path_to(leaf, paths));
    if (announcement.attempts > 0) {
      for (const Path& path : map_.paths_to(leaf)) paths.push_back(&path);
    }
    // Each attempt gives each path the next relay, so that one dead host cannot spoil them all.
    uint64_t relay = (mix(announcement.notice.subject, leaf) >> 1) + announcement.attempts;
    for (const Path* path : paths) {
      if (!hosts.empty()) map_.send(packet, hosts[relay++ % hosts.size()], path);
    }
  }
  announcement.due_at = now + timing_.probe_return * (1 << announcement.attempts++);
}

void Gossip::tell_neighbours(const Notice& news) {
  const Packet packet = Notice{.states = news.states, .plane = news.plane}.to_packet();
  for (const HostId host : map_.hosts_on(map_.own_leaf())) {
    if (host != map_.self().index()) map_.send(packet, host);
  }
}

// Neighbours are asked in turn with hosts anywhere, by a path that may be wrongly labelled.
void Gossip::compare_tables() {
  const bool has_neighbours = map_.hosts_on(map_.own_leaf()).size() > 1;
  const LeafId leaf = ++queries_ % 2 == 1 && has_neighbours
                          ? map_.own_leaf()
                          : map_.leaf_at(random_.below(map_.leaves()));
  const std::span<const HostId> hosts = map_.hosts_on(leaf);
  if (hosts.empty()) return;
  const uint64_t drawn = random_.below(hosts.size());
  const HostId host = hosts[(drawn + (hosts[drawn] == map_.self().index())) % hosts.size()];
  if (host == map_.self().index()) return;
  map_.send(Notice{Purpose::kQuery, links_.digest()}.to_packet(), host,
            queries_ % 8 == 0 ? map_.any_path_to(leaf) : map_.sound_path_to(leaf));
}

void Gossip::send_table(HostId to, Purpose last_part, const Path* path) {
  Notice notice{.subject = links_.digest(), .has_caught_up = has_caught_up_};
  // One path keeps the parts in order.
  if (path == nullptr) path = map_.sound_path_to(map_.leaf_of(to));
  for (const LinkState& state : links_.states()) {
    if (notice.states.size() == Notice::kMostStates) {
      map_.send(notice.to_packet(), to, path);
      notice.states.clear();
    }
    notice.states.push_back(state);
  }
  notice.purpose = last_part;
  map_.send(notice.to_packet(), to, path);
}

void Gossip::receive(const Notice& notice, HostId from, Instant now) {
  for (const LinkState& state : notice.states) {
    if (map_.knows(state.link)) links_.merge(state, now);
  }
  const bool agrees = notice.subject == links_.digest();
  switch (notice.purpose) {
    case Purpose::kAnnouncement:
      if (std::exchange(last_relayed_, notice.subject) != notice.subject) {
        tell_neighbours(notice);
      }
      return confirm(notice, from);
    case Purpose::kConfirmation:
      for (Announcement& each : announcements_) {
        if (each.notice.subject == notice.subject) each.unconfirmed.erase(map_.leaf_of(from));
      }
      return;
    case Purpose::kQuery:
      if (!agrees) return send_table(from, Purpose::kTable);
      return map_.send(Notice{Purpose::kTable, notice.subject, has_caught_up_}.to_packet(), from);
    case Purpose::kTable:
      has_caught_up_ |= agrees && notice.has_caught_up;
      if (!agrees) send_table(from, Purpose::kUpdate);
      return;
    default:
      return;
  }
}

void Gossip::confirm(const Notice& notice, HostId from) {
  map_.send(Notice{Purpose::kConfirmation, notice.subject}.to_packet(), from);
}

Instant Gossip::deadline() const {
  Instant deadline = std::min(next_query_at_, has_caught_up_ ? kNever : gives_up_at_);
  for (const Announcement& each : announcements_) deadline = std::min(deadline, each.due_at);
  return deadline;
}

void Gossip::expire(Instant now) {
  has_caught_up_ |= now >= gives_up_at_;
  if (now >= next_query_at_) {
    query_pause_ =
        has_caught_up_ ? std::min(query_pause_ * 5 / 4, timing_.idle_check) : timing_.probe_return;
    next_query_at_ = now + query_pause_;
    for (int count = has_caught_up_ ? 1 : kQueriesAtStart; count > 0; --count) compare_tables();
  }
  for (Announcement& each : announcements_) {
    if (now >= each.due_at) send(each, now);
  }
  std::erase_if(announcements_, [](const Announcement& each) {
    return each.unconfirmed.empty() || each.attempts == kMostAttempts;
  });
}

}  // namespace weft
