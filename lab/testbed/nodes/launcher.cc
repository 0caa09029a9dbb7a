#include "lab/testbed/nodes/launcher.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>
#include <fstream>

#include "config/node_directory.h"
#include "core/wire/control_codec.h"
#include "daemon/restore/inventory.h"
#include "daemon/udp/link_socket.h"
#include "io/clock.h"
#include "io/udp_socket.h"
#include "lab/network/load_meter.h"
#include "lab/testbed/nodes/shared_tables.h"

namespace weft {
namespace {

namespace fs = std::filesystem;

constexpr Duration kPatienceForAnswers = 2s;

fs::path lock_file(const Cluster& cluster, int machine) {
  return cluster.state_root() / fmt::format("machine{}.lock", machine);
}

Error disk_error(const fs::path& path, const std::error_code& error) {
  return system_error("cannot prepare " + path.string(), ErrorCode::kStorage, error.value());
}

// The node is paused, but a consumer may remove its files meanwhile.
void copy_what_stays(const fs::path& from, const fs::path& to, std::error_code& error) {
  if (!fs::is_directory(from, error)) {
    fs::copy(from, to, error);
  } else if (fs::create_directory(to, from, error); !error) {
    for (fs::directory_iterator each(from, error), end; !error && each != end;) {
      copy_what_stays(each->path(), to / each->path().filename(), error);
      if (!error) each.increment(error);
    }
  }
  std::error_code ignored;
  if (error && !fs::exists(from, ignored)) error.clear();
}

// The kernel lets go of it however we die, and tells `weft down` who holds it.
Result<Descriptor> take_lock(const Cluster& cluster, int machine) {
  if (const Status prepared = prepare_state_root(cluster); !prepared) return prepared.error();
  const fs::path path = lock_file(cluster, machine);
  Descriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!file.is_open()) return system_error("cannot write " + path.string());
  const flock whole{.l_type = F_WRLCK};
  if (fcntl(file.get(), F_SETLK, &whole) == 0) return file;
  return already_running(cluster);
}

std::string last_line_of(const fs::path& log) {
  std::ifstream file(log);
  std::string last;
  for (std::string line; std::getline(file, line);) last = line;
  return last;
}

void raise_to(std::optional<double>& highest, double value) {
  highest = std::max(highest.value_or(0), value);
}

void add(Readings& readings, const Measurements& measured, const Cluster& cluster) {
  readings.add(measured.counts);
  const ClusterPlan& plan = cluster.plan();
  if (!plan.is_native() && plan.network.shaped && LoadMeter::is_meaningful(cluster.settings())) {
    raise_to(readings.overload_ms, ratio(measured.longest_overload, 1ms));
    raise_to(readings.peak_load_2ms, measured.peak_load);
  }
  for (int id = 0; id < Launcher::kMostFaults; ++id) {
    if (measured.packets_hit[id] > 0) {
      readings.faults[id].packets_hit += measured.packets_hit[id];
      readings.faults[id].data_packets_hit += measured.data_packets_hit[id];
    }
    if (measured.last_packet[id] == Duration::zero()) continue;
    std::optional<Duration>& last = readings.faults[id].last_packet;
    last = std::max(last.value_or(Duration::zero()), measured.last_packet[id]);
  }
}

template <typename Change>
void amend(FaultTable& table, Change change) {
  ++table.version;
  change();
  ++table.version;
}

}  // namespace

std::vector<NodeId> processes_of(const Cluster& cluster, int machine) {
  std::vector<NodeId> nodes = cluster.machines()[machine].nodes;
  if (cluster.plan().switches != SwitchKind::kMemory) return nodes;
  for (int plane = 0; plane < cluster.settings().shape.planes; ++plane) {
    nodes.push_back(NodeId::plane(plane));
  }
  return nodes;
}

Error already_running(const Cluster& cluster) {
  return Error{ErrorCode::kUnavailable,
               fmt::format("the fabric in {0} is already running; stop it with `weft down --fabric "
                           "{0}`, or give another directory with --fabric",
                           cluster.directory().string())};
}

std::optional<pid_t> find_launcher(const Cluster& cluster, int machine) {
  const Descriptor file(open(lock_file(cluster, machine).c_str(), O_RDONLY | O_CLOEXEC));
  flock whole{.l_type = F_WRLCK};
  if (fcntl(file.get(), F_GETLK, &whole) != 0 || whole.l_type == F_UNLCK) return std::nullopt;
  if (whole.l_pid <= 0) return std::nullopt;  // In another container, beyond our signals.
  return whole.l_pid;
}

