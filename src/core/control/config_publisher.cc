#include "core/control/config_publisher.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "core/base/hash.h"
#include "core/base/random.h"
#include "core/control/encoding.h"
#include "core/control/plan_encoding.h"
#include "core/control/renumbering.h"
#include "core/topology/planner.h"

namespace weft {
namespace {

// Two operators may each have written a cabling under the same number.
bool are_namesakes(const FabricConfig& one, const FabricConfig& other) {
  return one.cabling == other.cabling && one.cabling.number > 0 &&
         one.plan_digest != other.plan_digest;
}

// False too if the later one no longer lists ancestors of that age.
bool is_known_to_bypass(const FabricConfig& later, const FabricConfig& earlier) {
  const auto& ancestors = later.cabling_ancestors;
  const uint32_t number = earlier.cabling.number;
  if (earlier.cabling.is_first() || ancestors.empty() || number < ancestors.begin()->first) {
    return false;
  }
  const auto same = ancestors.find(number);
  return same == ancestors.end() || same->second != static_cast<uint32_t>(earlier.plan_digest);
}

// A config, with the topology that gives its numbers their meaning.
struct Side {
  const FabricConfig& config;
  const Topology& topology;
};

// A host that a later cabling has removed, or renumbered, does not count.
bool has_member_unknown_to(Side side, Side other) {
  if (other.config.version == 0) return false;
  const bool is_outdated = other.config.has_later_cabling_than(side.config);
  bool has_any = false;
  for_each_bit(side.config.members - other.config.members, [&](size_t number) {
    const NodeId host = NodeId::host(static_cast<HostId>(number));
    has_any |= !is_outdated || other.topology.has_same_node(side.topology, host);
  });
  return has_any;
}

// Of the drains of `side`, those that `other` would lift by its versions alone, although their
// histories may have parted. An order is confirmed only by all members, so two histories that have
// each confirmed one differ in their members.
std::set<Drain> drains_to_rescue(Side side, Side other) {
  const bool knows_more = has_member_unknown_to(side, other);
  if (!knows_more && !has_member_unknown_to(other, side)) return {};
  std::set<Drain> drains = drains_never_listed(other.config, side.config);
  // A copy with older drains cannot know more members, unless the other's were built on a record
  // from before they joined.
  const bool is_built_on = other.config.drains_base == side.config.drains_version;
  if (knows_more && !other.config.may_lack_members && !is_built_on) {
    drains.merge(drains_presumed_seen(other.config, side.config));
  }
  return drains;
}

// Whether the function above may find any, whatever the topologies.
bool may_need_rescue(const FabricConfig& config, const FabricConfig& other) {
  return config.members != other.members && (!drains_never_listed(other, config).empty() ||
                                             !drains_presumed_seen(other, config).empty());
}

}  // namespace

ConfigPublisher::ConfigPublisher(const Settings& settings, const Topology& planned, uint64_t seed,
                                 ControlStore& store)
    : shape_(settings.shape),
      fabric_id_(settings.fabric_id),
      term_id_(static_cast<DrainHistory::TermId>(mix(seed))),
      store_(store),
      protocols_(settings.protocols) {
  draft_.may_lack_members = true;
  draft_.members.resize(shape_.hosts());
  use_topology(planned);
}

void ConfigPublisher::use_topology(const Topology& topology) {
  const PathPlan plan = make_plan(topology, shape_);
  use_plan(plan, write_plan(plan, shape_));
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
  for (const auto& [drain, drained] : std::exchange(drain_requests_, {})) {
    if (const auto moved = same_drain(drain, before, topology_, shape_)) {
      drain_requests_[*moved] = drained;
    }
  }
  has_changes_ = true;
}

// Thousands of hosts may show the same copy.
const ConfigPublisher::OtherPlan* ConfigPublisher::plan_of(const FabricConfig& copy,
                                                           const std::string& bytes) {
  if (!other_plan_ || other_plan_->digest != copy.plan_digest) {
    if (hash_of(bytes) != copy.plan_digest) return nullptr;
    const std::optional<PathPlan> plan = read_plan(bytes, shape_);
    if (!plan) return nullptr;
    other_plan_ = {copy.plan_digest, bytes, *plan, plan->topology()};
  }
  return other_plan_->plan.version == copy.cabling ? &*other_plan_ : nullptr;
}

bool ConfigPublisher::yields_to(const FabricConfig& copy) const {
  if (copy.has_later_cabling_than(draft_)) return true;
  return is_only_planned_ && (draft_.cabling.is_after(copy.cabling) || are_namesakes(copy, draft_));
}

bool ConfigPublisher::has_rival_cabling(const FabricConfig& copy) const {
  if (is_only_planned_ || copy.cabling.origin != draft_.cabling.origin) return false;
  if (are_namesakes(copy, draft_)) return true;
  // Nobody but this term can have built on a cabling that it applied.
  if (copy.cabling.number > draft_.cabling.number) {
    return has_applied_cabling_ || is_known_to_bypass(copy, draft_);
  }
  const auto& applied = cablings_.applied;
  if (applied.empty() || copy.cabling.number < applied.begin()->first) return false;
  const auto own = applied.find(copy.cabling.number);
  return own == applied.end() ||
         static_cast<uint32_t>(own->second) != static_cast<uint32_t>(copy.plan_digest);
}

bool ConfigPublisher::lacks_cabling(CablingVersion version, uint64_t plan_digest) const {
  if (plan_digest == draft_.plan_digest) return false;
  const FabricConfig copy{.plan_digest = plan_digest, .cabling = version};
  return version.is_after(draft_.cabling) || has_rival_cabling(copy);
}

Status ConfigPublisher::keep_losers() {
  for (; !losers_.empty(); losers_.erase(losers_.begin())) {
    const Loser& loser = losers_.begin()->second;
    const Result<std::string> place = store_.keep_displaced(loser.topology);
    if (!loser.is_rival) continue;  // A mere precaution must not hold up the fabric.
    if (!place) return place.error();
    cablings_.displaced.insert(*place);
  }
  return {};
}

void ConfigPublisher::restore(SavedRecord record) {
  if (learn(record.config, record.plan) && draft_.plan_digest == record.config.plan_digest) {
    cablings_ = std::move(record.cablings);
  }
}

bool ConfigPublisher::learn(const FabricConfig& copy, const std::string& plan) {
  if (copy == published_) return true;
  raise_protocol(copy.protocol);
  const bool is_rival = has_rival_cabling(copy);
  if (is_rival && !yields_to(copy)) {
    const OtherPlan* rival = plan_of(copy, plan);
    if (rival == nullptr) return false;
    // Another release may have written the very same plan in other bytes.
    if (rival->plan != plan_) {
      Loser& loser = losers_[copy.plan_digest];
      if (!loser.is_rival) loser = {rival->topology, is_rival};
      has_changes_ = true;
    }
  }
  const bool has_news = !knows_drains_of(draft_, copy);
  const std::optional<std::set<Drain>> rescued = find_drains_to_rescue(copy, plan);
  if (!rescued) return false;
  const bool has_other_numbers = draft_.has_later_cabling_than(copy) || are_namesakes(copy, draft_);
  if (yields_to(copy)) {
    const OtherPlan* newer = plan_of(copy, plan);
    if (newer == nullptr) return false;
    const Topology before = topology_;
    if (!is_only_planned_ && !before.version().is_first()) {
      losers_[draft_.plan_digest] = {before, is_rival};
    }
    cablings_.applied.clear();
    has_applied_cabling_ = false;
    use_plan(newer->plan, newer->bytes);
    draft_.cabling_ancestors.clear();
    learn_drains(copy, nullptr, &before);
  } else if (has_news && has_other_numbers && !copy.drains.empty()) {
    const OtherPlan* older = plan_of(copy, plan);
    if (older == nullptr) return false;
    learn_drains(copy, &older->topology, nullptr);
  } else if (has_news) {
    learn_drains(copy, nullptr, nullptr);
  }
  if (copy.plan_digest == draft_.plan_digest && draft_.cabling_ancestors.empty()) {
    draft_.cabling_ancestors = copy.cabling_ancestors;
    // They stand in for the record of the controller that applied them.
    for (const auto& [number, digest] : copy.cabling_ancestors) {
      const CablingVersion version{copy.cabling.origin, number};
      if (!version.is_first()) cablings_.applied.try_emplace(number, digest);
    }
  }
  is_only_planned_ &= copy.cabling != draft_.cabling;
  learn_members(copy);
  for (const Drain& drain : *rescued) {
    if (draft_.drains.contains(drain) || drain_requests_.contains(drain)) continue;
    order(drain, true);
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

// Those of either side, numbered as they will be once the copy has been learnt. Nothing if that
// needs the copy's plan, and `plan` is another.
std::optional<std::set<Drain>> ConfigPublisher::find_drains_to_rescue(const FabricConfig& copy,
                                                                      const std::string& plan) {
  std::set<Drain> rescued;
  if (!may_need_rescue(copy, draft_) && !may_need_rescue(draft_, copy)) return rescued;
  const bool has_our_plan = copy.plan_digest == draft_.plan_digest;
  const OtherPlan* its_plan = has_our_plan ? nullptr : plan_of(copy, plan);
  if (!has_our_plan && its_plan == nullptr) return std::nullopt;
  const Side ours{draft_, topology_};
  const Side theirs{copy, has_our_plan ? topology_ : its_plan->topology};
  const Topology& next = yields_to(copy) ? theirs.topology : topology_;
  for (const auto& [side, other] : {std::pair(ours, theirs), std::pair(theirs, ours)}) {
    for (const Drain& drain : drains_to_rescue(side, other)) {
      if (const auto moved = same_drain(drain, side.topology, next, shape_)) rescued.insert(*moved);
    }
  }
  return rescued;
}

// `theirs` and `ours` are the topologies by which the copy's drains and the draft's are numbered.
// Null stands for the one in force.
void ConfigPublisher::learn_drains(const FabricConfig& copy, const Topology* theirs,
                                   const Topology* ours) {
  const bool is_copy_first = ours != nullptr;
  const MergedDrains merged =
      is_copy_first ? merge_drains(copy, draft_) : merge_drains(draft_, copy);
  const bool is_copy_later = copy.has_later_drains_than(draft_);
  const std::set<Drain> latest = is_copy_later ? copy.drains : draft_.drains;
  if (is_copy_later) {
    draft_.drains_version = copy.drains_version;
    draft_.drains_base = copy.drains_base;
  }
  draft_.drains.clear();
  draft_.drain_history = merged.history;
  keep_drains(merged.of_first, nullptr);
  keep_drains(merged.of_second, is_copy_first ? ours : theirs);
  apply_drain_requests();
  draft_.drain_history.trim();
  drains_changed_ |= draft_.drains != latest;
  has_changes_ = true;
  first_complete_version_ = kUnpublished;
}

// A drain whose switch has got another number counts as a new order. Under its old stamps, a copy
// that has seen those would seem to have lifted it.
void ConfigPublisher::keep_drains(const StampedDrains& drains, const Topology* numbered_by) {
  for (const auto& [drain, stamps] : drains) {
    const std::optional<Drain> moved =
        numbered_by != nullptr ? same_drain(drain, *numbered_by, topology_, shape_) : drain;
    if (!moved) {
      count_order();
    } else if (*moved != drain) {
      order(*moved, true);
    } else {
      draft_.drains.insert(drain);
      for (const auto& [term, number] : stamps) {
        uint32_t& kept = draft_.drain_history.stamps[drain][term];
        kept = std::max(kept, number);
      }
    }
  }
}

void ConfigPublisher::order(Drain drain, bool drained) {
  const uint32_t number = count_order();
  if (drained) {
    draft_.drains.insert(drain);
    draft_.drain_history.stamps[drain] = {{term_id_, number}};
  } else {
    draft_.drains.erase(drain);
    draft_.drain_history.stamps.erase(drain);
  }
}

uint32_t ConfigPublisher::count_order() {
  draft_.drain_history.terms[term_id_] = {++orders_given_, kUnpublished, /*stays_listed=*/true};
  drains_changed_ = has_changes_ = true;
  return orders_given_;
}

// The failed save may have happened all the same, so the next must be seen to follow it.
void ConfigPublisher::take_back_orders(const FabricConfig& before) {
  draft_.drains = before.drains;
  draft_.drain_history = before.drain_history;
  if (drains_changed_) count_order();
  has_changes_ = true;
}

void ConfigPublisher::learn_members(const FabricConfig& copy) {
  // In an earlier cabling, a number may have been another host's. But a cabling that was applied in
  // doubt has no copy that could end it, and until then every host counts as a member anyway.
  const bool ends_doubt = draft_.may_lack_members && !copy.may_lack_members;
  if (draft_.has_later_cabling_than(copy) && !ends_doubt) return;
  if (ends_doubt) {
    draft_.may_lack_members = false;
    has_changes_ = true;
  }
  for_each_bit(copy.members - draft_.members,
               [this](size_t host) { admit(static_cast<HostId>(host)); });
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
  if (has_heard) drain_requests_.clear();
  if (!has_heard || !draft_.drains_base) return;
  drains_changed_ = has_changes_ = true;
  first_complete_version_ = kUnpublished;
}

void ConfigPublisher::stamp_drains() {
  const uint64_t base = draft_.drains_base.value_or(draft_.drains_version);
  draft_.drains_base = has_heard_everyone_ ? std::nullopt : std::optional(base);
  draft_.drains_version = draft_.version;
  DrainHistory& history = draft_.drain_history;
  for (auto& [id, term] : history.terms) term.version = std::min(term.version, draft_.version);
  // A history that began from tentative drains has taken in their orders, but cannot list them.
  if (has_heard_everyone_) history.floor = std::max(history.floor, history.began_from);
  history.trim();
}

void ConfigPublisher::raise_protocol(uint8_t version) {
  if (version <= draft_.protocol || version < kFirstRollingProtocol) return;
  draft_.protocol = version;
  has_changes_ = true;
}

void ConfigPublisher::apply_drain_requests() {
  for (const auto& [drain, drained] : drain_requests_) {
    if (draft_.drains.contains(drain) != drained) order(drain, drained);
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
  if (is_too_large(plan_bytes_)) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("the plan of this cabling has more than the {} bytes that hosts take. "
                             "Give the hosts shorter names and addresses",
                             kLargestPlan)};
  }
  if (Status kept = keep_losers(); !kept) return kept;
  // A version is never tried twice, since a save that seems to fail may have happened.
  draft_.version = needs_epoch_ ? (uint64_t{draft_.epoch() + 1} << 32) + 1 : draft_.version + 1;
  needs_epoch_ = false;
  if (drains_changed_) stamp_drains();
  const Status saved = store_.save(write_record(draft_, plan_bytes_, fabric_id_, cablings_));
  if (!saved) return saved;
  published_ = draft_;
  first_complete_version_ = std::min(first_complete_version_, published_.version);
  has_changes_ = drains_changed_ = is_only_planned_ = false;
  return {};
}

std::set<Drain> ConfigPublisher::drains_in(const Topology& next) const {
  std::set<Drain> drains;
  for (const Drain& drain : draft_.drains) {
    if (const auto moved = same_drain(drain, topology_, next, shape_)) drains.insert(*moved);
  }
  return drains;
}

Status ConfigPublisher::set_topology(const Topology& topology) {
  PathPlan plan_before = plan_;
  std::string bytes_before = plan_bytes_;
  const Topology topology_before = topology_;
  const FabricConfig before = draft_;
  const std::map<Drain, bool> requests_before = drain_requests_;
  const CablingHistory cablings_before = cablings_;
  if (draft_.cabling.number > 0) cablings_.applied[draft_.cabling.number] = draft_.plan_digest;
  // The rivals' copies are answered by this one.
  if (!cablings_.displaced.empty()) cablings_ = {};
  auto& ancestors = draft_.cabling_ancestors;
  ancestors[draft_.cabling.number] = static_cast<uint32_t>(draft_.plan_digest);
  while (ancestors.size() > FabricConfig::kMostAncestors) ancestors.erase(ancestors.begin());
  use_topology(topology);
  cablings_.applied[draft_.cabling.number] = draft_.plan_digest;
  // Or the next switch to be given one of these numbers would be drained from the start.
  draft_.drains.clear();
  draft_.drain_history.stamps.clear();
  keep_drains(stamped_drains(before), &topology_before);
  const Status status = publish();
  if (!status) {
    use_plan(std::move(plan_before), std::move(bytes_before));
    take_back_orders(before);
    drain_requests_ = requests_before;
    draft_.members = before.members;
    draft_.cabling_ancestors = before.cabling_ancestors;
    cablings_ = cablings_before;
    return status;
  }
  has_applied_cabling_ = true;
  return {};
}

Status ConfigPublisher::set_drained(std::span<const Drain> drains, bool drained) {
  const FabricConfig before = draft_;
  const std::map<Drain, bool> requests_before = drain_requests_;
  for (const Drain& drain : drains) {
    if (!has_heard_everyone_) drain_requests_[drain] = drained;
    // A drain that is in force is ordered anew, since a copy that is out of reach may have lifted
    // it.
    if (drained || draft_.drains.contains(drain)) order(drain, drained);
  }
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
    take_back_orders(before);
    drain_requests_ = requests_before;
  }
  return status;
}

}  // namespace weft
