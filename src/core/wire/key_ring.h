#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/wire/fabric_key.h"

namespace weft {

// The fabric keys that a node accepts, by key number, and the one that it sends under. Holding two
// at once is what lets a fabric change its key one node at a time.
struct KeyRing {
  static constexpr int kNumbers = 4;

  std::array<std::optional<FabricKey>, kNumbers> accepted;
  uint8_t sending = 0;

  // A switch reports its counters to controllers, and is given a secret that is good for that
  // alone. It comes from the fabric's first key, and stays when that is replaced.
  FabricKey switch_secret;

  // A new fabric's.
  static KeyRing of(const FabricKey& key) {
    return {.accepted = {key}, .switch_secret = key.derive("switches")};
  }

  // Those that have a key, from the sending one on.
  std::vector<int> numbers() const;

  // As the key file holds it. One that was cut short is refused.
  static std::optional<KeyRing> parse(std::string_view text);
  std::string to_text() const;

  // Tells rings apart and reveals no key: "3fa1c2d0" for one key, and "3fa1c2d0+9b0e4417" for two,
  // with the sending key first.
  std::string fingerprint() const;

  // The next of a rotation's three steps: accept `fresh` too; send under it; drop the old key. Each
  // can talk to the one before and the one after, so nodes may take a step at different times.
  KeyRing rotated(const FabricKey& fresh) const;
  bool is_rotating() const;

  // Whether a ring with that fingerprint is this one, or the step before it.
  bool is_or_follows(std::string_view other) const;

  bool operator==(const KeyRing&) const = default;
};

}  // namespace weft
