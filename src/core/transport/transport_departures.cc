// How a host that waits for a rank learns that the rank has gone.
//
// Only the rank's own host can tell an operation that the rank has finished, and that others are
// still finishing, from one that it will never start. So it says nothing unasked: it answers the
// opens and queries of the second kind, and the host that waits then fails the group for all.

#include <fmt/core.h>

#include "core/transport/transport.h"

namespace weft {

Error left_without_starting(int rank, HostId host, std::string_view description) {
  return {ErrorCode::kPeerLost,
          fmt::format("rank {} on {} left its group, or ended, without starting \"{}\"", rank,
                      host_name(host), description),
          host};
}

void Transport::ask_whether_departed(const OperationId& id, HostId peer, Instant now, UserId user) {
  if (is_ready()) send(ProgressQuery{id.group, id.sequence, now}.to_packet(), {peer, id, user});
}

bool Transport::has_lost_a_rank(GroupId group) const {
  return ranks_ != nullptr && ranks_->departed_rank_needed_by({group, 0}).has_value();
}

// For an operation that has neither succeeded here nor failed.
bool Transport::report_departure(const OperationId& id, HostId asker) {
  const std::optional<int> rank =
      ranks_ != nullptr ? ranks_->departed_rank_needed_by(id) : std::nullopt;
  if (!rank || operations_.contains(id)) return false;
  send(
      ProgressReport{.group = id.group, .sequence = id.sequence, .departed_rank = rank}.to_packet(),
      {asker, id});
  return true;
}

// A host that waits for thousands of peers would ask again only after seconds.
void Transport::answer_again_after_departure(GroupId group) {
  if (!is_ready() || outcomes_.failure_of(group) != nullptr) return;
  for (const Sequence sequence : early_opens_.queried_operations(group)) {
    const OperationId id{group, sequence};
    const std::optional<HostId> asker = early_opens_.last_asker_of(id);
    if (asker && !outcomes_.succeeded_for(id) && report_departure(id, *asker)) {
      early_opens_.note_query(id);  // Each query gets one such answer, however many ranks go.
    }
  }
}

void Transport::receive_departure(const OperationId& id, int rank, HostId peer, Instant now) {
  if (ranks_ != nullptr) ranks_->note_departure_elsewhere({id.group, rank});
  if (const Operation* operation = find(id)) {
    const Request& request = operation->request();
    abort(id.group, request.hosts, left_without_starting(rank, peer, request.description), now);
  }
}

}  // namespace weft
