#include "check/daemon_network.h"

#include <fmt/core.h>

#include <algorithm>

#include "check/protocol.h"

namespace weft::check {
namespace {

constexpr Duration kRetry = 100ms;
constexpr Duration kPatience = 3s;
constexpr Duration kReportPeriod = 20ms;

// After the last has left. A switch may first have to find a host's Ethernet address.
constexpr Duration kLongestFlight = 500ms;

// How many probes from the start can go in one round.
size_t round_size(std::span<const Probe> probes) {
  std::map<NodeId, int> sent;
  std::map<NodeId, int> received;
  return std::ranges::find_if(probes,
                              [&](const Probe& probe) {
                                return ++sent[probe.route.front()] > kMostProbes ||
                                       ++received[probe.route.back()] > kMostProbes;
                              }) -
         probes.begin();
}

void write_probe(const Probe& probe, size_t id, pb::Probe& out) {
  out.set_id(static_cast<uint32_t>(id));
  for (const NodeId node : std::span(probe.route).subspan(1)) out.add_segments(node.bits());
  out.set_is_full_size(probe.is_full_size);
  out.set_lane(probe.lane);
  out.set_ip_bytes(probe.ip_bytes);
  out.set_packets(probe.packets);
  out.set_priority_period(probe.priority_period);
}

}  // namespace

Result<std::unique_ptr<DaemonNetwork>> DaemonNetwork::open(const Cluster& cluster) {
  std::unique_ptr<DaemonNetwork> network(new DaemonNetwork(cluster.settings()));
  DaemonNetwork& made = *network;
  auto socket =
      ManagementSocket::open(made.loop_, cluster, kChecker, [&made](const ControlMessage& message) {
        pb::Reply reply;
        if (unwrap(message, reply) && reply.serial() == made.serial_) {
          made.replies_[message.from] = std::move(reply);
        }
      });
  if (!socket) return socket.error();
  made.socket_ = std::move(*socket);
  return network;
}

std::set<NodeId> DaemonNetwork::ask(Requests requests, const Test& is_done) {
  ++serial_;
  const Instant limit = clock_now() + kPatience + 2 * settings_.stall_allowance;
  while (!requests.empty() && clock_now() < limit) {
    for (auto& [host, request] : requests) {
      request.set_serial(serial_);
      request.set_ticket(replies_[host].ticket());
      socket_->send(wrap(request, kChecker, host));
    }
    const Instant retry_at = clock_now() + kRetry;
    while (!requests.empty() && clock_now() < retry_at) {
      loop_.run_once(retry_at);
      std::erase_if(requests, [&](const auto& entry) {
        const pb::Reply& reply = replies_[entry.first];
        return reply.serial() == serial_ && is_done(reply);
      });
    }
  }
  std::set<NodeId> silent;
  for (const auto& [host, request] : requests) silent.insert(host);
  return silent;
}

Status DaemonNetwork::ask_all(const Requests& requests, const Test& is_done) {
  const std::set<NodeId> silent = ask(requests, is_done);
  if (silent.empty()) return {};
  return Error{
      ErrorCode::kUnavailable,
      fmt::format("{} stopped taking part. Its daemon has stopped or restarted, or another "
                  "`weft check` is running; try again",
                  silent.begin()->name())};
}

std::set<NodeId> DaemonNetwork::hosts_that_answer(const std::vector<NodeId>& hosts) {
  Requests requests;
  for (const NodeId host : hosts) requests[host];
  std::set<NodeId> answering(hosts.begin(), hosts.end());
  for (const NodeId host : ask(requests, [](const pb::Reply&) { return true; })) {
    answering.erase(host);
  }
  return answering;
}

Result<std::vector<Fate>> DaemonNetwork::send(const std::vector<Probe>& probes,
                                              double share_of_link) {
  std::vector<Fate> fates(probes.size());
  for (size_t first = 0, count = 0; first < probes.size(); first += count) {
    count = round_size(std::span(probes).subspan(first));
    const Status status = run_round(std::span(probes).subspan(first, count), share_of_link,
                                    std::span(fates).subspan(first, count));
    if (!status) return status.error();
  }
  return fates;
}

Status DaemonNetwork::run_round(std::span<const Probe> probes, double share_of_link,
                                std::span<Fate> fates) {
  const uint64_t round = fresh_seed();
  const auto requests_to_all = [&](pb::Request::Step step) {
    pb::Request request;
    request.set_step(step);
    request.set_round(round);
    request.set_share_of_link(share_of_link);
    Requests requests;
    for (const Probe& probe : probes) {
      requests[probe.route.front()] = requests[probe.route.back()] = request;
    }
    return requests;
  };
  Requests orders = requests_to_all(pb::Request::SEND);
  for (size_t id = 0; id < probes.size(); ++id) {
    write_probe(probes[id], id, *orders[probes[id].route.front()].add_probes());
  }
  Status status = ask_all(requests_to_all(pb::Request::LISTEN),
                          [&](const pb::Reply& reply) { return reply.round() == round; });
  if (!status) return status;
  status = ask_all(
      orders, [&](const pb::Reply& reply) { return reply.round() == round && reply.has_order(); });
  return status ? collect(requests_to_all(pb::Request::REPORT), probes, fates) : status;
}

Status DaemonNetwork::collect(const Requests& requests, std::span<const Probe> probes,
                              std::span<Fate> fates) {
  const uint64_t round = requests.begin()->second.round();
  for (Instant limit = kNever;; sleep_until(clock_now() + kReportPeriod)) {
    const bool is_last = clock_now() >= limit;
    const Status status =
        ask_all(requests, [&](const pb::Reply& reply) { return reply.round() == round; });
    if (!status) return status;
    bool has_all_left = true;
    for (const auto& [host, request] : requests) {
      has_all_left &= replies_[host].has_sent_all();
      for (const pb::Arrival& arrival : replies_[host].arrivals()) {
        if (arrival.id() >= probes.size() || probes[arrival.id()].route.back() != host) continue;
        fates[arrival.id()] = {static_cast<int>(arrival.packets()),
                               static_cast<int>(arrival.priority_packets()),
                               from_seconds(std::min(arrival.data_queueing_seconds(), 60.0)),
                               from_seconds(std::min(arrival.priority_queueing_seconds(), 60.0))};
      }
    }
    if (is_last ||
        std::ranges::equal(fates, probes, std::greater_equal(), &Fate::packets, &Probe::packets)) {
      return {};
    }
    if (has_all_left) {
      limit = std::min(limit, clock_now() + kLongestFlight + settings_.stall_allowance);
    }
  }
}

}  // namespace weft::check
