#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "client_protocol/protocol.h"

namespace weft::clients {

// All that a newcomer needs to join the group that has admitted it. Applications carry it.
struct Invitation {
  // Seeds the hash, so that one in another format fails its check.
  static constexpr uint64_t kFormat = 2;

  GroupKey key{};
  Duration timeout{};
  Duration unreachable_timeout = Duration::max();
  Weight weight = kDefaultWeight;

  // By rank.
  std::vector<HostId> hosts;
  std::vector<Incarnation> roll;
  std::vector<int> former_ranks;

  // The vote that has admitted them, as in a VoteRecord. A host that missed it may reach only them.
  std::string admission;

  static size_t bytes_for(const Roster& roster);
  std::string encoded() const;
  static std::optional<Invitation> decode(std::string_view bytes);  // Nothing if it is damaged.
};

}  // namespace weft::clients
