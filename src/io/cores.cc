#include "io/cores.h"

#include <unistd.h>

#include <array>
#include <fstream>
#include <string>

namespace weft {
namespace {

// A thread with one core must take it from a busy application, though others are idle.
constexpr int kFewestInShare = 2;

struct Confinement {
  cpu_set_t all;
  cpu_set_t share;
};

thread_local std::optional<Confinement> confinement;

bool run_on(const cpu_set_t& cores) {
  return sched_setaffinity(0, sizeof(cores), &cores) == 0;
}

}  // namespace

std::optional<cpu_set_t> CoreShare::of(const cpu_set_t& cores) const {
  if (CPU_COUNT(&cores) < kFewestInShare * count) return std::nullopt;
  cpu_set_t share{};
  for (int core = 0, dealt = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &cores) && dealt++ % count == index) CPU_SET(core, &share);
  }
  return share;
}

void confine_thread(CoreShare share) {
  cpu_set_t all{};
  if (confinement) {
    all = confinement->all;
  } else if (sched_getaffinity(0, sizeof(all), &all) != 0) {
    return;
  }
  if (const auto cores = share.of(all); cores && run_on(*cores)) confinement = {all, *cores};
}

cpu_set_t cores_near(std::span<const std::filesystem::path> devices, const cpu_set_t& cores,
                     int fewest) {
  cpu_set_t near{};
  for (const std::filesystem::path& device : devices) {
    std::ifstream list(device / "local_cpulist");  // Such as "0-15,32-47".
    if (device.empty() || !list) return cores;
    for (int first = 0; list >> first; list.ignore()) {
      int last = first;
      if (list.peek() == '-') list.ignore() >> last;
      for (int core = first; core <= last; ++core) CPU_SET(core, &near);
    }
  }
  CPU_AND(&near, &near, &cores);
  return CPU_COUNT(&near) >= fewest ? near : cores;
}

MachineTimes read_machine_times() {
  constexpr int kDiskColumn = 4;
  constexpr int kStealColumn = 7;
  std::ifstream times("/proc/stat");
  std::string all_cores;
  times >> all_cores;
  std::array<double, kStealColumn + 1> ticks{};
  for (double& column : ticks) times >> column;
  if (!times) return {};
  const auto ticks_per_second = static_cast<double>(sysconf(_SC_CLK_TCK));
  return {ticks[kStealColumn] / ticks_per_second, ticks[kDiskColumn] / ticks_per_second};
}

// A thread that an operator has since moved stays where it was put.
Unconfined::Unconfined() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof(cores), &cores);
  if (confinement && !CPU_EQUAL(&cores, &confinement->share)) confinement.reset();
  if (confinement) run_on(confinement->all);
}

Unconfined::~Unconfined() {
  if (confinement) run_on(confinement->share);
}

}  // namespace weft
