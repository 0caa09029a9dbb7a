#pragma once

#include <map>
#include <memory>
#include <set>

#include "lab/network/injected_fault.h"
#include "lab/scenario/record.h"
#include "lab/testbed/kernel/kernel_fabric.h"

namespace weft {

// Refuses a fault that such switches cannot be given.
Status check_fault_suits(const Fault& fault, SwitchKind switches, bool is_shaped);

// The faults on a kernel fabric's links and switches.
class KernelFaults {
 public:
  // Ids must be below `most_faults`.
  static Result<std::unique_ptr<KernelFaults>> open(const Cluster& cluster,
                                                    const KernelFabric& fabric, int most_faults);

  // These two only take note. A fault replaces any other of its id.
  void set(const InjectedFault& injected);
  void heal(int id) { wanted_.erase(id); }

  // Brings the kernel into line. Call it after those, and whenever a fault begins or ends.
  Status apply(Instant now);

  // Adds what each id's faults have hit since the last reset().
  void add_hits(std::map<int, FaultRecord>& records) const;
  void reset();

 private:
  KernelFaults(const Cluster& cluster, const KernelFabric& fabric)
      : plan_(cluster.plan()), fabric_(fabric) {}

  std::vector<Link> links_of(const InjectedFault& injected) const;
  Status attach(const InjectedFault& injected);
  Status detach(const InjectedFault& injected);
  Status apply_filters();
  Status apply_segmentation();
  Status apply_rates(Instant now);
  Status run_at(NodeId node, const std::string& command, const std::string& input = "") const;

  const ClusterPlan& plan_;
  const KernelFabric& fabric_;
  Descriptor counters_;
  std::set<int> counted_;  // The ids that have been in use.
  std::map<int, InjectedFault> wanted_;

  // What the kernel has now.
  std::map<int, InjectedFault> attached_;
  std::set<Link> segmented_;
  std::map<Link, double> shares_of_rate_;
};

}  // namespace weft