Launcher::Launcher(const Cluster& cluster, int machine) : cluster_(cluster), machine_(machine) {
  int slot = 0;
  for (const NodeId node : processes_of(cluster, machine)) children_[node].slot = slot++;
}

Result<std::unique_ptr<Launcher>> Launcher::open(const Cluster& cluster, int machine) {
  raise_descriptor_limit();
  const Result<KeyRing> keys = cluster.read_keys();
  if (!keys) return keys.error();
  if (const Status fits = check_mtu(cluster); !fits) return fits.error();
  std::unique_ptr<Launcher> launcher(new Launcher(cluster, machine));

  Result<Descriptor> lock = take_lock(cluster, machine);
  if (!lock) return lock.error();
  launcher->lock_ = std::move(*lock);

  const Machine& here = cluster.machines()[machine];
  const Status free = check_ports(here.address, here.ports_needed(cluster.settings().shape));
  if (!free) return free.error();

  Result<std::unique_ptr<SharedTables>> tables = SharedTables::create(launcher->children_.size());
  if (!tables) return tables.error();
  launcher->tables_ = std::move(*tables);
  launcher->tables_->fault_table().switch_secret = keys->switch_secret;
  if (Status built = launcher->build_kernel_switches(); !built) return built.error();
  return launcher;
}

Status Launcher::build_kernel_switches() {
  if (cluster_.plan().switches != SwitchKind::kKernel) return {};
  Result<std::unique_ptr<KernelFabric>> fabric = KernelFabric::build(cluster_);
  if (!fabric) return fabric.error();
  kernel_fabric_ = std::move(*fabric);
  auto faults = KernelFaults::open(cluster_, *kernel_fabric_, kMostFaults);
  if (!faults) return faults.error();
  kernel_faults_ = std::move(*faults);
  return {};
}

Launcher::~Launcher() {
  // All at once, so that none sees the others go and starts to blame links.
  for (auto& [node, child] : children_) {
    if (child.process) child.process->signal(SIGKILL);
  }
  std::vector<std::filesystem::path> stopped;
  for (auto& [node, child] : children_) {
    if (child.process && node.is_host()) stopped.push_back(cluster_.state_directory(node));
    child.process.reset();
    if (tables_ && node.is_host()) unlink(cluster_.client_socket(node.index()).c_str());
  }
  // As daemons do that are stopped, and not killed.
  for (const std::filesystem::path& state : stopped) {
    if (!write_last_inventory(state)) break;
  }
}

Status Launcher::start_all(const std::vector<NodeId>& except) {
  // In the order of their ids: switches, controllers, and then the hosts that need both.
  for (const auto& [node, child] : children_) {
    if (std::ranges::find(except, node) != except.end()) continue;
    if (Status started = start(node); !started) return started;
  }
  return {};
}

Status Launcher::start(NodeId node) {
  Child& child = children_.at(node);
  if (child.process) return {};
  // Switches that the cabling plan lacks are started all the same, so that it can gain them.
  if (node.is_host() && !cluster_.topology().contains(node)) return {};
  if (Status prepared = prepare_node_directory(cluster_, node); !prepared) return prepared;
  if (Status prepared = prepare_state_directory(cluster_, node); !prepared) return prepared;

  std::vector<std::string> arguments = {"node", node.numbered_name(), "--fabric",
                                        cluster_.directory().string()};
  // An update may since have taken this host out of the file, or given its number to another.
  const Result<Cabling> present = cluster_.read_cabling();
  if (node.is_host() && present && present->is_planned() &&
      !present->topology.has_same_node(cluster_.topology(), node) &&
      !(present->topology.contains(node) && are_hosts_in_force(present->topology))) {
    const fs::path folder = cluster_.node_directory(node);
    if (Status copied = cluster_.copy_cabling_to(folder); !copied) return copied;
    arguments.insert(arguments.end(), {"--cabling-in", folder.string()});
  }
  Result<ChildProcess> process = ChildProcess::start({.arguments = std::move(arguments),
                                                      .log = cluster_.log_file(node),
                                                      .inherited = tables_->descriptor()});
  if (!process) return process.error();
  child.process = std::move(*process);
  return {};
}

bool Launcher::are_hosts_in_force(const Topology& topology) const {
  const uint64_t digest = digest_of_hosts(topology.labels());
  return std::ranges::any_of(children_, [&](const auto& entry) {
    return tables_->stats(entry.second.slot).hosts_in_force == digest;
  });
}

bool Launcher::is_running(NodeId node) const {
  return children_.contains(node) && children_.at(node).process.has_value();
}

