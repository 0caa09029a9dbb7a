#include <algorithm>

#include "lab/soak/draws.h"
#include "lab/soak/plan.h"

namespace weft::soak {
namespace {

// Aims faults at the times and the hosts of the work, since a fault that hits nothing shows
// nothing.
class FaultDrawer {
 public:
  FaultDrawer(Plan& plan, Random& random) : plan_(plan), random_(random), shape_(plan.shape()) {}

  void add_passing_fault() {
    aim();
    using enum FaultKind;
    Fault fault = passing(
        one_of(random_, {kDown, kFlap, kBlackhole, kLoss, kCorrupt, kDuplicate, kReorder, kDegrade,
                         kKill, kPause, kAbsent, kStale, kKill, kKill, kKill, kKill, kKill}));
    if (fault.is_on_link()) {
      fault.links = directions_of(random_.chance(0.25) ? host_cable() : spine_cable());
      draw_strength(fault);
    } else if (fault.kind == FaultKind::kStale) {
      fault.delay = spread_up_to(random_, 60 * plan_.round_trip);
    } else if (fault.kind == FaultKind::kAbsent) {
      fault.node = host();
      fault.at = {};
      if (count(FaultKind::kAbsent) > 0) return;
    } else {
      fault.node =
          one_of(random_, {host(), host(), host(), host(), leaf(), spine(), NodeId::controller()});
      if (fault.kind == FaultKind::kKill) draw_death(fault);
    }
    add(fault);
  }

  // No fault harms the spared spine, so a path is always left.
  void add_lasting_fault() {
    using enum FaultKind;
    aim();
    Fault fault = passing(one_of(random_, {kDown, kFlap, kBlackhole, kBlackhole, kLoss, kCorrupt,
                                           kDuplicate, kReorder, kDegrade, kKill, kPause}));
    fault.until = kForever;
    if (fault.is_on_link()) {
      fault.links = directions_of(spine_cable());
      draw_strength(fault);
    } else {
      fault.node = spine();
    }
    add(fault);
  }

  void make_spared_spine_lossy() {
    aim();
    Fault fault = passing(one_of(random_, {FaultKind::kLoss, FaultKind::kCorrupt}));
    fault.until = kForever;
    fault.share = one_of(random_, {0.005, 0.02, 0.05});
    fault.links = directions_of({leaf(), NodeId::spine(*plan_.spared_spine)});
    plan_.spared_spine.reset();
    add(fault);
  }

  // Only if every host has joined, and one keeps its disk: nobody else would know the members.
  void kill_controller_for_good() {
    const auto robs_fabric = [](const Fault& fault) {
      return fault.kind == FaultKind::kAbsent ||
             (fault.node == NodeId::host(0) &&
              (fault.disk != DiskFate::kKept || fault.application));
    };
    if (std::ranges::any_of(plan_.scenario.faults, robs_fabric)) return;
    aim();
    Fault fault = passing(FaultKind::kKill);
    fault.node = NodeId::controller();
    fault.until = kForever;
    add(fault);
  }

  // Cuts a host off for so long that everybody who waits for it must have given up.
  void add_outage() {
    using enum FaultKind;
    aim();
    Fault fault = passing(one_of(random_, {kKill, kPause, kDown, kBlackhole}));
    fault.until = plan_.fault_phase_ends + 2 * plan_.timeout;
    if (fault.is_on_link()) {
      fault.links = directions_of(host_cable());
    } else {
      fault.node = random_.chance(0.7) ? host() : leaf();
    }
    add(fault);
  }

  void add_extra_fault(ExtraFault::Kind kind) {
    aim();
    const Session& session = plan_.fault_phase[session_];
    const Fault times = passing(FaultKind::kStale);
    ExtraFault extra_fault{kind, {}, times.at, times.until, random_.unit(), session_};
    if (kind == ExtraFault::kFullDisk || kind == ExtraFault::kChangedSource) {
      if (!session.is_file()) return;
      extra_fault.node = NodeId::host(session.hosts()[kind == ExtraFault::kFullDisk ? 1 : 0]);
    }
    plan_.extra_faults.push_back(extra_fault);
    if (kind != ExtraFault::kChangedSource) return;
    // The source no longer has the bytes that were offered under this identity.
    std::erase_if(plan_.recovery_phase, [&](const Session& again) {
      return again.tasks.front()->id == session.tasks.front()->id;
    });
  }

 private:
  void aim() { session_ = between(random_, 0, static_cast<int>(plan_.fault_phase.size()) - 1); }

