#pragma once

#include <algorithm>
#include <compare>
#include <cstddef>
#include <vector>

#include "core/topology/node_id.h"

namespace weft {

// The hosts that an all-reduce relieves of summing, because their cables are slow. Given the call,
// this fixes the plan, so it is all that hosts must agree on. Empty stands for the usual plan.
//
// Each host starts with its own choice, and gives it up only for a greater one. A result needs the
// input of every host under one plan, and whoever chose the greatest never runs another. So no
// other plan can end in success anywhere, and nothing is lost by giving one up.
struct Relief {
  static constexpr size_t kMostHosts = 128;  // They travel in every open.

  std::vector<HostId> hosts;  // In rising order.

  bool empty() const { return hosts.empty(); }
  bool contains(HostId host) const { return std::ranges::binary_search(hosts, host); }
  bool is_well_formed() const {
    return hosts.size() <= kMostHosts &&
           std::ranges::adjacent_find(hosts, std::greater_equal()) == hosts.end();
  }

  // Any order would be safe. In this one, news of a slow cable wins over the lack of it.
  std::strong_ordering operator<=>(const Relief& other) const {
    const std::strong_ordering by_size = hosts.size() <=> other.hosts.size();
    return std::is_neq(by_size) ? by_size : hosts <=> other.hosts;
  }
  bool operator==(const Relief&) const = default;
};

}  // namespace weft
