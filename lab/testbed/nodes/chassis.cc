#include "lab/testbed/nodes/chassis.h"

#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <algorithm>

#include "lab/testbed/nodes/planning.h"

namespace weft {
namespace {

constexpr size_t kMostPosted = 4096;
constexpr int kCrowded = 2;    // Nodes for each core.
constexpr int kGivingWay = 8;  // Added to the niceness of hosts where it is crowded.
constexpr Duration kSwitchTurn = 300us;
constexpr Duration kHostTurn = 600us;

// The kernel's sched_attr, which the C library does not declare.
struct SchedulingRequest {
  uint32_t size = sizeof(SchedulingRequest);
  uint32_t policy = SCHED_OTHER;
  uint64_t flags = 0;
  int32_t nice = 0;
  uint32_t priority = 0;
  uint64_t slice_nanoseconds = 0;
  uint64_t deadline = 0;
  uint64_t period = 0;
};

// Since Linux 6.12 a process that asks for short turns need not wait for another's to end when it
// wakes. That takes no privilege and gives it no more time. Older kernels ignore it.
void ask_for_short_turns(Duration turn, int niceness) {
  if (sched_getscheduler(0) != SCHED_OTHER) return;
  const SchedulingRequest request{.nice = getpriority(PRIO_PROCESS, 0) + niceness,
                                  .slice_nanoseconds = static_cast<uint64_t>(turn / 1ns)};
  syscall(SYS_sched_setattr, 0, &request, 0);
}

}  // namespace

Result<std::unique_ptr<Chassis>> Chassis::open(const Cluster& cluster, NodeId self) {
  const std::vector<NodeId>& share = cluster.machines()[cluster.machine_of(self)].nodes;
  Result<std::unique_ptr<Panel>> panel =
      Panel::attach(Descriptor(kInheritedDescriptor), share.size());
  if (!panel) return panel.error();

  // A switch does the work of many hosts. If cores run short and it gets only one's share, its
  // packets look lost; a host that is starved merely sends less.
  const bool gives_way = self.is_host() && std::ssize(share) > kCrowded * usable_cores();
  ask_for_short_turns(self.is_switch() ? kSwitchTurn : kHostTurn, gives_way ? kGivingWay : 0);
  std::unique_ptr<Chassis> chassis(new Chassis(cluster, self));
  Result<std::unique_ptr<Ports>> ports = Ports::open(chassis->loop, cluster, self);
  if (!ports) return ports.error();
  chassis->ports = std::move(*ports);

  const auto slot = static_cast<int>(std::ranges::find(share, self) - share.begin());
  chassis->instruments = std::make_unique<Instruments>(std::move(*panel), slot, cluster.settings(),
                                                       self, *chassis->ports);
  chassis->instruments->obey();

  auto management = ManagementSocket::open(
      chassis->loop, cluster, self,
      [to = chassis.get()](const ControlMessage& message) { to->post(to->inbox_, message); });
  if (!management) return management.error();
  chassis->management_ = std::move(*management);
  return chassis;
}

Chassis::Chassis(const Cluster& cluster, NodeId self)
    : settings_(cluster.settings()),
      self_(self),
      signals_(loop, {SIGTERM, SIGINT, kPanelSignal},
               [this](int signal) {
                 if (signal != kPanelSignal) loop.stop();
               }),
      pacer_(cluster.plan().carriage.shaped ? cluster.plan().carriage.tick : 0s) {
  prctl(PR_SET_TIMERSLACK, 5'000);  // Nanoseconds. The default is ten times as much.
}

void Chassis::post(Mailbox& box, ControlMessage message) const {
  if (box.size() == kMostPosted) return;
  box.push({loop.now() + instruments->staleness(loop.now()), std::move(message)});
}

bool Chassis::wait(Instant deadline) {
  // News of a link waits for no tick. Hosts need no ring: they read it before they next send.
  for (const Port port : std::exchange(ports->ports_with_news(), {})) {
    const NodeId neighbour = settings_.shape.neighbour(self_, port);
    if (neighbour.is_switch()) management_->ring(neighbour);
  }
  if (loop.now() > instruments->last_news() + settings_.hop_delay + settings_.packet_time()) {
    pacer_.rest(self_.is_switch() ? management_->descriptor() : -1);
  }
  loop.run_once(std::min({deadline, ports->deadline(), due_at(inbox_), due_at(outbox_)}));
  return !loop.is_stopped();
}

}  // namespace weft
