#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/topology/node_id.h"
#include "core/wire/mac.h"

namespace weft {

// Once a payload goes to a second host, keeps its hash for all the others that are sent it.
//
// Payloads lie in an application's memory, where the daemon and the application may both write at
// any time. So no promise is taken that they stay the same: a hash is used again only if the bytes
// still have its fingerprint. A stale one would cost a packet, and make a sound link look lossy.
class KeptHashes {
 public:
  // Forgets all hashes, which were made under another key. Nobody else may know `seed`.
  void restart(uint64_t seed);

  // As Gmac::tag(), for a header of whole blocks.
  Tag tag(Gmac& gmac, NodeId destination, const Gmac::Nonce& nonce,
          std::span<const std::byte> header, std::span<const std::byte> body, SideWork side);

  uint64_t reuses() const { return reuses_; }

 private:
  // A result goes to one receiver after another, with at most some bursts of other slots between.
  static constexpr size_t kEntries = 4096;

  struct Entry {
    const std::byte* body = nullptr;
    uint32_t bytes = 0;
    NodeId first_sent_to;
    bool has_digest = false;
    BodyDigest digest;
  };

  const std::byte* secret_for(size_t bytes);

  uint64_t seed_ = 0;
  std::vector<uint64_t> secret_;
  std::vector<Entry> entries_;  // By a payload's address, in slots. Empty until the first.
  uint64_t reuses_ = 0;
};

}  // namespace weft
