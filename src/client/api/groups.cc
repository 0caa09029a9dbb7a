// The C API's groups.

#include <fmt/core.h>

#include <bit>

#include "client/api/handles.h"
#include "client_protocol/group_key.h"
#include "core/base/random.h"

using namespace weft;
using namespace weft::clients;

weft_status weft_draw_group_id(weft_client* owner, weft_group_id* id) {
  return with_client(client_of(owner), [&](Client& client) -> Status {
    if (id == nullptr) return invalid("weft_draw_group_id needs somewhere to put the id");
    GroupKey key;
    fill_with_entropy(std::as_writable_bytes(std::span(key)));
    *id = std::bit_cast<weft_group_id>(with_round_trip(key, client.round_trip()));
    return {};
  });
}

weft_status weft_group_create(weft_client* owner, const weft_group_id* id, int rank, int size,
                              const int* hosts, double timeout_seconds, weft_group** group) {
  return with_client(client_of(owner), [&](Client& client) -> Status {
    if (id == nullptr || hosts == nullptr || group == nullptr) {
      return invalid("weft_group_create was given a null pointer");
    }
    if (rank < 0 || rank >= size || size > kMostRanks) {
      return invalid(
          "there can be no rank {} of {}: ranks count from 0, and a group "
          "has 1 to {}",
          rank, size, kMostRanks);
    }
    const auto key = std::bit_cast<GroupKey>(*id);
    if (key == GroupKey{}) return invalid("this group id is all zeros: use weft_draw_group_id");
    const Result<Duration> timeout = to_timeout(timeout_seconds);
    if (!timeout) return timeout.error();
    Result<std::vector<HostId>> host_of_rank = to_hosts(std::span(hosts, size), client);
    if (!host_of_rank) return host_of_rank.error();
    const auto joined = client.join(key, rank, std::move(*host_of_rank), *timeout);
    if (!joined) return joined.error();
    *group = adopt(*owner, {*joined});
    return {};
  });
}

weft_status weft_group_subset(weft_group* parent, const int* ranks, int size, weft_group** group) {
  return with_client(client_of(parent), [&](Client& client) -> Status {
    if (ranks == nullptr || group == nullptr || size < 1) {
      return invalid("weft_group_subset was given a null pointer or no ranks");
    }
    const std::shared_ptr<Membership> whole = parent->membership();
    std::vector<int> chosen(ranks, ranks + size);
    const Result<std::vector<bool>> is_chosen = check_ranks(*whole, chosen);
    if (!is_chosen) return is_chosen.error();
    if (!(*is_chosen)[whole->rank]) {
      return invalid("rank {} is not in this subset, so need not form it", whole->rank);
    }
    const auto joined = client.join_subset(*whole, chosen);
    if (!joined) return joined.error();
    *group = adopt(parent->owner(), {*joined, std::move(chosen)});
    return {};
  });
}

weft_status weft_find_caller(weft_client* owner, const weft_group_id* id, double timeout_seconds,
                             int* host) {
  return find(client_of(owner), host, [&](Client& client) -> Result<int> {
    if (id == nullptr) return invalid("weft_find_caller was given a null pointer");
    const Result<Duration> timeout = to_timeout(timeout_seconds);
    if (!timeout) return timeout.error();
    return client.find_caller(std::bit_cast<GroupKey>(*id), *timeout);
  });
}

int weft_group_rank(const weft_group* group) {
  return group != nullptr ? group->membership()->rank : -1;
}

int weft_group_size(const weft_group* group) {
  return group != nullptr ? group->membership()->roster.ranks() : -1;
}

int weft_group_host(const weft_group* group, int rank) {
  if (group == nullptr) return -1;
  const std::shared_ptr<Membership> membership = group->membership();
  return rank >= 0 && rank < membership->roster.ranks() ? membership->hosts[rank] : -1;
}

int weft_group_former_rank(const weft_group* group, int rank) {
  return group != nullptr ? group->former_rank(rank) : -1;
}

weft_status weft_group_set_weight(weft_group* group, int weight) {
  return with_client(client_of(group), [&](Client& client) -> Status {
    if (weight < 1 || weight > kGreatestWeight) {
      return invalid("a group's weight is from 1 to {}, not {}", kGreatestWeight, weight);
    }
    client.set_weight(*group->membership(), weight);
    return {};
  });
}

weft_status weft_group_set_timeout(weft_group* group, double timeout_seconds) {
  return with_client(client_of(group), [&](Client& client) -> Status {
    const Result<Duration> timeout = to_timeout(timeout_seconds);
    if (!timeout) return timeout.error();
    client.set_timeout(*group->membership(), *timeout);
    return {};
  });
}

weft_status weft_group_has_left(weft_group* group, int rank, int* has_left) {
  return with_client(client_of(group), [&](Client& client) -> Status {
    if (has_left == nullptr) return invalid("a null pointer was given for the answer");
    if (rank < 0 || rank >= weft_group_size(group)) {
      return invalid("there is no rank {} in a group of {}", rank, weft_group_size(group));
    }
    *has_left = 0;
    const Result<bool> answer = client.has_left(*group->membership(), rank);
    if (!answer) return answer.error();
    if (!*answer) return {};
    *has_left = 1;
    // The daemon tells of a failure only in place of a no, which is its answer for this very rank.
    const Result<bool> own = client.has_left(*group->membership(), weft_group_rank(group));
    return own ? Status() : own.error();
  });
}

void weft_group_abort(weft_group* group, const char* reason) {
  with_client(client_of(group), [&](Client& client) {
    group->abort({ErrorCode::kAborted,
                  fmt::format("rank {} on {} aborted its group: {:.400}", weft_group_rank(group),
                              client.name(), reason != nullptr ? reason : "it gave no reason")});
    client.save_aborts();
    return Status();
  });
}

void weft_group_destroy(weft_group* group) {
  if (group == nullptr) return;
  with_client(client_of(group), [&](Client&) {
    group->leave();
    weft_client& owner = group->owner();
    const std::lock_guard lock(owner.mutex);
    owner.groups.erase(group);
    return Status();
  });
}
