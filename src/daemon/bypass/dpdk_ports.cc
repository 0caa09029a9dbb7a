#include "daemon/bypass/dpdk_ports.h"

#include <dlfcn.h>
#include <spdlog/spdlog.h>

#include <boost/algorithm/string/replace.hpp>
#include <future>
#include <map>

#include "config/version.h"
#include "daemon/bypass/bypass_nic.h"
#include "daemon/bypass/memory_link.h"
#include "io/cores.h"
#include "io/worker.h"
#include "srv6/addresses.h"
#include "srv6/host_setup.h"

namespace weft::bypass {
namespace {

constexpr const char* kModule = "libweft-dpdk.so";

// A lane that polls is late only by the time that it spends on what has arrived.
constexpr Duration kLateTurn = 50us;

constexpr Duration kFirstRetry = 250ms;
constexpr Duration kSlowestRetry = 8s;  // DPDK logs each failure.

Result<const DpdkModule*> load_module() {
  const auto refuse = [](const std::string& why) {
    return Error{ErrorCode::kUnavailable,
                 fmt::format("cluster.toml has nic = \"dpdk\", but {}. Install weft-dpdk {} and "
                             "the DPDK that it depends on, or write nic = \"sockets\"",
                             why, release())};
  };
  void* library = dlopen(kModule, RTLD_NOW);
  const void* symbol = library != nullptr ? dlsym(library, "weft_dpdk_module") : nullptr;
  if (symbol == nullptr) return refuse(fmt::format("{} cannot be loaded ({})", kModule, dlerror()));
  const auto* module = static_cast<const DpdkModule*>(symbol);
  if (module->release == release()) return module;
  return refuse(fmt::format("{} is of release {}", kModule, module->release));
}

// DPDK is given no device here, so it touches none but those that are opened later.
std::vector<std::string> eal_arguments(const ClusterPlan& plan) {
  if (plan.switches == SwitchKind::kMemory) return {"--no-pci", "--no-huge", "-m", "64"};
  std::vector<std::string> arguments = plan.network.dpdk_eal;
  arguments.insert(arguments.end(), {"--allow", "0000:00:00.0"});
  return arguments;
}

struct Opened {
  std::unique_ptr<Adapter> adapter;
  std::optional<srv6::Interface> interface;  // None for shared memory.
  std::optional<srv6::Gateway::Sockets> gateway;
  std::string device;
};

Result<Opened> open_device(const DpdkModule& module, const Cluster& cluster, NodeId self,
                           const srv6::Interface& interface) {
  std::string device = cluster.plan().network.dpdk_device;
  if (interface.bus_address.empty() && device.find("{pci}") != std::string::npos) {
    return Error{ErrorCode::kUnavailable,
                 interface.name + " is no PCI adapter, so DPDK cannot drive it; write nic = " +
                     "\"sockets\" in cluster.toml"};
  }
  boost::replace_all(device, "{pci}", interface.bus_address);
  boost::replace_all(device, "{interface}", interface.name);
  srv6::Gateway::Sockets gateway(self, interface.index);  // The leaf answers meanwhile.
  auto adapter = module.open_device(device, {cluster.settings().lanes, interface.mtu});
  if (!adapter) return adapter.error();
  return Opened{std::move(*adapter), interface, std::move(gateway), device};
}

Result<Opened> open_port(const DpdkModule& module, const Cluster& cluster, NodeId self, Port port) {
  if (cluster.plan().switches != SwitchKind::kMemory) {
    const Result<srv6::Interface> interface = srv6::find_port(cluster, self, port);
    if (!interface) return interface.error();
    return open_device(module, cluster, self, *interface);
  }
  const Settings& settings = cluster.settings();
  auto adapter =
      module.open_memory({socket_of_plane(cluster, port), settings.shape.hosts(), self.index()},
                         {settings.lanes, srv6::least_mtu(settings)});
  if (!adapter) return adapter.error();
  return Opened{std::move(*adapter)};
}

// A host's ports. Those that cannot be opened are tried again and again, on a thread of their own,
// since a driver can take a second over it.
class DpdkPorts {
 public:
  DpdkPorts(const DpdkModule& module, EventLoop& loop, const Cluster& cluster, NodeId self)
      : module_(module), loop_(loop), cluster_(cluster), self_(self), timer_(loop, [this] {
          retry();
        }) {}

