#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "core/topology/node_id.h"
#include "core/wire/fabric_key.h"
#include "core/wire/mac.h"

namespace weft {

// The fabric keys that a host accepts, by key number, and the one that it sends under. Holding two
// at once is what lets a fabric change its key one host at a time.
struct KeyRing {
  static constexpr int kNumbers = 4;

  std::array<std::optional<FabricKey>, kNumbers> accepted;
  uint8_t sending = 0;

  static KeyRing of(const FabricKey& key) { return {{key}}; }
};

// What a packet says about how its tag was made.
struct TagParameters {
  static constexpr uint64_t kSessionMask = (uint64_t{1} << 60) - 1;

  uint8_t key_number = 0;
  uint64_t session = 0;  // With the source and the key number, it selects the key.
  uint32_t counter = 0;  // Counts the session's packets. It is the part of the nonce that varies.
};

// Makes and checks the tags of one host's packets.
//
// A nonce must never repeat under a key, and a host may restart with an old disk or none. So
// nothing is stored: each start draws a new session, whose key is derived from the fabric's, and
// counts its packets from zero. A receiver derives the same key from the packet, as in PSP, so
// there is no handshake. journal/authentication.md has the odds that two sessions coincide.
class Authenticator {
 public:
  // `entropy` must come from the operating system's generator, afresh for each object.
  Authenticator(const KeyRing& keys, NodeId self, uint64_t entropy, uint32_t first_counter = 0);

  // Uses up one nonce. Each result must be passed to tag() at most once, before the next call.
  TagParameters next_parameters();
  Tag tag(const TagParameters& parameters, NodeId destination, std::span<const std::byte> header,
          std::span<const std::byte> body);

  // Whether `source` made this tag for this host. A packet that fails costs at most one key
  // derivation and one pass over its bytes, and leaves the cache of keys as it was.
  bool verify(const Tag& tag, const TagParameters& parameters, NodeId source,
              std::span<const std::byte> header, std::span<const std::byte> body);

  uint64_t keys_derived() const { return keys_derived_; }

 private:
  // In a larger fabric, sources share entries and their keys are derived more often.
  static constexpr size_t kMostCachedKeys = 4096;

  struct SessionKey {
    NodeId source;
    uint8_t key_number = KeyRing::kNumbers;  // Matches no packet until a key is derived.
    uint64_t session = 0;
    Gmac gmac;

    bool is_for(NodeId sender, const TagParameters& parameters) const {
      return source == sender && key_number == parameters.key_number &&
             session == parameters.session;
    }
  };

  void derive(SessionKey& key, NodeId source, const TagParameters& parameters);

  NodeId self_;
  std::array<std::optional<Cmac>, KeyRing::kNumbers> derivers_;  // By key number.
  TagParameters next_;
  SessionKey own_;
  std::vector<std::unique_ptr<SessionKey>> cache_;  // By source: the last key that verified.
  std::unique_ptr<SessionKey> candidate_;           // Derived, and not yet proved by a packet.
  uint64_t keys_derived_ = 0;
};

}  // namespace weft
