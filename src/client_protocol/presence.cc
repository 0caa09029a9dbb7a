#include "client_protocol/presence.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "core/base/random.h"
#include "io/clock.h"

namespace weft::clients {
namespace {

struct flock one_byte(short type, uint64_t byte) {
  return {.l_type = type, .l_whence = SEEK_SET, .l_start = static_cast<off_t>(byte), .l_len = 1};
}

// Locks for reading never conflict, so nobody can keep another from taking one.
std::optional<Presence> take_lock(const Descriptor& file, uint64_t byte) {
  const Presence presence{identity_of(file), byte};
  struct flock lock = one_byte(F_RDLCK, byte);
  if (presence.file == 0 || fcntl(file.get(), F_OFD_SETLK, &lock) != 0) return std::nullopt;
  return presence;
}

}  // namespace

uint64_t identity_of(const Descriptor& file) {
  struct stat status {};
  if (fstat(file.get(), &status) != 0 || !S_ISREG(status.st_mode)) return 0;
  return mix(status.st_dev, status.st_ino) | 1;
}

std::optional<Presence> lock_a_byte(const Descriptor& file) {
  return take_lock(file, fresh_seed() >> 2 | 1);
}

// The byte is the ticket's upper half, whose top bit is set in every incarnation.
std::optional<Presence> lock_for_tickets(const Descriptor& file) {
  return take_lock(file, fresh_seed() >> 32 | uint64_t{1} << 31);
}

uint64_t ticket_under(const Presence& lock, uint32_t serial) {
  return lock.byte << 32 | static_cast<uint32_t>(2 * (mix(lock.file, lock.byte) + serial));
}

std::optional<uint64_t> byte_named_by(uint64_t ticket, uint64_t file) {
  const Presence lock{file, ticket >> 32};
  const auto past_first = static_cast<uint32_t>(ticket - ticket_under(lock, 0));
  return past_first < 2 * kTicketsForEachLock ? std::optional(lock.byte) : std::nullopt;
}

bool is_unlocked(const Descriptor& file, uint64_t byte) {
  struct flock lock = one_byte(F_WRLCK, byte);
  return fcntl(file.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type == F_UNLCK;
}

}  // namespace weft::clients
