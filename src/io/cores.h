#pragma once

#include <sched.h>

#include <filesystem>
#include <optional>
#include <span>

namespace weft {

// One of `count` disjoint sets into which a process's cores are dealt, in turn. So each set has
// some of every cache and memory node, and the two threads of one physical core, whose numbers
// usually differ by half the total, tend to fall in one set.
struct CoreShare {
  int index = 0;
  int count = 1;

  // Empty if there are too few cores to give every set two.
  std::optional<cpu_set_t> of(const cpu_set_t& cores) const;
};

// Keeps the calling thread to its share of the cores that it could use at first. This is only for
// speed, so where the cores are too few or the system refuses, the thread stays as it is.
void confine_thread(CoreShare share);

// Those of `cores` that are on the memory node of any of `devices`, which are folders under
// /sys/devices. All of them if that leaves fewer than `fewest`, or if a device does not say.
cpu_set_t cores_near(std::span<const std::filesystem::path> devices, const cpu_set_t& cores,
                     int fewest);

// Since the machine started, summed over its cores. Zero if the kernel does not say.
struct MachineTimes {
  double stolen_seconds = 0;  // Wanted by the machine, and withheld by its hypervisor.
  double disk_seconds = 0;    // Idle while a disk was awaited.
};
MachineTimes read_machine_times();

// Lifts that confinement while it lives, since a new thread would inherit it.
class Unconfined {
 public:
  Unconfined();
  Unconfined(const Unconfined&) = delete;
  ~Unconfined();
};

}  // namespace weft
