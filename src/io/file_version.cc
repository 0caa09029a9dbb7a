#include "io/file_version.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>

#include "core/base/random.h"

namespace weft {

uint64_t version_of(const struct stat& facts) {
  // Unlike the time of modification, the time of change cannot be set back.
  const uint64_t changed = mix(facts.st_ctim.tv_sec, facts.st_ctim.tv_nsec);
  return mix(mix(facts.st_ino, facts.st_size), changed) | 1;
}

// A server, of FUSE or on a network, stamps as it likes, and its stamps are cached.
bool has_exact_stamps(int file) {
  constexpr uint32_t kZfs = 0x2fc12fc1;
  constexpr std::array<uint32_t, 7> kLocal = {EXT4_SUPER_MAGIC,
                                              XFS_SUPER_MAGIC,
                                              BTRFS_SUPER_MAGIC,
                                              F2FS_SUPER_MAGIC,
                                              TMPFS_MAGIC,
                                              OVERLAYFS_SUPER_MAGIC,
                                              kZfs};
  struct statfs system {};
  struct statx facts {};
  return fstatfs(file, &system) == 0 &&
         std::ranges::count(kLocal, static_cast<uint32_t>(system.f_type)) > 0 &&
         statx(file, "", AT_EMPTY_PATH, STATX_CTIME, &facts) == 0 && facts.stx_ctime.tv_nsec != 0;
}

}  // namespace weft
