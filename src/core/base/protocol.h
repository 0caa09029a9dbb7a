#pragma once

#include <cstdint>
#include <string>

namespace weft {

// Versions of the protocol between nodes. A fabric speaks one at a time, and a release speaks a
// range of them, so that it can join a fabric of the release before.
struct ProtocolRange {
  uint8_t oldest = 0;
  uint8_t newest = 0;

  bool contains(uint64_t version) const { return oldest <= version && version <= newest; }
  bool overlaps(ProtocolRange other) const {
    return oldest <= other.newest && other.oldest <= newest;
  }

  std::string text() const {
    const std::string first = "protocol " + std::to_string(oldest);
    return oldest == newest ? first : first + " to " + std::to_string(newest);
  }

  bool operator==(const ProtocolRange&) const = default;
};

// What this release speaks. It is alone in its file, so that tests can link programs of other
// releases.
ProtocolRange spoken_protocols();

}  // namespace weft
