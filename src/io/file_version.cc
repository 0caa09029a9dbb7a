#include "io/file_version.h"

#include <ctime>
#include <thread>

#include "core/base/random.h"
#include "core/base/time.h"
#include "io/descriptor.h"

namespace weft {
namespace {

// Two of the slowest ticks. A stamp that lies further ahead comes from another machine's clock.
constexpr std::chrono::nanoseconds kLongestWait = 20ms;

std::chrono::nanoseconds time_until(const timespec& stamp) {
  timespec now{};
  ::clock_gettime(CLOCK_REALTIME_COARSE, &now);
  return (stamp.tv_sec - now.tv_sec) * 1s + (stamp.tv_nsec - now.tv_nsec) * 1ns;
}

}  // namespace

uint64_t version_of(const struct stat& facts) {
  // Unlike the time of modification, the time of change cannot be set back.
  const uint64_t changed = mix(facts.st_ctim.tv_sec, facts.st_ctim.tv_nsec);
  return mix(mix(facts.st_ino, facts.st_size), changed) | 1;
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

}  // namespace weft
