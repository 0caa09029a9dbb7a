#include "controller/controller_process.h"

#include <fmt/core.h>

#include <csignal>

#include "controller/routes.h"

namespace weft {

Status run_controller(const Cluster& cluster, NodeId self) {
  return run_watched_controller(cluster, self, [] {});
}

Status run_watched_controller(const Cluster& cluster, NodeId self,
                              const std::function<void()>& on_start) {
  EventLoop loop;
  const SignalWatch signals(loop, {SIGTERM, SIGINT}, [&](int) { loop.stop(); });

  const Result<std::string> token = cluster.read_token();
  if (!token) return token.error();
  const Address address = cluster.api_address(self);
  Result<Descriptor> listener = http::Server::listen(address);
  if (!listener) {
    return Error{ErrorCode::kUnavailable,
                 fmt::format("{} cannot listen on {}. Stop whatever is using that port, or choose "
                             "other ports in the cluster file",
                             self.name(), address.text())};
  }
  const auto driver = ControllerDriver::start(cluster, self);
  if (!driver) return driver.error();
  on_start();

  OperatorApi api(**driver);
  RequestChecker checker(*FabricKey::parse(*token), self, !cluster.plan().is_shared);
  const bool is_public =
      cluster.plan().switches != SwitchKind::kIp || cluster.plan().has_public_page;
  {
    const http::Server server(loop, std::move(*listener), make_routes(api, checker, is_public));
    loop.run();
  }
  // The API may be asking a standby that hangs, and the handover must not wait for that.
  (*driver)->stop();
  return {};
}

}  // namespace weft
