#pragma once

#include <cstdint>
#include <optional>

#include "io/descriptor.h"

// How a daemon tells that a client went while no daemon ran, and so closed no connection.
//
// Each client holds a lock on one byte of an empty file beside the socket. The kernel drops it when
// the client ends, however that happens and in whatever namespace, and keeps it while the client is
// merely stopped.
namespace weft::clients {

inline constexpr char kPresenceFile[] = "presence";

// The tail of a Hello.
struct Presence {
  uint64_t file = 0;  // Its identity. A client may see another file than the daemon, or none.
  uint64_t byte = 0;  // Never 0.
};

// 0 if it is no ordinary file.
uint64_t identity_of(const Descriptor& file);

// Until `file` is closed.
std::optional<Presence> lock_a_byte(const Descriptor& file);

// True only when that is certain.
bool is_unlocked(const Descriptor& file, uint64_t byte);

}  // namespace weft::clients
