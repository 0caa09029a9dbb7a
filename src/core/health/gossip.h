#pragma once

#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "core/health/fabric_map.h"
#include "core/wire/health_messages.h"

namespace weft {

// Keeps all hosts' link tables equal.
//
// A verdict reaches everybody in two steps: its prober announces it to four hosts on each leaf, by
// different spines, and each of those tells its neighbours. Whoever still misses it, or has just
// started, finds out by comparing digests with hosts drawn at random.
//
// All news of one switch takes the same relays, which gather it when much comes at once. So a dead
// switch costs each host a few notices, and not some for each of its cables.
class Gossip {
 public:
  Gossip(const Timing& timing, FabricMap& map, LinkTable& links, Random& random)
      : timing_(timing), map_(map), links_(links), random_(random) {}

  // Tells a host all that this one knows, by a path of the caller's choice.
  void update(HostId to, const Path& path) { send_table(to, Notice::Purpose::kUpdate, path); }

  // There is a path set, so others can be asked what this host has missed.
  void start(Instant now);

  // This host may have missed news, and asks for it again.
  void start_again(Instant now);

  // Whether another host has told it all that it knows, or none has answered for long.
  bool has_caught_up() const { return has_caught_up_; }

  // The verdicts are about this plane's links, unless another is named. Those go to a few leaves
  // first, since that whole plane may be out.
  void announce(std::span<const LinkState> verdicts, Instant now, std::optional<int> plane = {});

  // An announcement that may have no way to these racks in its own plane.
  struct Stranded {
    Notice notice;
    std::vector<size_t> racks;
    int attempt = 0;
  };
  std::vector<Stranded> take_stranded() { return std::exchange(stranded_, {}); }
  void carry(const Stranded& of_another_plane, Instant now);
  void note_confirmation(uint32_t subject, HostId from);  // By whichever plane it came.

  bool is_announcing_elsewhere() const;  // Whether news of another plane is still unconfirmed.

  // Keeps verdicts about that plane from the other leaves. Returns whether any were waiting.
  bool withdraw(int plane);

  void compare_tables();

  // News changes planes only at its source, which may have no plane in common with this host. So
  // this asks a third host for what it knows of another plane, which the other answers.
  void ask_about(const Gossip& other_plane);
  void answer_about(const Gossip& other_plane, const Notice& query, HostId from);
  bool take_round() { return std::exchange(has_had_round_, false); }  // Of timed comparisons.

  // Tables differ most often just after a change, so comparisons are then frequent for a while.
  void link_changed(Instant now);

  void receive(const Notice& notice, HostId from, Instant now);

  // Answers an announcement without passing it on.
  void refuse(const Notice& notice, HostId from);

  Instant deadline() const;
  void expire(Instant now);

 private:
  struct Announcement {
    Notice notice;
    std::set<LeafId> unconfirmed;
    int attempts = 0;
    int first_relay = 0;
    Instant due_at;
  };

  void send(Announcement& announcement, Instant now);
  void note_if_stranded(const Announcement& announcement);
  void relay(const Notice& news, Instant now);
  Instant relays_at() const;
  void tell_neighbours(Instant now);
  std::optional<HostId> draw_host_on(LeafId leaf);
  bool can_vouch() const;
  std::vector<LinkState> shared_states() const;
  void send_table(HostId to, Notice::Purpose last_part, FabricMap::Route path = {});

  const Timing& timing_;
  FabricMap& map_;
  LinkTable& links_;
  Random& random_;

  std::vector<Announcement> announcements_;
  std::vector<Stranded> stranded_;
  std::map<uint8_t, std::map<Link, LinkState>> to_relay_;  // By plane.
  Instant relays_paid_until_;
  uint32_t last_relayed_ = 0;
  uint32_t queries_ = 0;
  bool has_caught_up_ = false;
  bool has_had_round_ = false;
  Instant next_query_at_ = kNever;
  Duration query_pause_{};
  Instant gives_up_at_ = kNever;
};

}  // namespace weft