  std::deque<SharedPort>& all() { return ports_; }

  // Fails if none can be opened.
  Status open() {
    std::vector<Error> errors;
    for (Port port = 0; port < cluster_.settings().shape.planes; ++port) {
      ports_.emplace_back(LinkPacer::for_a_lane_that_polls(cluster_.plan(), kLateTurn));
      const Status opened = install(port, open_port(module_, cluster_, self_, port));
      if (opened) continue;
      errors.push_back(opened.error());
      attempts_.try_emplace(port);
      spdlog::warn("event=port_not_ready port={} error=\"{}\"", port, opened.error().message);
    }
    if (errors.size() == ports_.size()) return errors.front();
    retry();  // At once, so that the worker inherits this thread's present network namespace.
    return {};
  }

 private:
  Status install(Port port, Result<Opened> opened) {
    if (!opened) return opened.error();
    SharedPort& shared = ports_[port];
    shared.adapter = std::move(opened->adapter);
    if (const std::optional<srv6::Interface>& interface = opened->interface) {
      shared.gateway = std::make_unique<srv6::Gateway>(loop_, std::move(*opened->gateway));
      std::error_code is_virtual;
      shared.device =
          std::filesystem::canonical("/sys/class/net/" + interface->name + "/device", is_virtual);
      spdlog::info("event=dpdk_port port={} interface={} device={}", port, interface->name,
                   opened->device);
    }
    shared.is_open = true;
    return {};
  }

  void retry() {
    for (auto& [port, attempt] : attempts_) {
      if (attempt.valid() &&
          (attempt.wait_for(0s) != std::future_status::ready || install(port, attempt.get()))) {
        continue;
      }
      const auto result = std::make_shared<std::promise<Result<Opened>>>();
      attempt = result->get_future();
      worker_.run_once([this, result, port = port] {
        result->set_value(open_port(module_, cluster_, self_, port));
      });
    }
    std::erase_if(attempts_, [](const auto& each) { return !each.second.valid(); });
    pause_ = std::min(2 * pause_, kSlowestRetry);
    if (!attempts_.empty()) timer_.set(loop_.now() + pause_);
  }

  const DpdkModule& module_;
  EventLoop& loop_;
  const Cluster& cluster_;
  NodeId self_;
  std::deque<SharedPort> ports_;
  std::map<Port, std::future<Result<Opened>>> attempts_;  // For each that is not open.
  Timer timer_;
  Duration pause_ = kFirstRetry;
  Worker worker_;  // Last, so that it stops first.
};

// Buffers lie on their adapter's memory node. The lanes' threads inherit this one's cores.
void move_near(const std::deque<SharedPort>& ports, int lanes) {
  std::vector<std::filesystem::path> devices;
  for (const SharedPort& port : ports) devices.emplace_back(port.device);
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof(cores), &cores);
  cores = cores_near(devices, cores, 2 * lanes);
  sched_setaffinity(0, sizeof(cores), &cores);
}

}  // namespace

Result<Nics> open_dpdk_nics(EventLoop& loop, const Cluster& cluster, NodeId self) {
  const ClusterPlan& plan = cluster.plan();
  const Result<const DpdkModule*> module = load_module();
  if (!module) return module.error();
  if (Status started = (*module)->start(eal_arguments(plan)); !started) return started.error();

  const auto ports = std::make_shared<DpdkPorts>(**module, loop, cluster, self);
  if (Status opened = ports->open(); !opened) return opened.error();
  move_near(ports->all(), cluster.settings().lanes);
  return BypassNic::open(loop, cluster, self, {ports, &ports->all()}, 0);
}

}  // namespace weft::bypass
