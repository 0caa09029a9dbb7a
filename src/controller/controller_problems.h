#pragma once

#include <map>
#include <nlohmann/json.hpp>

#include "config/cluster.h"

// What is wrong among the controllers. The leader and the commands both ask, since each may reach
// some that the other does not.

namespace weft {

// What each controller says of itself; an empty object if it does not answer. Of a listener that
// does not prove itself there is only its address, as `unproven`.
using Summaries = std::map<std::string, nlohmann::json>;

// A controller gives its `own` summary, and is then not asked.
Summaries ask_each_controller(const Cluster& cluster,
                              const nlohmann::json& own = nlohmann::json::object());

// Neither of two leaders knows at once what the other has ordered, so neither can confirm an order.
Status check_only_one_leads(const Summaries& summaries);

// As problems of a status. Such a standby would otherwise be noticed only once it had to take over.
nlohmann::json find_unfit_standbys(const Cluster& cluster, const nlohmann::json& leader,
                                   const Summaries& summaries);

// One that holds another key, or speaks another protocol, never serves, and would only seem down.
void explain_idle_controllers(const Cluster& cluster, nlohmann::json& problems);

}  // namespace weft
