#pragma once

#include <functional>
#include <map>
#include <memory>
#include <span>

#include "check/messages.pb.h"
#include "check/network.h"
#include "config/management_socket.h"

namespace weft::check {

// A real network, probed by the Responder in each host's daemon.
class DaemonNetwork final : public Network {
 public:
  // `cluster` must outlive it.
  static Result<std::unique_ptr<DaemonNetwork>> open(const Cluster& cluster);

  std::set<NodeId> hosts_that_answer(const std::vector<NodeId>& hosts) override;
  Result<std::vector<Fate>> send(const std::vector<Probe>& probes, double share_of_link) override;

 private:
  using Requests = std::map<NodeId, pb::Request>;
  using Test = std::function<bool(const pb::Reply&)>;

  explicit DaemonNetwork(const Settings& settings) : settings_(settings) {}

  // Repeats each request until its reply passes the test. Returns the hosts for which none did.
  std::set<NodeId> ask(Requests requests, const Test& is_done);
  Status ask_all(const Requests& requests, const Test& is_done);
  Status run_round(std::span<const Probe> probes, double share_of_link, std::span<Fate> fates);
  Status collect(const Requests& requests, std::span<const Probe> probes, std::span<Fate> fates);

  const Settings& settings_;
  EventLoop loop_;
  std::unique_ptr<ManagementSocket> socket_;
  uint64_t serial_ = fresh_seed();
  std::map<NodeId, pb::Reply> replies_;  // The latest of each host.
};

}  // namespace weft::check
