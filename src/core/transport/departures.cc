#include "core/transport/departures.h"

#include <fmt/core.h>

#include "core/transport/operation.h"

namespace weft {

Error left_without_starting(int rank, HostId host, std::string_view description) {
  return {ErrorCode::kPeerLost,
          fmt::format("rank {} on {} left its group, or ended, without starting \"{}\"", rank,
                      host_name(host), description),
          host};
}

void Departures::ask(const OperationId& id, HostId peer, Instant now, UserId user) {
  if (context_.is_ready()) {
    egress_.send(ProgressQuery{id.group, id.sequence, now}.to_packet(), {peer, id, user});
  }
}

bool Departures::has_lost_a_rank(GroupId group) const {
  return context_.ranks != nullptr &&
         context_.ranks->departed_rank_needed_by({group, 0}).has_value();
}

// For an operation that has neither succeeded here nor failed.
bool Departures::report(const OperationId& id, HostId asker) {
  const std::optional<int> rank =
      context_.ranks != nullptr ? context_.ranks->departed_rank_needed_by(id) : std::nullopt;
  if (!rank || operations_.find(id) != nullptr) return false;
  egress_.send(
      ProgressReport{.group = id.group, .sequence = id.sequence, .departed_rank = rank}.to_packet(),
      {asker, id});
  return true;
}

// A host that waits for thousands of peers would ask again only after seconds.
void Departures::answer_again(GroupId group) {
  if (!context_.is_ready() || operations_.outcomes.failure_of(group) != nullptr) return;
  for (const Sequence sequence : operations_.early_opens.queried_operations(group)) {
    const OperationId id{group, sequence};
    const std::optional<HostId> asker = operations_.early_opens.last_asker_of(id);
    if (asker && !operations_.outcomes.succeeded_for(id) && report(id, *asker)) {
      operations_.early_opens.note_query(
          id);  // Each query gets one such answer, however many ranks go.
    }
  }
}

void Departures::receive(const OperationId& id, int rank, HostId peer, Instant now) {
  if (context_.ranks != nullptr) context_.ranks->note_departure_elsewhere({id.group, rank});
  if (const Operation* operation = operations_.find(id)) {
    lifecycle_.abort_group_of(
        *operation, left_without_starting(rank, peer, operation->request().description), now);
  }
}

}  // namespace weft
