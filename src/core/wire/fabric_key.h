#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace weft {

// The one secret that all nodes of a fabric share. A new key is 32 bytes from the operating
// system's generator, which the caller draws. It is never used itself, only to derive others.
struct FabricKey {
  using Bytes = std::array<std::byte, 32>;

  Bytes bytes{};

  // 64 hexadecimal digits, as a key file holds them. White space may follow.
  static std::optional<FabricKey> parse(std::string_view text);
  std::string to_text() const;

  // A secret that reveals nothing of this one, nor of those derived for other purposes.
  FabricKey derive(std::string_view purpose) const;

  // 64 bits of the same, for naming things.
  uint64_t hash(std::string_view text) const;

  // A key that replaces another begins with that one's mark, which leaves 24 bytes to chance. So
  // even a node that was down during a rotation can tell which of the two is the older.
  uint64_t mark() const { return hash("mark"); }
  uint64_t predecessors_mark() const;
  void succeed(const FabricKey& predecessor);

  bool operator==(const FabricKey&) const = default;
};

}  // namespace weft
