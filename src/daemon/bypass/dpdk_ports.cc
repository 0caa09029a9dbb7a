#include "daemon/bypass/dpdk_ports.h"

#include <dlfcn.h>
#include <spdlog/spdlog.h>

#include <boost/algorithm/string/replace.hpp>

#include "config/version.h"
#include "daemon/bypass/bypass_nic.h"
#include "daemon/bypass/memory_link.h"
#include "srv6/addresses.h"
#include "srv6/host_setup.h"

namespace weft::bypass {
namespace {

constexpr const char* kModule = "libweft-dpdk.so";

// A lane that polls is late only by the time that it spends on what has arrived.
constexpr Duration kLateTurn = 50us;

// Stands in for a port that could not be opened, so that the host carries on with its others.
class DarkAdapter final : public Adapter, public FrameQueues {
  srv6::EthernetAddress address() const override { return {}; }
  std::unique_ptr<FrameQueues> open_queues(EventLoop&, int) override {
    return std::make_unique<DarkAdapter>();
  }

  std::span<const ReceivedFrame> receive() override { return {}; }
  void release() override {}
  std::byte* add(TrafficClass, int) override { return nullptr; }
  bool send() override { return true; }
  void drop_unsent(TrafficClass) override {}
  void set_interrupt(bool) override {}
  bool has_carrier() const override { return false; }
  uint64_t missed() const override { return 0; }
};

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

Status open_device(SharedPort& shared, const DpdkModule& module, EventLoop& loop,
                   const Cluster& cluster, NodeId self, Port port) {
  const Result<srv6::Interface> interface = srv6::find_port(cluster, self, port);
  if (!interface) return interface.error();
  std::string device = cluster.plan().network.dpdk_device;
  if (interface->bus_address.empty() && device.find("{pci}") != std::string::npos) {
    return Error{ErrorCode::kUnavailable,
                 interface->name + " is no PCI adapter, so DPDK cannot drive it; write nic = " +
                     "\"sockets\" in cluster.toml"};
  }
  boost::replace_all(device, "{pci}", interface->bus_address);
  boost::replace_all(device, "{interface}", interface->name);
  auto gateway = std::make_unique<srv6::Gateway>(loop, self, interface->index);
  auto adapter = module.open_device(device, {cluster.settings().lanes, interface->mtu});
  if (!adapter) return adapter.error();
  gateway->look_up();  // The leaf has had time to answer by now.
  shared.adapter = std::move(*adapter);
  shared.gateway = std::move(gateway);
  std::error_code is_virtual;
  shared.device =
      std::filesystem::canonical("/sys/class/net/" + interface->name + "/device", is_virtual);
  spdlog::info("event=dpdk_port port={} interface={} device={}", port, interface->name, device);
  return {};
}

Status open_memory(SharedPort& shared, const DpdkModule& module, EventLoop& /*loop*/,
                   const Cluster& cluster, NodeId self, Port port) {
  const Settings& settings = cluster.settings();
  auto adapter =
      module.open_memory({socket_of_plane(cluster, port), settings.shape.hosts(), self.index()},
                         {settings.lanes, srv6::least_mtu(settings)});
  if (!adapter) return adapter.error();
  shared.adapter = std::move(*adapter);
  return {};
}

}  // namespace

Result<Nics> open_dpdk_nics(EventLoop& loop, const Cluster& cluster, NodeId self) {
  const ClusterPlan& plan = cluster.plan();
  const Result<const DpdkModule*> module = load_module();
  if (!module) return module.error();
  if (Status started = (*module)->start(eal_arguments(plan)); !started) return started.error();

  const auto open_port = plan.switches == SwitchKind::kMemory ? open_memory : open_device;
  const auto ports = std::make_shared<std::vector<SharedPort>>();
  std::vector<Error> errors;
  for (Port port = 0; port < plan.settings.shape.planes; ++port) {
    ports->push_back({std::make_unique<DarkAdapter>(), nullptr, LinkPacer(plan, kLateTurn)});
    const Status opened = open_port(ports->back(), **module, loop, cluster, self, port);
    if (opened) continue;
    errors.push_back(opened.error());
    spdlog::warn("event=port_not_ready port={} error=\"{}\" advice=\"then restart weftd\"", port,
                 opened.error().message);
  }
  if (errors.size() == ports->size()) return errors.front();
  return BypassNic::open(loop, cluster, self, ports, 0);
}

}  // namespace weft::bypass
