#pragma once

#include <cstddef>
#include <cstdint>

namespace weft {

// On whose behalf work is done. The daemon's own user and root, who can read the key anyway, are
// together the operator. Any other user is a tenant, known by a Unix user id that is the same on
// every host.
using UserId = uint32_t;
inline constexpr UserId kOperator = 0;

// Whether a user who holds `own` of something may take `wanted` more, of the `unused` that nobody
// holds. A tenant may hold no more than it leaves, as with a switch's dynamic threshold for a
// shared buffer. So one alone gets half, and there is room for a newcomer without anybody knowing
// how many will come.
constexpr bool is_within_share(UserId user, uint64_t own, uint64_t unused, uint64_t wanted = 1) {
  return wanted <= unused && (user == kOperator || own + wanted <= unused - wanted);
}

}  // namespace weft
