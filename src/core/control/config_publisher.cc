#include "core/control/config_publisher.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "core/base/hash.h"
#include "core/control/encoding.h"
#include "core/topology/planner.h"

namespace weft {
namespace {

// The number that `there` gives to the switch which `here` calls `node`, or none.
NodeId namesake_of(NodeId node, const Topology& here, const Topology& there) {
  for (const NodeId other : node.is_spine() ? there.spines() : there.leaves()) {
    if (there.label_of(other).key() == here.label_of(node).key()) return other;
  }
  return {};
}

// A new name under the number of one that has gone may be the same switch, renamed.
NodeId same_switch(NodeId node, const Topology& before, const Topology& next) {
  const NodeId namesake = namesake_of(node, before, next);
  return namesake.is_none() && namesake_of(node, next, before).is_none() ? node : namesake;
}

}  // namespace

ConfigPublisher::ConfigPublisher(const Settings& settings, const Topology& planned,
                                 ControlStore& store)
    : shape_(settings.shape),
      fabric_id_(settings.fabric_id),
      store_(store),
      protocols_(settings.protocols) {
  draft_.may_lack_members = true;
  draft_.members.resize(shape_.hosts());
  use_topology(planned);
}

void ConfigPublisher::use_topology(const Topology& topology) {
  const PathPlan plan = make_plan(topology, shape_);
  use_plan(plan, write_plan(plan));
}

void ConfigPublisher::use_plan(PathPlan plan, std::string bytes) {
  plan_ = std::move(plan);
  plan_bytes_ = std::move(bytes);
  const Topology before = std::exchange(topology_, plan_.topology());
  draft_.plan_digest = hash_of(plan_bytes_);
  draft_.cabling = plan_.version;
  // A host that is given another's number has not joined until it says so itself.
  for (const NodeId host : before.hosts()) {
    if (!topology_.has_same_node(before, host)) draft_.members[host.index()] = false;
  }
  has_changes_ = true;
}

bool ConfigPublisher::yields_to(const FabricConfig& copy) const {
  if (copy.cabling.is_after(draft_.cabling)) return true;
  // Two operators may each have written a cabling under the same number.
  const bool is_namesake = copy.cabling == draft_.cabling && copy.cabling.number > 0 &&
                           copy.plan_digest != draft_.plan_digest;
  return is_only_planned_ && (draft_.cabling.is_after(copy.cabling) || is_namesake);
}

bool ConfigPublisher::learn(const FabricConfig& copy, const std::string& plan) {
  if (copy == published_) return true;
  raise_protocol(copy.protocol);
  if (yields_to(copy)) {
    if (hash_of(plan) != copy.plan_digest) return false;
    std::optional<PathPlan> newer = read_plan(plan, shape_);
    if (!newer || newer->version != copy.cabling) return false;
    use_plan(std::move(*newer), plan);
    first_complete_version_ = kUnpublished;
  }
  is_only_planned_ &= copy.cabling != draft_.cabling;
  const bool was_list_believed = !draft_.may_lack_members;
  const bool has_other_members = learn_members(copy);
  if (copy.has_later_drains_than(draft_)) {
    draft_.drains = copy.drains;
    draft_.drains_version = copy.drains_version;
    draft_.drains_base = copy.drains_base;
    apply_drain_requests();
    has_changes_ = true;
    first_complete_version_ = kUnpublished;
  } else if (was_list_believed && has_other_members && !draft_.drains_base &&
             !std::ranges::includes(draft_.drains, copy.drains)) {
    // A copy with older drains cannot know more members, unless our drains were built on a record
    // from before they joined. Either side's may then have been confirmed, so both are kept.
    draft_.drains.insert(copy.drains.begin(), copy.drains.end());
    apply_drain_requests();
    drains_changed_ = true;
    first_complete_version_ = kUnpublished;
  }
  // The node that holds this copy would reject our version as old, or mistake it for its own. So
  // the next version starts a new epoch above it.
  if (copy.version >= published_.version) {
    draft_.version = std::max(draft_.version, copy.version);
    needs_epoch_ = has_changes_ = true;
    first_complete_version_ = kUnpublished;
  }
  return true;
}

// Returns whether it has any that the draft lacked.
bool ConfigPublisher::learn_members(const FabricConfig& copy) {
  // In an earlier cabling, a number may have been another host's. But a cabling that was applied in
  // doubt has no copy that could end it, and until then every host counts as a member anyway.
  const bool ends_doubt = draft_.may_lack_members && !copy.may_lack_members;
  if (draft_.cabling.is_after(copy.cabling) && !ends_doubt) return false;
  if (ends_doubt) {
    draft_.may_lack_members = false;
    has_changes_ = true;
  }
  if (copy.members == draft_.members) return false;
  const std::vector<bool> before = draft_.members;
  for (size_t host = 0; host < copy.members.size(); ++host) {
    if (copy.members[host]) admit(static_cast<HostId>(host));
  }
  return draft_.members != before;
}

void ConfigPublisher::set_members_in_doubt(bool in_doubt) {
  // A doubt that this term has inherited ends only with a copy that is free of it.
  if (in_doubt ? draft_.may_lack_members : !are_members_in_doubt_) return;
  draft_.may_lack_members = are_members_in_doubt_ = in_doubt;
  has_changes_ = true;
}

void ConfigPublisher::admit(HostId host) {
  if (draft_.members[host] || !topology_.contains(NodeId::host(host))) return;
  draft_.members[host] = true;
  has_changes_ = true;
}

void ConfigPublisher::set_heard_everyone(bool has_heard) {
  has_heard_everyone_ = has_heard;
  if (!has_heard || !draft_.drains_base) return;
  drains_changed_ = has_changes_ = true;
  first_complete_version_ = kUnpublished;
}

void ConfigPublisher::stamp_drains() {
  const uint64_t base = draft_.drains_base.value_or(draft_.drains_version);
  draft_.drains_base = has_heard_everyone_ ? std::nullopt : std::optional(base);
  draft_.drains_version = draft_.version;
}

void ConfigPublisher::raise_protocol(uint8_t version) {
  if (version <= draft_.protocol) return;
  draft_.protocol = version;
  has_changes_ = true;
}

void ConfigPublisher::apply_drain_requests() {
  for (const auto& [drain, drained] : drain_requests_) {
    const bool changed =
        drained ? draft_.drains.insert(drain).second : draft_.drains.erase(drain) > 0;
    drains_changed_ = drains_changed_ || changed;
  }
}

Status ConfigPublisher::publish() {
  if (draft_.protocol == 0) draft_.protocol = protocols_.oldest;
  if (!protocols_.contains(draft_.protocol)) {
    return Error{ErrorCode::kRefused,
                 fmt::format("this controller speaks {}, and the fabric protocol {}; install a "
                             "release that can",
                             protocols_.text(), draft_.protocol)};
  }
  // A version is never tried twice, since a save that seems to fail may have happened.
  draft_.version = needs_epoch_ ? (uint64_t{draft_.epoch() + 1} << 32) + 1 : draft_.version + 1;
  needs_epoch_ = false;
  if (drains_changed_) stamp_drains();
  const Status saved = store_.save(write_record(draft_, plan_bytes_, fabric_id_));
  if (!saved) return saved;
  published_ = draft_;
  first_complete_version_ = std::min(first_complete_version_, published_.version);
  has_changes_ = drains_changed_ = is_only_planned_ = false;
  return {};
}

std::set<Drain> ConfigPublisher::drains_in(const Topology& next) const {
  std::set<Drain> drains;
  for (const auto [from, to] : draft_.drains) {
    const Drain moved{same_switch(from, topology_, next),
                      to.is_none() ? to : same_switch(to, topology_, next)};
    if (to.is_none() ? next.contains(moved.from) : next.has_cable(moved.from, moved.to)) {
      drains.insert(moved);
    }
  }
  return drains;
}

Status ConfigPublisher::set_topology(const Topology& topology) {
  PathPlan plan_before = plan_;
  std::string bytes_before = plan_bytes_;
  const std::vector<bool> members_before = draft_.members;
  const std::set<Drain> drains_before = draft_.drains;
  const std::map<Drain, bool> requests_before = drain_requests_;
  // Or the next switch to be given one of these numbers would be drained from the start.
  const std::set<Drain> drains_after = drains_in(topology);
  for (const Drain& drain : drains_before) {
    if (!drains_after.contains(drain)) drain_requests_[drain] = false;
  }
  for (const Drain& drain : drains_after) {
    if (!drains_before.contains(drain)) drain_requests_[drain] = true;
  }
  apply_drain_requests();
  use_topology(topology);
  const Status status = publish();
  if (!status) {
    draft_.drains = drains_before;
    drain_requests_ = requests_before;
    use_plan(std::move(plan_before), std::move(bytes_before));
    draft_.members = members_before;
  }
  return status;
}

Status ConfigPublisher::set_drained(std::span<const Drain> drains, bool drained) {
  const std::set<Drain> drains_before = draft_.drains;
  const std::map<Drain, bool> requests_before = drain_requests_;
  for (const Drain& drain : drains) drain_requests_[drain] = drained;
  apply_drain_requests();
  if (!drains_changed_ && !has_changes_) return {};

  Status status;
  if (drained && draft_.drains.size() > FabricConfig::kMostDrains) {
    status = Error{ErrorCode::kInvalid,
                   fmt::format("at most {} drains can be in force. Undrain some, or drain a whole "
                               "spine in place of its links",
                               FabricConfig::kMostDrains)};
  } else {
    status = publish();
  }
  if (!status) {
    draft_.drains = drains_before;
    drain_requests_ = requests_before;
    has_changes_ = true;  // Overwrites the failed save, in case it did happen.
  }
  return status;
}

}  // namespace weft
