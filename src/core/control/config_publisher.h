#pragma once

#include <map>
#include <span>

#include "core/control/fabric_config.h"
#include "core/control/store.h"

namespace weft {

// Owns the fabric's config for one leader term. It gathers changes in a draft, and publishes a
// version only after the store has saved it. The store refuses a leader that has been replaced, so
// such a leader can publish nothing.
class ConfigPublisher {
 public:
  ConfigPublisher(const Shape& shape, std::string plan, ControlStore& store);

  // Takes in a copy from the disk or from a node. Members only ever join, so all are kept, and the
  // drains that changed last win. It may come at any time: a node may have been cut off.
  void learn(const FabricConfig& copy);

  // Says that no host has ever joined, so that all who will are known.
  void start_new_fabric() { draft_.may_lack_members = false; }

  void admit(HostId host);

  // Whether there is something to publish.
  bool has_changes() const { return has_changes_; }
  Status publish();

  // Publishes at once. On failure nothing has changed.
  Status set_drained(std::span<const Drain> drains, bool drained);

  // The serialized PathPlan that every version of this term names.
  const std::string& plan() const { return plan_; }
  const FabricConfig& draft() const { return draft_; }
  const FabricConfig& published() const { return published_; }

 private:
  void apply_drain_requests();

  const std::string plan_;
  ControlStore& store_;
  FabricConfig draft_;  // Its version is the greatest ever seen or tried.
  FabricConfig published_;
  bool has_changes_ = true;
  bool needs_epoch_ = true;
  bool drains_changed_ = false;

  // What operators have asked for in this term, which holds whatever is learnt later.
  std::map<Drain, bool> drain_requests_;
};

}  // namespace weft
