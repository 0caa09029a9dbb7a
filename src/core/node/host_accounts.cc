// What a host writes into the accounts of its calls, beside what its lanes measure.

#include <algorithm>

#include "core/node/host.h"
#include "core/transport/transport.h"

namespace weft {
namespace {

uint64_t bytes_with_peers(const std::vector<Stream>& streams, HostId self) {
  uint64_t bytes = 0;
  for (const Stream& stream : streams) {
    bytes += stream.peer != self && !stream.grows ? stream.length(1) : 0;
  }
  return bytes;
}

// A message's request names its whole group.
int hosts_in(const Request& request, HostId self) {
  if (request.id.sequence < kFirstSendSequence) return static_cast<int>(request.hosts.size());
  const auto is_remote = [self](const Stream& stream) { return stream.peer != self; };
  const Schedule& schedule = request.schedule;
  const bool has_peer = std::ranges::any_of(schedule.outgoing, is_remote) ||
                        std::ranges::any_of(schedule.incoming, is_remote);
  return has_peer ? 2 : 1;
}

}  // namespace

void Host::begin_account(Request& request, Instant now) {
  // A second request under one id is refused, and must not disturb the account of the first.
  if (transport_->has(request.id)) return;
  const Schedule& schedule = request.schedule;
  const CallEntry& entry = request.entry;
  const uint64_t to_come = request.growth != nullptr ? request.growth->forecast().bytes : 0;
  request.meters =
      ledger_.begin({.group = request.id.group,
                     .sequence = folded(request.id.sequence),
                     .job = entry.job,
                     .description = request.description,
                     .hosts = hosts_in(request, self_),
                     .lanes = has_side_lanes(schedule) ? settings_.lanes : 1,
                     .limit_bytes = std::max(bytes_with_peers(schedule.outgoing, self_),
                                             bytes_with_peers(schedule.incoming, self_)) +
                                    to_come,
                     .first_entered = std::min(entry.first_at, now),
                     .last_entered = std::min(entry.last_at, now),
                     .awaited_since = early_opens().awaited_since(request.id),
                     .last_rank = entry.last_rank,
                     .is_resumed = entry.is_resumed || request.has_restarted()},
                    lane_meter(), now);
}

const CallAccount* Host::end_account(const OperationId& id, const Status& status, Instant now) {
  if (transport_->has(id)) return nullptr;
  const std::string_view error = status ? "" : std::string_view(status.error().message);
  CallAccount* account = ledger_.end(id.group, folded(id.sequence), error, now);
  if (account == nullptr) return nullptr;
  add_bad_links(*account, now - account->took);
  observer_.call_ended(*account);
  return account;
}

// Every link of a call touches one of its hosts or their leaves, so each host need list only those.
// To find them takes as long as a small call, and is done again only after news.
const std::vector<Link>& Host::own_judged_links() const {
  uint64_t digest = 0;
  for (const Steering& plane : steering_) {
    digest =
        mix(digest, uint64_t{plane.links().digest()} << 1 | plane.links().withholds_own_port());
  }
  auto& [known_digest, links] = own_judged_links_;
  if (std::exchange(known_digest, digest) == digest) return links;
  links.clear();
  for (const LinkState& state : link_states()) {
    const Link link = state.link;
    const NodeId leaf =
        NodeId::leaf(settings_.shape.leaf_of(self_, settings_.shape.plane_of(link)));
    const bool is_own = link.touches_host() ? link.host_end() == NodeId::host(self_)
                                            : link.from == leaf || link.to == leaf;
    if (is_own) links.push_back(link);
  }
  return links;
}

void Host::add_bad_links(CallAccount& account, Instant began) const {
  std::vector<CallAccount::BadLink>& bad = account.bad_links;
  for (const Link link : own_judged_links()) {
    const LinkTable& links = steering_[settings_.shape.plane_of(link)].links();
    LinkState state = links.state_of(link);
    if (state.condition == Condition::kHealthy) {
      if (!links.was_failed_since(link, began)) continue;
      state.condition = Condition::kLossy;
    }
    bad.push_back({link, state.condition, state.rate_in_percent, links.changed_at(link) - began});
  }
  std::ranges::sort(bad, std::greater(), [](const CallAccount::BadLink& each) {
    return std::tuple(each.link.touches_host(), each.since >= 0s, each.condition, each.link);
  });
  bad.resize(std::min(bad.size(), CallAccount::kMostLinks));
}

std::optional<CallAccount> Host::account_so_far(const OperationId& id, Instant now) const {
  std::optional<CallAccount> account = ledger_.find_running(id.group, folded(id.sequence), now);
  if (account) add_bad_links(*account, now - account->took);
  return account;
}

}  // namespace weft
