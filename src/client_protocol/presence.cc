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

}  // namespace

uint64_t identity_of(const Descriptor& file) {
  struct stat status {};
  if (fstat(file.get(), &status) != 0 || !S_ISREG(status.st_mode)) return 0;
  return mix(status.st_dev, status.st_ino) | 1;
}

// Locks for reading never conflict, so nobody can keep another from taking one.
std::optional<Presence> lock_a_byte(const Descriptor& file) {
  const Presence presence{identity_of(file), fresh_seed() >> 2 | 1};
  struct flock lock = one_byte(F_RDLCK, presence.byte);
  if (presence.file == 0 || fcntl(file.get(), F_OFD_SETLK, &lock) != 0) return std::nullopt;
  return presence;
}

bool is_unlocked(const Descriptor& file, uint64_t byte) {
  struct flock lock = one_byte(F_WRLCK, byte);
  return fcntl(file.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type == F_UNLCK;
}

}  // namespace weft::clients
