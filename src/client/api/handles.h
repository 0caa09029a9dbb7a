#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "client/api/last_error.h"
#include "client/lineage.h"
#include "client/status.h"
#include "core/base/invalid.h"
#include "weft/weft.h"

// What the files of the C API share. They check its arguments, and turn errors and exceptions into
// statuses.

struct weft_group : weft::clients::Lineage {
 public:
  weft_group(weft_client& owner, weft::clients::GroupPlace place);

  weft_client& owner() const { return owner_; }

 private:
  weft_client& owner_;
};

struct weft_client {
  std::mutex mutex;
  std::map<weft_group*, std::unique_ptr<weft_group>> groups;
  // Goes first: its last notifications may still name a group.
  std::unique_ptr<weft::clients::Client> client;
};

namespace weft::clients {

template <typename Work>
weft_status guard(Work work) noexcept {
  try {
    const Status status = work();
    if (status) return WEFT_OK;
    set_last_error(status.error().message);
    return to_public(status.error().code);
  } catch (const std::exception& exception) {
    set_last_error(exception.what());
    return WEFT_UNAVAILABLE;
  }
}

template <typename Work>
weft_status with_client(Client* client, Work work) noexcept {
  return guard([&]() -> Status {
    if (client == nullptr) return invalid("a null client, group or request was given");
    if (client->is_inherited()) return invalid("handles do not survive fork(): connect again");
    return work(*client);
  });
}

template <typename Search>
weft_status find(Client* owner, int* found, Search search) {
  const weft_status status = with_client(owner, [&](Client& client) -> Status {
    if (found == nullptr) return invalid("a null pointer was given for the answer");
    const Result<int> answer = search(client);
    if (!answer) return answer.error();
    *found = *answer;
    return {};
  });
  return status == WEFT_OK && *found < 0 ? WEFT_PENDING : status;
}

Client* client_of(const weft_client* client);
Client* client_of(const weft_group* group);

Instant deadline_after(double seconds);
Result<Duration> to_timeout(double seconds);
Result<HostId> to_host(int host, const Client& client);
Result<std::vector<HostId>> to_hosts(std::span<const int> hosts, const Client& client);

// By rank, whether it is listed.
Result<std::vector<bool>> check_ranks(const Membership& group, std::span<const int> ranks);

NamedType look_up(Client& client, weft_type type);
Result<Call> check_call(const weft_group& group, const weft_call& call);

// Gives the operation to the application, or waits for its outcome if `request` is null.
Status hand_over(Client& client, const Result<Operation*>& operation, weft_request** request);

// The handle lasts until it is destroyed, or its client disconnects.
weft_group* adopt(weft_client& owner, GroupPlace place);

}  // namespace weft::clients
