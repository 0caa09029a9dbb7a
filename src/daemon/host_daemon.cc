#include "daemon/host_daemon.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "core/topology/planner.h"
#include "daemon/sharing.h"
#include "io/record_file.h"

namespace weft {
namespace {

// An operation that lasts longer gains little from being spared its wake-ups.
constexpr Duration kLongestSmallOperation = 1ms;

void log_if_refused(const Host& host) {
  if (host.admissibility()) return;
  spdlog::error("event=refused error=\"{}\"", host.admissibility().error().message);
}

// A scheduler likes to run a thread on the core of the one that woke it, and lanes keep waking each
// other, so it would stack them on a few cores while the rest are idle (journal/lanes.md). Each
// lane of each host on a machine therefore has cores that no other lane uses.
CoreShare cores_of_lane(const ClusterPlan& plan, NodeId self, int lane) {
  const int lanes = plan.settings.lanes;
  for (const Machine& machine : plan.machines) {
    const auto own = std::ranges::find(machine.nodes, self);
    if (own == machine.nodes.end()) continue;
    const auto before = std::ranges::count_if(machine.nodes.begin(), own, &NodeId::is_host);
    const auto hosts = std::ranges::count_if(machine.nodes, &NodeId::is_host);
    return {static_cast<int>(before) * lanes + lane, static_cast<int>(hosts) * lanes};
  }
  return {lane, lanes};
}

}  // namespace

Result<std::unique_ptr<HostDaemon>> HostDaemon::start(EventLoop& loop, const Cluster& cluster,
                                                      HostId self, Devices devices) {
  std::unique_ptr<HostDaemon> daemon(
      new HostDaemon(loop, cluster.settings(), self, std::move(devices)));
  Host& host = daemon->host_;
  const Result<KeyWatch> keys = KeyWatch::start(cluster);
  if (!keys) return keys.error();
  daemon->keys_ = *keys;
  host.set_key_fingerprint(keys->keys().fingerprint());
  host.set_discard_counter([made = daemon.get()] { return made->count_discards(); });
  const Shape& shape = cluster.settings().shape;
  host.expect_plan(write_plan(make_plan(cluster.topology(), shape), shape));
  log_if_refused(host);  // Its saved path set may have shown that.

  daemon->records_ =
      open_record_file(cluster.node_directory(NodeId::host(self)) / "memberships", self);
  host.keep_successes_in(daemon->records_);
  host.keep_dates_in(daemon->records_);
  host.keep_dead_links_in(daemon->records_, daemon->loop_.now());

  std::optional<FabricKey> salt;
  if (cluster.plan().is_shared) {
    const Result<FabricKey> secret = cluster.read_salt();
    if (!secret) return secret.error();
    if (Status opened = open_to_tenants(cluster, NodeId::host(self)); !opened) {
      return opened.error();
    }
    salt = *secret;
  }
  auto server = clients::ClientServer::start(
      loop, {host, cluster.settings(), self, daemon->devices_.nics.front()->device()},
      daemon->records_, cluster.client_socket(self), salt);
  if (!server) return server.error();
  daemon->clients_ = std::move(*server);
  host.set_rank_directory(&daemon->clients_->groups());

  const Nic::LaneOpener open_nics = daemon->devices_.nics.front()->lane_opener(cluster);
  for (int lane = 1; open_nics && lane < cluster.settings().lanes; ++lane) {
    auto thread = LaneThread::start(
        loop, host, lane, cores_of_lane(cluster.plan(), NodeId::host(self), lane), open_nics);
    if (!thread) return thread.error();
    daemon->lanes_.push_back(std::move(*thread));
  }
  if (!daemon->lanes_.empty()) confine_thread(cores_of_lane(cluster.plan(), NodeId::host(self), 0));
  return daemon;
}

HostDaemon::HostDaemon(EventLoop& loop, const Settings& settings, HostId self, Devices devices)
    : loop_(loop),
      devices_(std::move(devices)),
      host_(settings, self, fresh_seed(), devices_.observer, devices_.disk, loop.refresh_now(),
            read_calendar()),
      link_(loop, devices_.nics, host_) {}

Instant HostDaemon::poll() {
  link_.poll(clients_->last_served());
  for (Port port = 0; port < std::ssize(devices_.nics); ++port) {
    if (devices_.nics[port]->is_backed_up()) host_.note_link_backed_up(port, loop_.now());
    if (devices_.nics[port]->is_dark()) host_.note_darkness(port, loop_.now());
  }
  if (devices_.joining != nullptr && devices_.joining->advance(host_, loop_.now())) {
    devices_.joining = nullptr;
  }
  clients_->deliver_completions(loop_.now());
  while (const auto message = host_.take_control()) devices_.send_control(*message);
  loop_.expect_events_until(clients_->last_asked() + kLongestSmallOperation);
  return link_.deadline();
}

// The first turn hears of the failed sends that applications have just seen, and of the clients
// that have just gone. Unless that is stored, the next daemon shows those again, and fails their
// sends.
void HostDaemon::prepare_to_end() {
  constexpr Duration kLongestWait = 3s;
  const Instant deadline = loop_.refresh_now() + kLongestWait;
  loop_.run_once(loop_.now());
  for (Instant next = poll(); host_.files().is_storing() && loop_.now() < deadline; next = poll()) {
    loop_.run_once(std::min(next, deadline));
  }
}

Discards HostDaemon::count_discards() {
  Discards discards = discards_of(devices_.nics);
  for (const auto& lane : lanes_) discards += lane->discards();
  return discards;
}

void HostDaemon::receive_control(const ControlMessage& message) {
  if (message.from == check::kChecker && devices_.responder != nullptr) {
    return devices_.send_control(devices_.responder->answer(message));
  }
  if (keys_.refresh()) host_.set_key_fingerprint(keys_.keys().fingerprint());
  const bool was_admissible = host_.admissibility().ok();
  host_.receive_control(message, loop_.now());
  if (was_admissible) log_if_refused(host_);
}

}  // namespace weft
