#include "lab/testbed/nodes/testbed_node.h"

#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <algorithm>

#include "lab/testbed/nodes/planning.h"

namespace weft {
namespace {

constexpr size_t kMostDelayed = 4096;
constexpr int kCrowdedNodesPerCore = 2;
constexpr int kHostNiceness = 8;  // Added to that of hosts on a crowded machine.
constexpr Duration kSwitchSlice = 300us;
constexpr Duration kHostSlice = 600us;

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

// Since Linux 6.12 a process that asks for short time slices need not wait for another's to end
// when it wakes. That takes no privilege and gives it no more time. Older kernels ignore it.
void ask_for_short_slices(Duration slice, int niceness) {
  if (sched_getscheduler(0) != SCHED_OTHER) return;
  const SchedulingRequest request{.nice = getpriority(PRIO_PROCESS, 0) + niceness,
                                  .slice_nanoseconds = static_cast<uint64_t>(slice / 1ns)};
  syscall(SYS_sched_setattr, 0, &request, 0);
}

}  // namespace

void ask_for_prompt_wakes(const Cluster& cluster, NodeId self) {
  // A switch does the work of many hosts. If cores run short and it gets no more time than one of
  // them, its packets look lost; a host that is starved merely sends less.
  const bool yields = self.is_host() && !cluster.plan().is_native() &&
                      std::ssize(cluster.machines()[cluster.machine_of(self)].nodes) >
                          kCrowdedNodesPerCore * usable_cores();
  ask_for_short_slices(self.is_host() ? kHostSlice : kSwitchSlice, yields ? kHostNiceness : 0);
  prctl(PR_SET_TIMERSLACK, 5'000);  // Nanoseconds. The default is ten times as much.
}

Result<std::unique_ptr<TestbedNode>> TestbedNode::open(const Cluster& cluster, NodeId self) {
  const std::vector<NodeId> local = processes_of(cluster, cluster.machine_of(self));
  auto tables = SharedTables::attach(Descriptor(kInheritedDescriptor), local.size());
  if (!tables) return tables.error();

  ask_for_prompt_wakes(cluster, self);
  std::unique_ptr<TestbedNode> node(new TestbedNode(cluster, self, std::move(*tables)));
  Result<std::unique_ptr<Ports>> ports = Ports::open(node->loop_, cluster, self);
  if (!ports) return ports.error();
  node->ports_ = std::move(*ports);

  const auto index = static_cast<int>(std::ranges::find(local, self) - local.begin());
  node->injector_.emplace(node->tables_->fault_table(), cluster.settings(), self,
                          node->ports_->links());
  node->recorder_.emplace(node->tables_->stats(index), self, *node->ports_);
  node->update_faults();

  const auto on_message = [to = node.get()](const ControlMessage& message) {
    to->delay(to->inbox_, message);
  };
  const FabricKey& secret = node->tables_->fault_table().switch_secret;
  auto management = self.is_switch()
                        ? ManagementSocket::open(node->loop_, cluster, self,
                                                 ControlCodec::for_switch(secret), on_message)
                        : ManagementSocket::open(node->loop_, cluster, self, on_message);
  if (!management) return management.error();
  node->management_ = std::move(*management);
  return node;
}

TestbedNode::TestbedNode(const Cluster& cluster, NodeId self, std::unique_ptr<SharedTables> tables)
    : settings_(cluster.settings()),
      self_(self),
      tables_(std::move(tables)),
      signals_(loop_, {SIGTERM, SIGINT, kFaultTableSignal},
               [this](int signal) {
                 if (signal != kFaultTableSignal) loop_.stop();
               }),
      wake_limiter_(cluster.plan().network.shaped ? cluster.plan().network.tick : 0s) {}

bool TestbedNode::update_faults() {
  const bool is_new_run = injector_->update();
  if (is_new_run) recorder_->start_run();
  return is_new_run;
}

void TestbedNode::delay(Mailbox& box, const ControlMessage& message) const {
  if (box.size() == kMostDelayed) return;
  box.push({loop_.now() + injector_->control_delay(loop_.now()), message});
}

std::optional<ControlMessage> TestbedNode::take_control() {
  if (due_at(inbox_) > loop_.now()) return std::nullopt;
  return inbox_.pop().message;
}

void TestbedNode::publish(int members, const TransportCounters& counters) {
  recorder_->publish(members, counters, injector_->version(), loop_.now());
}

bool TestbedNode::wait(Instant deadline) {
  flush_control();
  const Instant due = std::min(last_wait_.deadline, ports_->take_first_sending());
  tables_->core_waits().note_wait(
      last_wait_.ended - std::min(std::max(due, last_wait_.rested_until), last_wait_.ended));
  // A longer tick can hold more packets than one turn of the daemon sends.
  const bool has_backlog = wake_limiter_.is_slowed() && deadline < last_wait_.ended;
  last_wait_ = {.rested_until = loop_.now(), .deadline = deadline};

  // A host does not sleep while it may still be passing on news of a link.
  const Duration for_news = settings_.hop_delay + settings_.packet_time();
  if (!has_backlog && loop_.now() > recorder_->last_link_change() + for_news) {
    if (const std::optional<Instant> wake = wake_limiter_.take_wake()) {
      last_wait_.rested_until = *wake;
      sleep_until(*wake);
    }
  }
  const bool goes_on = wait_for_events(deadline);
  last_wait_.ended = loop_.now();
  return goes_on;
}

void TestbedNode::flush_control() {
  while (due_at(outbox_) <= loop_.now()) management_->send(outbox_.pop().message);
}

bool TestbedNode::wait_for_events(Instant deadline) {
  loop_.run_once(std::min({deadline, due_at(inbox_), due_at(outbox_)}));
  return !loop_.is_stopped();
}

}  // namespace weft
