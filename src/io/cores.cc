#include "io/cores.h"

#include <sched.h>

#include <algorithm>
#include <cstdint>
#include <fstream>

namespace weft {

int usable_cores() {
  cpu_set_t cores;
  const int allowed =
      sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : CPU_SETSIZE;

  // A container may see every core of its machine, and be given the time of only a few.
  int64_t quota = 0;
  int64_t period = 0;
  std::ifstream("/sys/fs/cgroup/cpu.max") >> quota >> period;
  if (quota <= 0 || period <= 0) return allowed;
  return static_cast<int>(std::clamp<int64_t>(quota / period, 1, allowed));
}

}  // namespace weft
