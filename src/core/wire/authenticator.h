#pragma once

#include <array>
#include <cstdint>
#include <list>
#include <optional>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "core/base/random.h"
#include "core/topology/node_id.h"
#include "core/wire/closed_windows.h"
#include "core/wire/kept_hashes.h"
#include "core/wire/key_ring.h"
#include "core/wire/mac.h"
#include "core/wire/replay_window.h"

namespace weft {

// What a packet says about how its tag was made.
struct TagParameters {
  static constexpr uint64_t kSessionMask = (uint64_t{1} << 60) - 1;

  uint8_t key_number = 0;
  uint64_t session = 0;  // With the source and the key number, it selects the key.
  uint32_t counter = 0;  // Counts the session's packets to one host. It is part of the nonce.
};

// Makes and checks the tags of one host's packets, and lets each packet in only once.
//
// A nonce must never repeat under a key, and a host may restart with an old disk or none. So
// nothing is stored: each start draws a new session, whose key is derived from the fabric's, and
// counts its packets from zero. A receiver derives the same key from the packet, as in PSP, so
// there is no handshake. journal/authentication.md has the odds that two sessions coincide.
class Authenticator {
 public:
  // `entropy` must come from the operating system's generator, afresh for each object.
  Authenticator(const KeyRing& keys, NodeId self, uint64_t entropy, uint32_t first_counter = 0);

  // The windows of keys that stay are kept, and the counters run on.
  void set_keys(const KeyRing& keys);

  // Uses up one nonce. Each result must be passed to tag() at most once, before the next call.
  TagParameters next_parameters(NodeId destination);
  Tag tag(const TagParameters& parameters, NodeId destination, std::span<const std::byte> header,
          std::span<const std::byte> body, SideWork side = {});

  // The same tag. It is quicker for a body that has just been sent to another host, from the same
  // address. The header is of whole blocks.
  Tag tag_and_keep_hash(const TagParameters& parameters, NodeId destination,
                        std::span<const std::byte> header, std::span<const std::byte> body,
                        SideWork side);

  enum class Finding : uint8_t { kNew, kReplayed, kBadTag };

  // Whether `source` made this tag for this host. A packet that fails costs at most one key
  // derivation and one pass over its bytes, and leaves what is known of sessions as it was.
  Finding verify(const Tag& tag, const TagParameters& parameters, NodeId source,
                 std::span<const std::byte> header, std::span<const std::byte> body,
                 const std::byte* upcoming = nullptr);

  uint64_t keys_derived() const { return keys_derived_; }
  uint64_t hashes_reused() const { return kept_.reuses(); }

 private:
  // There is a key and a window, about 3 KB, for each host that has been heard and this many more,
  // since a host may have several sessions at once: one for each lane, or an old and a new one.
  // Beyond that the longest idle is closed, which can lose only its packets that were overtaken.
  static constexpr size_t kSpareSessions = 8192;

  struct SessionId {
    NodeId source;
    uint8_t key_number = KeyRing::kNumbers;  // Matches no packet until a key is derived.
    uint64_t session = 0;

    bool operator==(const SessionId&) const = default;
  };
  struct Hash {
    size_t operator()(const SessionId& id) const { return mix(id.session ^ id.source.bits()); }
  };
  struct SessionKey {
    SessionId id;
    Gmac gmac;
  };
  struct Session {
    SessionKey key;
    ReplayWindow window;
  };

  void derive(SessionKey& key, const SessionId& id);
  Gmac& own_gmac(const TagParameters& parameters);
  std::list<Session>::iterator find(const SessionId& id);
  std::list<Session>::iterator keep_candidate(std::optional<uint32_t> highest_seen);
  void close_longest_idle();

  NodeId self_;
  KeyRing keys_;
  std::array<std::optional<Cmac>, KeyRing::kNumbers> derivers_;  // By key number.

  uint64_t session_;
  uint32_t first_counter_;
  std::vector<uint32_t> counters_;  // By destination, so that each sees an unbroken run.
  SessionKey own_;
  KeptHashes kept_;  // Under that key.

  std::list<Session> sessions_;  // That which last had a new packet comes first.
  std::unordered_map<SessionId, std::list<Session>::iterator, Hash> by_id_;
  std::unordered_set<uint16_t> sources_heard_;
  std::array<ClosedWindows, KeyRing::kNumbers> closed_;  // By key number.
  SessionKey candidate_;                                 // Derived, and not yet proved by a packet.
  uint64_t keys_derived_ = 0;
};

}  // namespace weft