std::vector<NodeId> Launcher::not_up(int hosts) const {
  // Hosts that an update has added cannot join before an apply, which needs the fabric up.
  int unapplied = 0;
  for (const auto& [node, child] : children_) {
    if (!child.process || !node.is_host()) continue;
    const NodeStats& slot = tables_->stats(child.slot);
    if (slot.members_known > 0) unapplied = std::max<int>(unapplied, slot.hosts_unapplied);
  }
  const int members = std::max(hosts - unapplied, 1);
  std::vector<NodeId> waiting;
  for (const auto& [node, child] : children_) {
    if (!child.process || node.is_controller()) continue;
    const NodeStats& slot = tables_->stats(child.slot);
    if (node.is_host() && slot.members_known == 0 && unapplied-- > 0) continue;
    if (slot.members_known < members || slot.links_failed > 0) waiting.push_back(node);
  }
  return waiting;
}

std::vector<NodeId> Launcher::judging_disks() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, child] : children_) {
    if (!child.process || !(node.is_host() || node.is_controller())) continue;
    if (!tables_->stats(child.slot).has_judged_disk) nodes.push_back(node);
  }
  return nodes;
}

bool Launcher::is_up(int hosts) const {
  return not_up(hosts).empty();
}

Status Launcher::wait_until_up(int hosts, Duration patience) {
  const Instant deadline = clock_now() + patience;
  while (true) {
    if (const auto dead = take_crashes(); !dead.empty()) return dead.front().error;
    const std::vector<NodeId> waiting = not_up(hosts);
    if (waiting.empty()) return {};
    if (clock_now() > deadline) {
      return Error{ErrorCode::kTimedOut,
                   fmt::format("{} and {} more did not come up within {:.0f} s; see {}",
                               waiting.front().name(), waiting.size() - 1, to_seconds(patience),
                               cluster_.log_file(waiting.front()).string())};
    }
    sleep_until(clock_now() + 10ms);
  }
}

void Launcher::kill(NodeId node) {
  if (is_running(node)) reap(children_.at(node));
}

void Launcher::pause(NodeId node) {
  if (!is_running(node)) return;
  children_.at(node).process->signal(SIGSTOP);
  children_.at(node).paused = true;
}

void Launcher::resume(NodeId node) {
  if (!is_running(node)) return;
  children_.at(node).process->signal(SIGCONT);
  children_.at(node).paused = false;
}

void Launcher::reap(Child& child) {
  child.process->kill();
  const Usage usage = child.process->usage();
  settled_.cpu_seconds += usage.cpu_seconds;
  child.peak_rss_bytes = std::max(child.peak_rss_bytes, usage.peak_rss_bytes);
  child.process.reset();
  child.paused = false;

  NodeStats& slot = tables_->stats(child.slot);
  add(settled_, slot.measured, cluster_);
  slot.measured = {};
  slot.members_known = 0;
  slot.has_judged_disk = false;
  slot.links_failed = 0;
}

Status Launcher::keep_disk(NodeId node) {
  const fs::path old = cluster_.node_directory(node) / "old-state";
  std::error_code error;
  fs::remove_all(old, error);
  fs::create_directories(cluster_.state_directory(node), error);
  copy_what_stays(cluster_.state_directory(node), old, error);
  if (error) return disk_error(old, error);
  return {};
}

Status Launcher::change_disk(NodeId node, DiskFate fate) {
  if (fate == DiskFate::kKept) return {};
  const fs::path state = cluster_.state_directory(node);
  std::error_code error;
  // In one step. Deleting in place stops halfway if a consumer removes a file meanwhile, which
  // leaves the records of deliveries without their files.
  const fs::path lost = state.string() + ".lost";
  std::error_code ignored;
  fs::remove_all(lost, ignored);
  if (fs::exists(state, error)) {
    fs::rename(state, lost, error);
  }
  fs::remove_all(lost, ignored);
  if (!error && fate == DiskFate::kOld) {
    fs::copy(cluster_.node_directory(node) / "old-state", state, fs::copy_options::recursive,
             error);
  }
  if (error) return disk_error(state, error);
  return {};
}

void Launcher::inject(int id, const Fault& fault, Instant origin) {
  WEFT_CHECK(id >= 0 && id < kMostFaults);
  FaultTable& table = tables_->fault_table();
  amend(table, [&] {
    table.faults[id] = FaultEntry::of(fault, origin);
    table.faults_used = std::max(table.faults_used, id + 1);
  });
  if (kernel_faults_) kernel_faults_->set(InjectedFault::of(id, fault, origin));
  notify_nodes();
}

