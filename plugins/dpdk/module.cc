#include <fmt/format.h>
#include <rte_eal.h>
#include <rte_errno.h>
#include <sched.h>

#include "plugins/dpdk/ethdev.h"

namespace weft::bypass {
namespace {

// The daemon has threads of its own, and a killed one must leave nothing that stops the next.
Status start(std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(),
                   {"weftd", "--lcores", fmt::format("0@{}", sched_getcpu()), "--no-shconf",
                    "--no-telemetry", "--iova-mode=va", "--log-level=warning"});
  static const std::vector<std::string> kept = std::move(arguments);  // DPDK points into them.
  std::vector<char*> pointers;
  for (const std::string& argument : kept) pointers.push_back(const_cast<char*>(argument.c_str()));

  cpu_set_t cores{};  // DPDK confines the thread that starts it to one.
  sched_getaffinity(0, sizeof(cores), &cores);
  const bool has_started = rte_eal_init(static_cast<int>(pointers.size()), pointers.data()) >= 0;
  sched_setaffinity(0, sizeof(cores), &cores);
  if (has_started) return {};
  return Error{ErrorCode::kUnavailable,
               fmt::format("DPDK cannot start with `{}`: {}. See that huge pages are reserved "
                           "(vm.nr_hugepages), and that `dpdk_eal` in cluster.toml is right",
                           fmt::join(kept.begin() + 1, kept.end(), " "), rte_strerror(rte_errno))};
}

}  // namespace
}  // namespace weft::bypass

const weft::bypass::DpdkModule weft_dpdk_module = {
    .release = WEFT_VERSION,
    .start = weft::bypass::start,
    .open_device = weft::bypass::open_device_adapter,
    .open_memory = weft::bypass::open_memory_adapter,
};
