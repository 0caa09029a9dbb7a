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

// A ticket may be drawn while no daemon runs, and its holder may die before one does. So it names a
// byte that its client has locked, in a way that only a daemon with the same file can read.
inline constexpr uint32_t kTicketsForEachLock = 256;
std::optional<Presence> lock_for_tickets(const Descriptor& file);
uint64_t ticket_under(const Presence& lock, uint32_t serial);
std::optional<uint64_t> byte_named_by(uint64_t ticket, uint64_t file);

// True only when that is certain.
bool is_unlocked(const Descriptor& file, uint64_t byte);

}  // namespace weft::clients
