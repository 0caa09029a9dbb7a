#include "io/file_version.h"

#include <fcntl.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <csignal>
#include <ctime>
#include <thread>
#include <vector>

#include "core/base/random.h"
#include "core/base/time.h"
#include "io/descriptor.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace weft {
namespace {

// Two of the slowest ticks. A stamp that lies further ahead comes from another machine's clock.
constexpr std::chrono::nanoseconds kLongestWait = 20ms;

constexpr size_t kChunkBytes = 128 << 10;

std::chrono::nanoseconds time_until(const timespec& stamp) {
  timespec now{};
  ::clock_gettime(CLOCK_REALTIME_COARSE, &now);
  return (stamp.tv_sec - now.tv_sec) * 1s + (stamp.tv_nsec - now.tv_nsec) * 1ns;
}

Result<uint64_t> settled_version_of(int file) {
  struct stat facts {};
  if (::fstat(file, &facts) != 0) {
    return system_error("cannot examine the file to send", ErrorCode::kInvalid);
  }
  const auto is_fresh = [&facts] {
    const std::chrono::nanoseconds left = time_until(facts.st_ctim);
    return left >= 0ns && left < kLongestWait;
  };
  while (is_fresh()) std::this_thread::sleep_for(250us);
  return version_of(facts);
}

// There no store through a mapping need ever fault, even if the mapping is made later.
bool is_in_memory(const struct statfs& system) {
  const auto type = static_cast<uint32_t>(system.f_type);
  return type == TMPFS_MAGIC || type == RAMFS_MAGIC || type == HUGETLBFS_MAGIC;
}

// An overlay does not say what lies under it, but a file that has extents is on a disk.
bool may_be_in_memory(int file, const struct statfs& system) {
  if (system.f_type != OVERLAYFS_SUPER_MAGIC) return is_in_memory(system);
  fiemap extents{};
  extents.fm_length = 1;
  return ::ioctl(file, FS_IOC_FIEMAP, &extents) != 0;
}

// The kernel grants a lease for reading only if nobody has the file open or mapped for writing.
// Under an overlay it does not count a mapping whose descriptor has been closed.
bool may_be_mapped_for_writing(int file, const struct statfs& system) {
  if (system.f_type == OVERLAYFS_SUPER_MAGIC) return true;
  // A writer that comes during the lease is announced by a signal. SIGIO would end the process.
  if (::fcntl(file, F_SETSIG, SIGURG) != 0 || ::fcntl(file, F_SETLEASE, F_RDLCK) != 0) return true;
  ::fcntl(file, F_SETLEASE, F_UNLCK);
  return false;
}

// A store through a mapping stamps the file only if it faults, and none to a dirty page does.
// Writing the pages back makes them fault again. A file system that cannot sync has no dirty ones.
Status protect_pages(int file, const struct statfs& system) {
  if (is_in_memory(system) || !may_be_mapped_for_writing(file, system)) return {};
  if (::fdatasync(file) == 0 || errno == EINVAL || errno == EROFS) return {};
  return system_error("cannot sync the file to send", ErrorCode::kStorage);
}

// As File::digest() computes it. What is appended meanwhile changes the version.
Result<uint64_t> digest_of(int file, off_t size) {
  XXH3_state_t state;
  XXH3_INITSTATE(&state);
  XXH3_128bits_reset(&state);
  std::vector<std::byte> chunk(kChunkBytes);
  for (off_t offset = 0; offset < size;) {
    const ssize_t count = ::pread(file, chunk.data(), chunk.size(), offset);
    if (count < 0) return system_error("cannot read the file to send", ErrorCode::kStorage);
    if (count == 0) break;
    XXH3_128bits_update(&state, chunk.data(), count);
    offset += count;
  }
  return XXH3_128bits_digest(&state).low64;
}

}  // namespace

uint64_t version_of(const struct stat& facts) {
  // Unlike the time of modification, the time of change cannot be set back.
  const uint64_t changed = mix(facts.st_ctim.tv_sec, facts.st_ctim.tv_nsec);
  return mix(mix(facts.st_ino, facts.st_size), changed) | 1;
}

Result<SourceStamp> stamp_of_source(int file) {
  struct stat facts {};
  struct statfs system {};
  if (::fstat(file, &facts) != 0) {
    return system_error("cannot examine the file to send", ErrorCode::kInvalid);
  }
  if (!S_ISREG(facts.st_mode)) return SourceStamp{version_of(facts)};  // The daemon refuses it.
  if (::fstatfs(file, &system) != 0) system.f_type = 0;
  // Twice: on a network's file system the first sync changes the version, and a page that is
  // stored to before the version is taken would be left writable.
  if (Status synced = protect_pages(file, system); !synced) return synced.error();
  const Result<uint64_t> version = settled_version_of(file);
  if (!version) return version.error();
  if (Status synced = protect_pages(file, system); !synced) return synced.error();
  if (!may_be_in_memory(file, system)) return SourceStamp{*version};
  const Result<uint64_t> digest = digest_of(file, facts.st_size);
  if (!digest) return digest.error();
  return SourceStamp{*version, *digest};
}

}  // namespace weft
