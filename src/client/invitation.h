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
  static constexpr uint64_t kFormat = 1;

  GroupKey key{};
  Duration timeout{};
  Duration unreachable_timeout = Duration::max();
  Weight weight = kDefaultWeight;

  // By rank.
  std::vector<HostId> hosts;
  std::vector<Incarnation> roll;
  std::vector<int> former_ranks;

  static size_t bytes_for(int ranks);
  std::string encoded() const;
  static std::optional<Invitation> decode(std::string_view bytes);  // Nothing if it is damaged.
};

}  // namespace weft::clients
