#pragma once

#include <CLI/CLI.hpp>
#include <optional>
#include <string>
#include <vector>

#include "cli/host_list.h"
#include "config/cluster.h"
#include "lab/scenario/scenario.h"

namespace weft::cli {

// The options with which `weft init` and `weft up` describe a fabric.
class PlanOptions {
 public:
  void declare(CLI::App& command);
  bool any_given() const { return group_->count_all() > 0; }

  // With no machines, the fabric is a local one.
  Result<ClusterPlan> plan(const std::vector<std::string>& machines) const;

 private:
  Result<Cabling> choose_cabling(Shape& shape, SwitchKind switches) const;
  Result<HostList::Layout> choose_layout(const HostList& hosts, Shape shape,
                                         SwitchKind switches) const;
  Status choose_payload(Scenario& scenario, const NetworkOptions& network,
                        const std::vector<Address>& addresses) const;
  Status choose_switches(SwitchKind& switches, bool is_local) const;

  CLI::App* group_ = nullptr;
  std::string scenario_;
  std::string cabling_;
  std::optional<int> planes_;
  std::optional<int> leaves_;
  std::optional<int> spines_;
  std::optional<int> hosts_per_leaf_;
  std::optional<int> paths_;
  std::optional<int> lanes_;
  std::optional<std::string> link_rate_;
  std::optional<std::string> payload_;
  std::optional<std::string> policy_;
  std::optional<std::string> switches_;
  std::optional<std::string> nic_;
  std::optional<std::string> tick_;
  std::optional<int> run_length_;
  std::optional<std::string> hop_delay_;
  std::optional<std::string> stall_allowance_;
  std::optional<std::string> telemetry_;
  int controllers_ = 1;
  std::vector<std::string> etcd_;
  std::string state_root_;
  bool is_shared_ = false;
  std::optional<int> port_;
  std::optional<int> cores_;
  NetworkOptions network_;
};

}  // namespace weft::cli
