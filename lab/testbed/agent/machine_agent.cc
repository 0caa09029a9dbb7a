#include "lab/testbed/agent/machine_agent.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "lab/scenario/link_load.h"
#include "lab/testbed/nodes/planning.h"

namespace weft::testbed {
namespace {

constexpr size_t kMostConnections = 64;
constexpr int kUnauthenticatedTimeoutSeconds = 5;
constexpr int kIdleTimeoutSeconds = 60;

Result<AgentReply> done(const Status& status) {
  if (!status) return status.error();
  AgentReply reply;
  reply.mutable_done();
  return reply;
}

// As a command that has just loaded the plan sees it, where a switch that has left goes by number.
void use_only_names(Labels labels, const Shape& shape) {
  use_names(labels);
  for (const NodeId node : shape.nodes()) {
    if (node.is_switch() && given_name(node) != nullptr && !node_given_name(node.numbered_name())) {
      if (labels.find(node) == labels.end()) labels[node] = {node.numbered_name()};
    }
  }
  use_names(labels);
}

// The cabling may have changed since the nodes here were started, and a number be another's now.
Result<Fault> parse_fault_by_present_names(const std::string& text, const Cluster& cluster) {
  const Result<Cabling> present = cluster.read_cabling();
  if (!present) return present.error();
  use_only_names(present->topology.labels(), cluster.settings().shape);
  Result<Fault> fault = parse_fault(text, cluster.settings().shape);
  if (!fault || !present->is_planned()) return fault;
  std::vector<NodeId> nodes = {fault->node};
  for (const Link link : fault->links) nodes.insert(nodes.end(), {link.from, link.to});
  std::ranges::copy(fault->starved_nodes(), std::back_inserter(nodes));
  for (const NodeId node : nodes) {
    if (node.is_host() && cluster.topology().contains(node) && present->topology.contains(node) &&
        !present->topology.has_same_node(cluster.topology(), node)) {
      return Error{ErrorCode::kInvalid,
                   fmt::format("{} has the number that {} had when the testbed was started; start "
                               "the testbed again",
                               node.name(), cluster.topology().label_of(node).name)};
    }
  }
  return fault;
}

}  // namespace

Result<FabricKey> read_channel_key(const Cluster& cluster) {
  const Result<std::string> token = cluster.read_token();
  if (!token) return token.error();
  return *FabricKey::parse(*token);
}

Attachment agent_server(const Cluster& cluster, int machine) {
  return [&cluster, machine](EventLoop& loop, Launcher& launcher) -> Result<std::shared_ptr<void>> {
    const Result<FabricKey> token = read_channel_key(cluster);
    if (!token) return token.error();
    const auto agent = std::make_shared<MachineAgent>(loop, cluster, machine, launcher, *token);
    if (Status listening = agent->listen(); !listening) return listening.error();
    return std::shared_ptr<void>(agent);
  };
}

MachineAgent::MachineAgent(EventLoop& loop, const Cluster& cluster, int machine, Launcher& launcher,
                           const FabricKey& token)
    : loop_(loop),
      cluster_(cluster),
      machine_(machine),
      launcher_(launcher),
      token_(token),
      faults_(loop, cluster, launcher,
              {[this](const Fault& fault) {
                 if (!run_) return;
                 for (const auto& ranks : run_->jobs) ranks->host_killed(fault);
               },
               [this](const Error& error) { fail_run(error); }}),
      idle_timer_(loop, [this] { drop_idle_connections(); }) {}

Status MachineAgent::listen() {
  const Address address = cluster_.launcher_address(machine_);
  listener_ = Descriptor(socket(address.family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int on = 1;
  setsockopt(listener_.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof(on));
  if (bind(listener_.get(), address.raw(), address.size()) != 0 ||
      ::listen(listener_.get(), kMostConnections) != 0) {
    return system_error(fmt::format(
        "cannot listen on {}; stop what uses that port, or give this machine another in "
        "cluster.toml",
        address.text()));
  }
  ports_.emplace(loop_, cluster_, std::span(&machine_, 1));
  listening_.emplace(loop_, listener_.get(), [this](uint32_t) { accept(); });
  return {};
}

void MachineAgent::accept() {
  Descriptor socket(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
  if (!socket.is_open()) return;
  if (connections_.size() == kMostConnections) {
    // Drop the oldest unauthenticated one, so that idle connections cannot lock an operator out.
    const auto unauthenticated = std::ranges::find_if(
        connections_,
        [](const Connection& connection) { return !connection.channel->is_trusted(); });
    if (unauthenticated == connections_.end()) return;
    drop(*unauthenticated);
  }
  serve(std::move(socket));
}

void MachineAgent::serve(Descriptor socket) {
  if (connections_.empty()) idle_timer_.set(clock_now() + 1s);
  Connection& connection = connections_.emplace_back();
  connection.channel = std::make_unique<Channel>(
      loop_, std::move(socket), std::make_unique<TlsSession>(TlsSession::Side::kServer, token_),
      Channel::Handlers{parsing<AgentRequest>(
                            [this, &connection](auto& request) { handle(connection, request); }),
                        [this, &connection](const std::string&) { drop(connection); }});
}

void MachineAgent::drop(Connection& connection) {
  if (run_ && run_->connection == &connection) end_run();
  connections_.remove_if([&](const Connection& other) { return &other == &connection; });
}

void MachineAgent::drop_idle_connections() {
  for (auto next = connections_.begin(); next != connections_.end();) {
    Connection& connection = *next++;
    const bool is_trusted = connection.channel->is_trusted();
    if (++connection.silent_seconds >
        (is_trusted ? kIdleTimeoutSeconds : kUnauthenticatedTimeoutSeconds)) {
      drop(connection);
    }
  }
  if (!connections_.empty()) idle_timer_.set(clock_now() + 1s);
}

void MachineAgent::fail_run(const Error& error) {
  if (run_) return run_->connection->channel->send(reply_of(error));
  spdlog::error("{}", error.message);
}

void MachineAgent::handle(Connection& connection, const AgentRequest& request) {
  connection.silent_seconds = 0;
  const Result<AgentReply> reply = answer(connection, request);
  if (!reply) return connection.channel->send(reply_of(reply.error()));
  if (reply->kind_case() != AgentReply::KIND_NOT_SET) connection.channel->send(*reply);
}

Result<AgentReply> MachineAgent::answer(Connection& connection, const AgentRequest& request) {
  AgentReply reply;
  switch (request.kind_case()) {
    case AgentRequest::kHeartbeat:
      reply.mutable_heartbeat();
      return reply;
    case AgentRequest::kGetTime:
      reply.set_time(ticks_of(clock_now()));
      return reply;
    case AgentRequest::kInject: {
      const Result<int> id = inject(request.inject());
      if (!id) return done(id.error());
      reply.set_injected(*id);
      return reply;
    }
    case AgentRequest::kHeal:
      faults_.heal(request.heal());
      return done({});
    case AgentRequest::kListFaults:
      *reply.mutable_faults() = list_faults();
      return reply;
    case AgentRequest::kBegin:
      return done(begin(connection, request.begin()));
    default:
      if (run_ && run_->connection == &connection) return answer_in_run(request);
      return Error{ErrorCode::kInvalid, "no run has begun; use the same weft on every machine"};
  }
}

Result<AgentReply> MachineAgent::answer_in_run(const AgentRequest& request) {
  AgentReply reply;
  RankRequest forwarded;
  Status status;
  switch (request.kind_case()) {
    case AgentRequest::kGetPendingNodes:
      *reply.mutable_pending_nodes() = pending_nodes();
      break;
    case AgentRequest::kStartRanks:
      return done(start_ranks());
    case AgentRequest::kClock:
      set_clock(request.clock());
      break;
    case AgentRequest::kPrepare:
      *forwarded.mutable_prepare() = request.prepare();
      status = forward_to_ranks(request.prepare().job(), request.prepare().step(), forwarded);
      break;
    case AgentRequest::kRelease:
      *forwarded.mutable_release() = request.release();
      status = forward_to_ranks(request.release().job(), request.release().step(), forwarded);
      break;
    case AgentRequest::kFinish:
      *reply.mutable_measurements() = measurements();
      break;
    default:
      return Error{ErrorCode::kInvalid,
                   "received an unknown request; use the same weft on every machine"};
  }
  if (!status) return status.error();
  return reply;
}

Status MachineAgent::begin(Connection& connection, const Begin& parameters) {
  if (run_) {
    return Error{ErrorCode::kUnavailable, "another run is using this fabric; wait until it ends"};
  }
  Result<Scenario> scenario = parse_scenario(parameters.scenario(), "the scenario");
  if (!scenario) return scenario.error();
  const Shape& asked = scenario->settings.shape;
  const Shape& shape = cluster_.settings().shape;
  if ((shape.is_hashed() ? asked.hosts() != shape.hosts() : asked != shape) ||
      parameters.group_ids_size() != std::ssize(scenario->jobs) ||
      scenario->faults.size() > Launcher::kMostFaults) {
    return Error{ErrorCode::kInvalid,
                 "the scenario does not fit the fabric here; give every machine the same "
                 "cluster.toml"};
  }
  scenario->seed = parameters.seed();
  faults_.heal_all();
  launcher_.reset();
  hits_before_.clear();
  run_.emplace(Run{&connection, parameters, std::move(*scenario)});
  for (int id = 0; id < std::ssize(run_->scenario.faults); ++id) {
    const Fault& fault = run_->scenario.faults[id];
    faults_.set(id, fault, fault.kind == FaultKind::kAbsent ? clock_now() : kNever, kNever);
    if (!fault.application) continue;
    if (Status prepared = faults_.prepare(fault); !prepared) return prepared;
  }
  return {};
}

PendingNodes MachineAgent::pending_nodes() const {
  PendingNodes pending_nodes;
  for (NodeId node : launcher_.not_up(run_->scenario.settings.shape.hosts() -
                                      static_cast<int>(run_->scenario.absent_hosts().size()))) {
    pending_nodes.add_nodes(node.bits());
  }
  return pending_nodes;
}

Status MachineAgent::start_ranks() {
  if (!run_->jobs.empty()) return {};
  for (const Fault& fault : run_->scenario.faults) {
    if (Status prepared = faults_.prepare(fault); !prepared) return prepared;
  }
  for (int job = 0; job < std::ssize(run_->scenario.jobs); ++job) {
    run_->jobs.push_back(std::make_unique<LocalRanks>(
        loop_, cluster_, run_->parameters, job,
        [this](const AgentReply& reply) { run_->connection->channel->send(reply); }));
    if (Status started = run_->jobs.back()->start(run_->scenario, machine_); !started) {
      return started;
    }
  }
  return {};
}

// Faults are timed on the scenario's clock, which stops between steps. While it is stopped, every
// start or end of a fault that is still ahead is suspended. Each gets a new real time on resuming.
void MachineAgent::set_clock(const Clock& clock) {
  const bool is_first = !run_->origin;
  if (clock.has_runs_from()) run_->origin = instant_of(clock.runs_from());
  if (clock.has_stops_at()) run_->reading = Duration(clock.stops_at());
  const auto place = [&](Duration time, Instant present_place) {
    if (time <= run_->reading && !is_first) return present_place;
    return clock.has_stops_at() || time == kForever ? kNever : *run_->origin + time;
  };
  for (int id = 0; id < std::ssize(run_->scenario.faults); ++id) {
    const auto found = faults_.entries().find(id);
    if (found == faults_.entries().end() || !run_->origin) continue;
    const FaultScheduler::Entry entry = found->second;
    const Instant at = entry.at <= clock_now() ? entry.at : place(entry.fault.at, entry.at);
    faults_.set(id, entry.fault, at, place(entry.fault.until, entry.until));
  }
}

Status MachineAgent::forward_to_ranks(int job, int step, const RankRequest& request) {
  if (job < 0 || job >= std::ssize(run_->jobs) || step < 0 ||
      step > run_->scenario.jobs[job].steps) {
    return Error{ErrorCode::kInvalid, "there is no such step; use the same weft on every machine"};
  }
  run_->jobs[job]->send_all(request);
  return {};
}

void MachineAgent::add_link_loads(Measurements& measurements) const {
  const std::vector<Link> links = pictured_links(run_->scenario);
  for (int link = 0; link < std::ssize(links); ++link) {
    for (const LoadSpan& span : launcher_.load_of(links[link])) {
      Measurements::Load& load = *measurements.add_loads();
      load.set_link(link);
      load.set_start(span.start.count());
      load.set_length((span.end - span.start).count());
      load.set_bytes(span.bytes);
    }
  }
}

Measurements MachineAgent::measurements() const {
  const Readings readings = launcher_.read();
  Measurements measurements;
  for (const auto& [id, record] : readings.faults) {
    Measurements::Fault& fault = (*measurements.mutable_faults())[id];
    fault.set_packets_hit(record.packets_hit);
    fault.set_data_packets_hit(record.data_packets_hit);
    if (record.last_packet) fault.set_last_packet(record.last_packet->count());
  }
  for (const auto& [state, time] : readings.verdicts) {
    Measurements::Verdict& verdict = *measurements.add_verdicts();
    verdict.set_from(state.link.from.bits());
    verdict.set_to(state.link.to.bits());
    verdict.set_version(state.version);
    verdict.set_condition(static_cast<uint32_t>(state.condition));
    verdict.set_prober(state.prober.bits());
    verdict.set_time(time.count());
  }
  if (readings.overload_ms) measurements.set_overload_ms(*readings.overload_ms);
  if (readings.peak_load_2ms) measurements.set_peak_load_2ms(*readings.peak_load_2ms);
  measurements.set_data_packets(readings.transport.data_packets);
  measurements.set_retransmitted_packets(readings.transport.retransmitted_packets);
  measurements.set_dropped_packets(readings.transport.dropped_packets);
  measurements.set_resent_acked_bytes(readings.resent_acked_bytes);
  measurements.set_socket_overflows(readings.socket_overflows);
  measurements.set_node_cpu_seconds(readings.cpu_seconds);
  measurements.set_peak_rss_bytes(readings.peak_rss_bytes);
  measurements.set_largest_daemon_bytes(readings.largest_daemon_bytes);
  measurements.set_stolen_cpu_seconds(read_machine_times().stolen_seconds - run_->stolen_before);
  measurements.set_cores(usable_cores());
  add_link_loads(measurements);
  for (auto& [ended, encoded] : launcher_.accounts()) {
    Measurements::Account& account = *measurements.add_accounts();
    account.set_ended(ticks_of(ended));
    account.set_encoded(std::move(encoded));
  }
  for (const auto& ranks : run_->jobs) {
    const Usage usage = ranks->usage();
    measurements.set_rank_cpu_seconds(measurements.rank_cpu_seconds() + usage.cpu_seconds);
    measurements.set_peak_rss_bytes(measurements.peak_rss_bytes() + usage.peak_rss_bytes);
  }
  return measurements;
}

void MachineAgent::end_run() {
  run_.reset();
  faults_.heal_all();
}

int MachineAgent::first_free_fault_id() const {
  return run_ ? static_cast<int>(run_->scenario.faults.size()) : 0;
}

Result<int> MachineAgent::inject(const Inject& request) {
  const Result<Fault> fault = parse_fault_by_present_names(request.fault(), cluster_);
  if (!fault) return fault.error();
  const ClusterPlan& plan = cluster_.plan();
  if (Status suits = check_fault_suits(*fault, plan.switches, plan.network.shaped); !suits) {
    return suits.error();
  }
  int id = request.id();
  while (request.or_next_free() && faults_.entries().contains(id)) ++id;
  if (id < first_free_fault_id() || id >= Launcher::kMostFaults || faults_.entries().contains(id)) {
    return Error{ErrorCode::kUnavailable,
                 fmt::format("there is no room for fault {}; heal some, or try again", id)};
  }
  if (Status prepared = faults_.prepare(*fault); !prepared) return prepared.error();
  hits_before_[id] = launcher_.read().faults[id].packets_hit;
  const Instant now = clock_now();
  faults_.set(id, *fault, now + fault->at, fault->until == kForever ? kNever : now + fault->until);
  return id;
}

FaultList MachineAgent::list_faults() {
  Readings readings = launcher_.read();
  FaultList list;
  for (const auto& [id, entry] : faults_.entries()) {
    FaultList::Entry& listed = *list.add_entries();
    listed.set_id(id);
    listed.set_kind(std::string(name_of(entry.fault.kind)));
    listed.set_where(entry.fault.where());
    listed.set_has_begun(entry.at <= clock_now());
    listed.set_packets_hit(readings.faults[id].packets_hit - hits_before_[id]);
  }
  list.set_first_free_id(first_free_fault_id());
  return list;
}

}  // namespace weft::testbed
