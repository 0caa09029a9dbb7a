#include "core/transport/request.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace weft {

Error rejoined_with_old_id(HostId host) {
  return {ErrorCode::kPeerLost,
          fmt::format("a rank on {} was lost, and another has joined in its place with the same "
                      "group id: draw a new id, and form a new group",
                      host_name(host)),
          host};
}

std::string keeps_restarting(HostId host) {
  return fmt::format("the daemon of {} keeps restarting; see its log", host_name(host));
}

std::string describe(const Suspect& suspect) {
  constexpr std::array kSymptoms = {
      "has not started it, but is in other calls; check that its ranks make this one",
      "has not started it; check that its ranks are alive and make this call",
      "calls something else; make every rank call the same operations in order",
      "has restarted and its ranks' memory is lost; form the group again",
      "does not answer; check that its daemon runs and its link is up",
      "is cut off; see weft status",
      "has a cable that drops data, but not small packets; check its MTU",
      "hears neither its peers nor its own echo; check its link",
      "was out of touch with the fabric; check that the controller runs, and its link",
      "was itself stopped; check what pauses or starves its daemon",
      "has had no time to reach its peers",
      "gets no data through, not even to itself by way of its group's racks; check that its "
      "firewall and its links pass the data class and every lane's port",
      "answers, but gets no data; check that its firewall and its links pass the data class and "
      "every lane's port"};
  static_assert(kSymptoms.size() == static_cast<size_t>(kLastSymptom) + 1);
  return fmt::format("{} {}", host_name(suspect.host),
                     kSymptoms.at(static_cast<size_t>(suspect.symptom)));
}

Error planned_differently(HostId peer, HostId self, const Request& request) {
  if (request.schedule.has_pair_counts) {
    return {ErrorCode::kMismatch,
            fmt::format("ranks on {} and {} disagree about the counts of \"{}\", or the hosts' "
                        "cluster files differ; make each rank expect what the other sends",
                        host_name(peer), host_name(self), request.description),
            peer};
  }
  return {ErrorCode::kMismatch,
          fmt::format("{} and {} plan \"{}\" differently; run one build of Weft, with one cluster "
                      "file and so one number of lanes, on every host",
                      host_name(peer), host_name(self), request.description),
          peer};
}

Error finished_without(HostId peer, HostId self, const Request& request) {
  return {
      ErrorCode::kMismatch,
      fmt::format("{} has already finished its part without {}, which calls \"{}\": "
                  "either their ranks disagree, or a rank has joined again with an old group id",
                  host_name(peer), host_name(self), request.description),
      self};
}

TransportCounters& TransportCounters::operator+=(const TransportCounters& other) {
  data_packets += other.data_packets;
  retransmitted_packets += other.retransmitted_packets;
  dropped_packets += other.dropped_packets;
  lost_packets += other.lost_packets;
  bytes_sent += other.bytes_sent;
  bytes_received += other.bytes_received;
  for (size_t port = 0; port < ports.size(); ++port) {
    ports[port].bytes_sent += other.ports[port].bytes_sent;
    ports[port].bytes_received += other.ports[port].bytes_received;
  }
  duplicate_packets += other.duplicate_packets;
  rejected_packets += other.rejected_packets;
  shed_messages += other.shed_messages;
  return *this;
}

}  // namespace weft
