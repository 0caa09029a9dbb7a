#include "core/health/gossip.h"

#include <algorithm>

namespace weft {
namespace {

using Purpose = Notice::Purpose;

// Each waits twice as long as the one before. A leaf that confirms none is cut off, and its hosts
// will compare tables when it is back.
constexpr int kMostAttempts = 6;

// After so many, of which the last took every path, another plane is tried as well.
constexpr int kAttemptsInOnePlane = 2;

// An announcement goes to each leaf by this many paths at once. Four links may fail together, and
// the first verdict must get past the three that nobody knows of yet.
constexpr size_t kMostCopies = 4;

// Even by a single path, since one relay may be dead.
constexpr size_t kFewestCopies = 2;

// News of another plane goes to so many leaves before the rest.
constexpr size_t kLeavesToldFirst = 8;

// A relay passes on so many announcements at once, and then one batch in each Timing::probe_return.
constexpr int kRelaysAtOnce = 4;

constexpr int kQueriesAtStart = 3;

// In units of Timing::probe_return: long enough for an announcement to have done its work.
constexpr int kPausesAfterChange = 4;

// As many notices as the states take, and at least one.
std::vector<Notice> split(const Notice& pattern, std::span<const LinkState> states) {
  std::vector<Notice> notices{pattern};
  for (const LinkState& state : states) {
    if (notices.back().states.size() == Notice::kMostStates) notices.push_back(pattern);
    notices.back().states.push_back(state);
  }
  return notices;
}

// The one whose death would bring many verdicts like that on this link.
NodeId switch_of(Link link) {
  const auto [leaf, other] = link.from.is_leaf() ? link : link.reversed();
  return other.is_spine() ? other : leaf;
}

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

void Gossip::announce(std::span<const LinkState> verdicts, Instant now, std::optional<int> plane) {
  if (verdicts.empty()) return;
  const Notice pattern{.purpose = Purpose::kAnnouncement,
                       .plane = static_cast<uint8_t>(plane.value_or(map_.plane()))};
  for (Notice& notice : split(pattern, verdicts)) {
    notice.subject = static_cast<uint32_t>(random_.next());
    Announcement first{.notice = notice};
    Announcement rest{.notice = notice, .due_at = now + timing_.probe_return};
    for (size_t rack = 0; rack < map_.leaves(); ++rack) {
      const bool waits = plane && (rack + notice.subject) % map_.leaves() >= kLeavesToldFirst;
      (waits ? rest : first).unconfirmed.insert(map_.leaf_at(rack));
    }
    relay(notice, now);
    send(announcements_.emplace_back(std::move(first)), now);
    if (!rest.unconfirmed.empty()) announcements_.push_back(std::move(rest));
  }
}

bool Gossip::is_announcing_elsewhere() const {
  return std::ranges::any_of(announcements_, [this](const Announcement& each) {
    return each.notice.plane != map_.plane();
  });
}

bool Gossip::withdraw(int plane) {
  return std::erase_if(announcements_, [plane](const Announcement& each) {
           return each.notice.plane == plane && each.attempts == 0;
         }) > 0;
}

// Once the paths that are believed to work have brought no confirmation, it tries them all.
void Gossip::send(Announcement& announcement, Instant now) {
  announcement.due_at = now + timing_.probe_return * (1 << announcement.attempts);
  if (!map_.has_room_for_news()) return;
  // Each port carries news of all the others, and its probes wait behind that. A repeat is of no
  // use while the last attempt may not have left.
  if (announcement.attempts > 0 && announcement.notice.plane != map_.plane() && map_.has_news()) {
    return;
  }
  const Packet packet = announcement.notice.to_packet();
  const NodeId about = switch_of(announcement.notice.states.front().link);
  for (const LeafId leaf : announcement.unconfirmed) {
    const std::span<const HostId> hosts = map_.hosts_on(leaf);
    std::vector<FabricMap::Route> paths;
    const size_t copies = std::clamp(map_.count_paths_to(leaf), kFewestCopies, kMostCopies);
    while (paths.size() < copies) paths.push_back(map_.sound_path_to(leaf, paths));
    if (announcement.attempts > 0) {
      std::ranges::copy(map_.list_paths_to(leaf), std::back_inserter(paths));
    }
    // Each attempt gives each path the next relay, so that one dead host cannot spoil them all.
    uint64_t relay =
        (mix(about.bits(), leaf) >> 1) + announcement.first_relay + announcement.attempts;
    for (const FabricMap::Route& path : paths) {
      if (!hosts.empty()) map_.send_news(packet, hosts[relay++ % hosts.size()], path);
    }
  }
  if (map_.has_other_planes() && announcement.notice.plane == map_.plane()) {
    note_if_stranded(announcement);
  }
  ++announcement.attempts;
}

void Gossip::note_if_stranded(const Announcement& announcement) {
  const auto has_failed = [this](const Path& path) { return links_.has_failed(path); };
  std::vector<size_t> racks;
  for (const LeafId leaf : announcement.unconfirmed) {
    if (map_.hosts_on(leaf).empty()) continue;
    if (announcement.attempts >= kAttemptsInOnePlane ||
        (leaf != map_.own_leaf() && std::ranges::all_of(map_.list_paths_to(leaf), has_failed))) {
      racks.push_back(leaf - map_.leaf_at(0));
    }
  }
  if (!racks.empty()) {
    stranded_.push_back({announcement.notice, std::move(racks), announcement.attempts});
  }
}

// Only once, since its own plane repeats it until the confirmation has come.
void Gossip::carry(const Stranded& of_another_plane, Instant now) {
  Announcement announcement{.notice = of_another_plane.notice,
                            .first_relay = of_another_plane.attempt};
  for (const size_t rack : of_another_plane.racks) {
    announcement.unconfirmed.insert(map_.leaf_at(rack));
  }
  send(announcement, now);
}

void Gossip::note_confirmation(uint32_t subject, HostId from) {
  if (!map_.knows(from)) return;
  for (Announcement& each : announcements_) {
    if (each.notice.subject == subject) each.unconfirmed.erase(map_.leaf_of(from));
  }
}

void Gossip::relay(const Notice& news, Instant now) {
  for (const LinkState& state : news.states) {
    LinkState& waiting = to_relay_[news.plane].try_emplace(state.link, state).first->second;
    if (state.supersedes(waiting)) waiting = state;
  }
  tell_neighbours(now);
}

Instant Gossip::relays_at() const {
  if (to_relay_.empty()) return kNever;
  return relays_paid_until_ - (kRelaysAtOnce - 1) * timing_.probe_return;
}

void Gossip::tell_neighbours(Instant now) {
  if (now < relays_at()) return;
  relays_paid_until_ = std::max(relays_paid_until_, now) + timing_.probe_return;
  if (!map_.has_room_for_news()) return;
  for (const auto& [plane, by_link] : std::exchange(to_relay_, {})) {
    std::vector<LinkState> states;
    for (const auto& [link, state] : by_link) states.push_back(state);
    for (const Notice& notice : split({.plane = plane}, states)) {
      const Packet packet = notice.to_packet();
      for (const HostId host : map_.hosts_on(map_.own_leaf())) {
        if (host != map_.self().index()) map_.send_news(packet, host, std::nullopt);
      }
    }
  }
}

std::optional<HostId> Gossip::draw_host_on(LeafId leaf) {
  const std::span<const HostId> hosts = map_.hosts_on(leaf);
  if (hosts.empty()) return std::nullopt;
  const uint64_t drawn = random_.below(hosts.size());
  const HostId host = hosts[(drawn + (hosts[drawn] == map_.self().index())) % hosts.size()];
  return host != map_.self().index() ? std::optional(host) : std::nullopt;
}

// Neighbours are asked in turn with hosts anywhere, by a path that may be wrongly labelled.
void Gossip::compare_tables() {
  const bool has_neighbours = map_.hosts_on(map_.own_leaf()).size() > 1;
  const LeafId leaf = ++queries_ % 2 == 1 && has_neighbours
                          ? map_.own_leaf()
                          : map_.leaf_at(random_.below(map_.leaves()));
  const std::optional<HostId> host = draw_host_on(leaf);
  if (!host) return;
  Notice query{Purpose::kQuery, links_.digest()};
  // A comparison takes three packets, of which any may be lost. So the first few after a change
  // bring that along.
  if (query_pause_ < 2 * kPausesAfterChange * timing_.probe_return && links_.latest().version > 0) {
    query.states = {links_.latest()};
  }
  map_.send(query.to_packet(), *host,
            queries_ % 8 == 0 ? map_.any_path_to(leaf) : map_.sound_path_to(leaf));
}

void Gossip::ask_about(const Gossip& other_plane) {
  const std::optional<HostId> host = draw_host_on(map_.leaf_at(random_.below(map_.leaves())));
  if (!host) return;
  const Notice query{.purpose = Purpose::kQueryOfAnotherPlane,
                     .subject = other_plane.links_.digest(),
                     .plane = static_cast<uint8_t>(other_plane.map_.plane())};
  map_.send(query.to_packet(), *host);
}

void Gossip::answer_about(const Gossip& other_plane, const Notice& query, HostId from) {
  if (query.subject == other_plane.links_.digest() || !map_.admit_message()) return;
  for (const Notice& part : split({.plane = query.plane}, other_plane.shared_states())) {
    map_.send_part(part.to_packet(), from, map_.sound_path_to(map_.leaf_of(from)));
  }
}

std::vector<LinkState> Gossip::shared_states() const {
  std::vector<LinkState> states = links_.states();
  std::erase_if(states, [this](const LinkState& state) { return !links_.is_shared(state.link); });
  return states;
}

// A host that was cut off has missed news too, and must not tell another that it knows all.
bool Gossip::can_vouch() const {
  return has_caught_up_ && links_.condition_of(map_.own_cable()) != Condition::kBlackholed;
}

void Gossip::send_table(HostId to, Purpose last_part, FabricMap::Route path) {
  if (!map_.admit_message()) return;
  std::vector<Notice> parts =
      split({.subject = links_.digest(), .has_caught_up = can_vouch()}, shared_states());
  parts.back().purpose = last_part;
  // One path keeps the parts in order.
  if (!path) path = map_.sound_path_to(map_.leaf_of(to));
  for (const Notice& part : parts) map_.send_part(part.to_packet(), to, path);
}

void Gossip::receive(const Notice& notice, HostId from, Instant now) {
  for (const LinkState& state : notice.states) {
    if (!map_.knows(state.link)) continue;
    // Whoever has heard that this host's port failed must also hear that it has healed.
    if (!links_.is_shared(state.link)) links_.share_own_port();
    links_.merge(state, now);
  }
  const bool agrees = notice.subject == links_.digest();
  switch (notice.purpose) {
    case Purpose::kAnnouncement:
      if (std::exchange(last_relayed_, notice.subject) != notice.subject) relay(notice, now);
      return map_.send(Notice{Purpose::kConfirmation, notice.subject}.to_packet(), from);
    case Purpose::kConfirmation:
    case Purpose::kRefusal:
      return note_confirmation(notice.subject, from);
    case Purpose::kQuery:
      if (!agrees) return send_table(from, Purpose::kTable);
      return map_.send(Notice{Purpose::kTable, notice.subject, can_vouch()}.to_packet(), from);
    case Purpose::kTable:
      has_caught_up_ |= agrees && notice.has_caught_up;
      if (!agrees) send_table(from, Purpose::kUpdate);
      return;
    default:
      return;
  }
}

void Gossip::refuse(const Notice& notice, HostId from) {
  const Notice refusal{
      .purpose = Purpose::kRefusal, .subject = notice.subject, .plane = notice.plane};
  map_.send(refusal.to_packet(), from);
}

Instant Gossip::deadline() const {
  Instant deadline =
      std::min({next_query_at_, relays_at(), has_caught_up_ ? kNever : gives_up_at_});
  for (const Announcement& each : announcements_) deadline = std::min(deadline, each.due_at);
  return deadline;
}

void Gossip::expire(Instant now) {
  has_caught_up_ |= now >= gives_up_at_;
  tell_neighbours(now);
  if (now >= next_query_at_) {
    query_pause_ =
        has_caught_up_ ? std::min(query_pause_ * 5 / 4, timing_.idle_check) : timing_.probe_return;
    next_query_at_ = now + query_pause_;
    has_had_round_ = true;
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
