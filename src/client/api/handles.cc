#include "client/api/handles.h"

#include <algorithm>

#include "io/clock.h"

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

Status hand_over(Client& client, const Result<Operation*>& operation, weft_request** request) {
  if (!operation) return operation.error();
  if (request != nullptr) {
    *request = reinterpret_cast<weft_request*>(*operation);
    return {};
  }
  client.wait(**operation, kNever);
  return client.release(**operation);
}

Status adopt(weft_client& owner, const Result<std::shared_ptr<Membership>>& membership,
             weft_group** group) {
  if (!membership) return membership.error();
  auto made = std::make_unique<weft_group>(owner, *membership);
  *group = made.get();
  const std::lock_guard lock(owner.mutex);
  owner.groups[*group] = std::move(made);
  return {};
}

}  // namespace weft::clients
