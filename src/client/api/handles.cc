#include "client/api/handles.h"

#include <algorithm>

#include "io/clock.h"

weft_group::weft_group(weft_client& owner, weft::clients::GroupPlace place)
    : Lineage(*owner.client, std::move(place)), owner_(owner) {}

namespace weft::clients {
namespace {

constexpr double kDefaultTimeoutSeconds = 10;
constexpr double kLongestSeconds = 40 * 24 * 3600;  // In milliseconds, it fits 32 bits.

}  // namespace

Instant deadline_after(double seconds) {
  const bool is_bounded = seconds >= 0 && seconds < kLongestSeconds;
  return is_bounded ? clock_now() + from_seconds(seconds) : kNever;
}

Client* client_of(const weft_client* client) {
  return client != nullptr ? client->client.get() : nullptr;
}

Client* client_of(const weft_group* group) {
  return group != nullptr ? client_of(&group->owner()) : nullptr;
}

Result<Duration> to_timeout(double seconds) {
  if (!(seconds >= 0)) {
    return invalid("a timeout must be a number of seconds, or 0 for the default");
  }
  if (seconds == 0) seconds = kDefaultTimeoutSeconds;
  return from_seconds(std::clamp(seconds, 1e-3, kLongestSeconds));
}

Result<HostId> to_host(int host, const Client& client) {
  if (host >= 0 && host < client.shape().hosts()) return static_cast<HostId>(host);
  return invalid("there is no host{}: this fabric has host0 to host{}", host,
                 client.shape().hosts() - 1);
}

Result<std::vector<HostId>> to_hosts(std::span<const int> hosts, const Client& client) {
  std::vector<HostId> checked;
  for (const int number : hosts) {
    const Result<HostId> host = to_host(number, client);
    if (!host) return host.error();
    checked.push_back(*host);
  }
  return checked;
}

Result<std::vector<bool>> check_ranks(const Membership& group, std::span<const int> ranks) {
  std::vector<bool> is_listed(group.hosts.size());
  for (const int rank : ranks) {
    if (rank < 0 || rank >= group.roster.ranks() || is_listed[rank]) {
      return invalid("rank {} is listed twice, or is not one of the parent's {}", rank,
                     group.roster.ranks());
    }
    is_listed[rank] = true;
  }
  return is_listed;
}

NamedType look_up(Client& client, weft_type type) {
  const NamedType* const named = type >= NamedTypes::kFirst ? client.find_type(type) : nullptr;
  return named != nullptr ? *named : NamedType{narrow<Element>(type)};
}

Result<Call> check_call(const weft_group& group, const weft_call& call) {
  Result<Call> made = make_call(call, look_up(group.client(), call.type), *group.membership());
  if (!made || call.timeout_seconds == 0) return made;
  const Result<Duration> timeout = to_timeout(call.timeout_seconds);
  if (!timeout) return timeout.error();
  made->timeout = *timeout;
  return made;
}

Status hand_over(Client& client, const Result<Operation*>& operation, weft_request** request) {
  if (!operation) return operation.error();
  if (request != nullptr) {
    *request = reinterpret_cast<weft_request*>(*operation);
    return {};
  }
  client.wait(**operation, kNever);
  return client.release(**operation);
}

weft_group* adopt(weft_client& owner, GroupPlace place) {
  auto group = std::make_unique<weft_group>(owner, std::move(place));
  weft_group* const handle = group.get();
  const std::lock_guard lock(owner.mutex);
  owner.groups[handle] = std::move(group);
  return handle;
}

}  // namespace weft::clients