  Fault passing(FaultKind kind) {
    Fault fault{.kind = kind};
    const Duration lead = random_.chance(0.15) ? 5 * plan_.round_trip : 0s;
    const Duration into = spread_up_to(random_, plan_.fault_phase_ends / 2);
    fault.at = std::clamp(plan_.fault_phase[session_].start + into - lead, {},
                          plan_.fault_phase_ends * 7 / 8);
    const Duration length = spread_up_to(random_, 2 * plan_.fault_phase_ends);
    fault.until = std::min(fault.at + length, plan_.fault_phase_ends);
    return fault;
  }

  NodeId host() {
    const std::vector<HostId>& hosts = plan_.fault_phase[session_].hosts();
    return NodeId::host(random_.chance(0.85) ? hosts[random_.below(hosts.size())]
                                             : random_.below(shape_.hosts()));
  }
  NodeId leaf() { return shape_.neighbour(host(), 0); }
  NodeId spine() { return NodeId::spine(between(random_, 0, shape_.spines - 1)); }
  Link spine_cable() { return {leaf(), spine()}; }
  Link host_cable() {
    const NodeId end = host();
    return {end, shape_.neighbour(end, 0)};
  }

  std::vector<Link> directions_of(Link link) {
    if (random_.chance(0.33)) return {link, link.reversed()};
    return {random_.chance(0.5) ? link : link.reversed()};
  }

  void draw_strength(Fault& fault) {
    if (fault.kind == FaultKind::kFlap) fault.period = spread_up_to(random_, 60 * plan_.round_trip);
    if (fault.kind == FaultKind::kReorder) {
      fault.delay = spread_up_to(random_, 8 * plan_.round_trip);
    }
    if (fault.kind == FaultKind::kDegrade) {
      fault.share = one_of(random_, {0.1, 0.25, 0.5, 0.9});
    } else if (fault.kind >= FaultKind::kLoss) {
      fault.share = one_of(random_, {0.005, 0.02, 0.1, 0.3, 0.6});
    }
  }

  void draw_death(Fault& fault) {
    if (fault.node.is_switch()) return;
    fault.application = fault.node.is_host() && random_.chance(0.45);
    if (random_.chance(fault.node.is_host() ? 0.7 : 0.3)) return;
    fault.disk = one_of(random_, {DiskFate::kEmpty, DiskFate::kOld});
    if (fault.disk != DiskFate::kOld || random_.chance(0.3)) return;
    const Duration backup = fault.at - spread_up_to(random_, fault.at);
    plan_.extra_faults.push_back({ExtraFault::kBackup, fault.node, backup, backup});
  }

  int64_t count(FaultKind kind) const {
    return std::ranges::count(plan_.scenario.faults, kind, &Fault::kind);
  }

  void add(const Fault& fault) {
    const auto is_spared = [this](Link link) {
      const NodeId spared = NodeId::spine(*plan_.spared_spine);
      return link.from == spared || link.to == spared;
    };
    // A leaf takes its cables with it, but no other spine would do better then.
    if (plan_.spared_spine && !fault.node.is_leaf() &&
        std::ranges::any_of(fault.directions(shape_), is_spared)) {
      return;
    }
    plan_.scenario.faults.push_back(fault);
  }

  Plan& plan_;
  Random& random_;
  const Shape& shape_;
  int session_ = 0;
};

}  // namespace

void draw_faults(Plan& plan, Random& random) {
  FaultDrawer drawer(plan, random);
  if (random.chance(0.6)) plan.spared_spine = random.below(plan.shape().spines);
  for (int count = one_of(random, {0, 1, 1, 2, 3, 4, 6, 9}); count > 0; --count) {
    drawer.add_passing_fault();
  }
  if (plan.has_outage) drawer.add_outage();
  if (plan.spared_spine && random.chance(0.6)) {
    for (int count = one_of(random, {1, 1, 2, 4, 8}); count > 0; --count) {
      drawer.add_lasting_fault();
    }
    if (random.chance(0.2)) drawer.make_spared_spine_lossy();
  }
  if (random.chance(0.2)) drawer.kill_controller_for_good();

  if (random.chance(0.15)) drawer.add_extra_fault(ExtraFault::kFullDisk);
  if (random.chance(0.15)) drawer.add_extra_fault(ExtraFault::kChangedSource);
  if (random.chance(0.2)) drawer.add_extra_fault(ExtraFault::kControlLoss);
  if (random.chance(0.5)) drawer.add_extra_fault(ExtraFault::kReplay);

  plan.faults_end = plan.fault_phase_ends;
  for (const Fault& fault : plan.scenario.faults) {
    if (fault.until != kForever) plan.faults_end = std::max(plan.faults_end, fault.until);
  }
}

}  // namespace weft::soak
