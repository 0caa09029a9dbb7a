// The calls that a host passes on to its first lane's transport.

#include "core/node/host.h"
#include "core/transport/transport.h"

namespace weft {

void Host::on_failure(std::function<void(GroupId)> listener) {
  transport_->on_failure(std::move(listener));
}

void Host::send_echo(Instant now) {
  transport_->send_echo(now);
}

const LiveHosts& Host::liveness() const {
  return transport_->liveness();
}

void Host::watch_for_calls(const OperationId& in_queue, const QueueDeadline& calls, Instant now) {
  transport_->watch_for_calls(in_queue, calls, now);
}

void Host::look_at_queue_by(const OperationId& id, Instant at) {
  transport_->look_at_queue_by(id, at);
}

void Host::answer_again_after_departure(GroupId group) {
  transport_->answer_again_after_departure(group);
}

std::optional<Instant> Host::last_progress_of(const OperationId& id) const {
  return transport_->last_progress_of(id);
}

Error Host::with_first_cause(GroupId group, Error timeout) const {
  return transport_->with_first_cause(group, std::move(timeout));
}

void Host::storage_advanced(const OperationId& id, Instant now) {
  transport_->storage_advanced(id, now);
}

void Host::remind_of_failure(GroupId group, const Error& error, HostId peer, Instant now,
                             UserId user) {
  transport_->remind_of_failure(group, error, peer, now, user);
}

void Host::keep_successes_in(RecordTable& table) {
  transport_->keep_successes_in(table);
}

void Host::keep_outcomes(GroupId group, bool is_kept) {
  transport_->keep_outcomes(group, is_kept);
}

const Outcomes& Host::outcomes() const {
  return transport_->outcomes();
}

void Host::set_rank_service(RankService* ranks) {
  transport_->set_rank_service(ranks);
}

void Host::ask_whether_departed(const OperationId& id, HostId peer, Instant now, UserId user) {
  transport_->ask_whether_departed(id, peer, now, user);
}

EarlyOpens& Host::early_opens() {
  return transport_->early_opens();
}

bool Host::is_ready() const {
  return transport_->is_ready();
}

Duration Host::round_trip_for_new_group() const {
  return settings_.round_trip_to_plan_by(transport_->shortest_round_trip());
}

std::vector<OperationReport> Host::operations(Instant now) const {
  return transport_->operations(now);
}

}  // namespace weft