void Launcher::heal(int id) {
  WEFT_CHECK(id >= 0 && id < kMostFaults);
  Duration& until = tables_->fault_table().faults[id].until;
  amend(tables_->fault_table(), [&] { until = std::min(until, clock_now().time_since_epoch()); });
  if (kernel_faults_) kernel_faults_->heal(id);
  notify_nodes();
}

Status Launcher::apply_kernel_faults() {
  return kernel_faults_ ? kernel_faults_->apply(clock_now()) : Status();
}

void Launcher::notify_nodes() {
  // A node that is busy sees the new version sooner, when it next wakes.
  for (const auto& [node, child] : children_) {
    if (child.process && !node.is_controller()) child.process->signal(kFaultTableSignal);
  }
}

void Launcher::await_answers() {
  const Instant deadline = clock_now() + kPatienceForAnswers;
  for (auto& [node, child] : children_) {
    if (!child.process || child.paused || node.is_controller()) continue;
    while (tables_->stats(child.slot).version_applied != tables_->fault_table().version &&
           !child.process->poll() && clock_now() < deadline) {
      sleep_until(clock_now() + 200us);
    }
  }
}

void Launcher::take_verdicts(Child& child) {
  const NodeStats& slot = tables_->stats(child.slot);
  const uint64_t count = slot.verdict_count;
  if (count - child.verdicts_taken > slot.verdicts.size()) {
    child.verdicts_taken = count - slot.verdicts.size();
  }
  while (child.verdicts_taken < count) {
    settled_.verdicts.push_back(slot.verdicts[child.verdicts_taken++ % slot.verdicts.size()]);
  }
}

std::vector<NodeCrash> Launcher::take_crashes() {
  std::vector<NodeCrash> crashes;
  for (auto& [node, child] : children_) {
    const std::optional<int> status = child.process ? child.process->poll() : std::nullopt;
    if (!status) continue;
    reap(child);
    const fs::path log = cluster_.log_file(node);
    crashes.push_back({node,
                       {ErrorCode::kUnavailable,
                        fmt::format("{} ended with status {}. The last line of {} is: {}",
                                    node.name(), *status, log.string(), last_line_of(log))}});
  }
  return crashes;
}

Readings Launcher::read() {
  amend(tables_->fault_table(), [] {});
  notify_nodes();
  await_answers();
  for (auto& [node, child] : children_) take_verdicts(child);

  Readings readings = settled_;
  readings.cpu_seconds -= cpu_seconds_at_reset_;
  if (kernel_faults_) kernel_faults_->add_hits(readings.faults);
  for (const auto& [node, child] : children_) {
    const Usage usage = child.process ? child.process->usage() : Usage{};
    add(readings, tables_->stats(child.slot).measured, cluster_);
    readings.cpu_seconds += usage.cpu_seconds;
    readings.peak_rss_bytes += std::max(child.peak_rss_bytes, usage.peak_rss_bytes);
    if (!node.is_host()) continue;
    readings.largest_daemon_bytes = std::max(readings.largest_daemon_bytes, usage.unshared_bytes);
  }
  return readings;
}

std::vector<LoadSpan> Launcher::load_of(Link link) {
  const auto child = children_.find(link.from);
  if (child == children_.end()) return {};
  const auto& histories = tables_->stats(child->second.slot).histories;
  const Port port = cluster_.settings().shape.port_towards(link.from, link.to);
  return port < std::ssize(histories) ? histories[port].spans(Instant{}) : std::vector<LoadSpan>();
}

std::vector<AccountLog::Entry> Launcher::accounts() {
  std::vector<AccountLog::Entry> all;
  for (const auto& [node, child] : children_) {
    if (!node.is_host()) continue;
    std::ranges::move(tables_->stats(child.slot).accounts.read(), std::back_inserter(all));
  }
  return all;
}

void Launcher::reset() {
  constexpr size_t kRoomForAccounts = 32 << 20;  // They travel in one message.
  for (const auto& [node, child] : children_) {
    if (node.is_host()) {
      tables_->stats(child.slot).accounts.start_again(kRoomForAccounts / children_.size());
    }
  }
  FaultTable& table = tables_->fault_table();
  amend(table, [&] {
    ++table.run;
    table.faults_used = 0;
    table.faults.fill({});
  });
  if (kernel_faults_) kernel_faults_->reset();
  const double cpu_seconds = read().cpu_seconds;
  cpu_seconds_at_reset_ += cpu_seconds;
  const double of_the_dead = settled_.cpu_seconds;
  settled_ = {};
  settled_.cpu_seconds = of_the_dead;
}

}  // namespace weft
