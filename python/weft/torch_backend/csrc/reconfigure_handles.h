// The texts that ranks exchange in order to reconfigure their group. They hold all that is needed
// to form it, so no store is.
#pragma once

#include <string>
#include <vector>

#include "connection.h"

namespace weft::pytorch {

// Secret, and different each time. Handles sort by `first_rank`.
std::string draw_handle(const Connection& connection, int first_rank);

std::vector<int> hosts_in(const std::vector<std::string>& handles);
std::vector<int> first_ranks_in(const std::vector<std::string>& handles);

// Ranks whose `uuid` or lists differ get different ids, and so never meet.
weft_group_id group_id_of(int64_t uuid, const std::vector<std::string>& handles);

}  // namespace weft::pytorch
