#include "controller/controller_problems.h"

#include <fmt/core.h>

#include "controller/contact.h"
#include "core/control/fabric_config.h"

namespace weft {
namespace {

using nlohmann::json;

void name_unproven(const std::string& name, const json& summary, json& problems) {
  if (!summary.contains("unproven")) return;
  problems.push_back(
      {{"kind", "unproven_controller"},
       {"subject", name},
       {"text", fmt::format("what listens at {} has not shown that it is {}. Check that it is, and "
                            "has this machine's `token` file",
                            summary.value("unproven", ""), name)}});
}

// Of two fingerprints. Nodes that are a step apart in a rotation always do.
bool share_a_key(const std::string& one, const std::string& other) {
  return one.find(other.substr(0, other.find('+'))) != std::string::npos;
}

// Hosts pass over such a controller.
bool is_of_other_fabric(const json& summary, uint64_t fabric_id) {
  const std::string name = summary.value("fabric", "");
  return !name.empty() && strtoull(name.c_str(), nullptr, 16) != fabric_id;
}

constexpr const char* kHasOtherFabric =
    "it has another `salt`, or another `id` in cluster.toml. Copy the right files to it, or to "
    "this machine, and restart it";

json ask_controller(const Cluster& cluster, int index) {
  Contact contact(cluster, index);
  const Result<json> summary = contact.call({.path = kSummaryPath}, 2s);
  if (!summary) return json::object();
  return contact.is_proven() ? *summary : json{{"unproven", contact.address().text()}};
}

bool leads(const json& summary) {
  return summary.value("serving", json()) == true;
}

}  // namespace

Summaries ask_each_controller(const Cluster& cluster, const json& own) {
  Summaries summaries;
  for (int index = 0; index < cluster.settings().controllers; ++index) {
    const std::string name = NodeId::controller(index).name();
    summaries[name] = own.value("name", "") == name ? own : ask_controller(cluster, index);
  }
  // They were asked in turn, so one may have handed over to another meanwhile.
  for (int index = 0; index < cluster.settings().controllers && !check_only_one_leads(summaries);
       ++index) {
    const std::string name = NodeId::controller(index).name();
    if (own.value("name", "") != name && leads(summaries[name])) {
      summaries[name] = ask_controller(cluster, index);
    }
  }
  return summaries;
}

Status check_only_one_leads(const Summaries& summaries) {
  std::vector<std::string> leaders;
  for (const auto& [name, summary] : summaries) {
    if (leads(summary)) leaders.push_back(name);
  }
  if (leaders.size() < 2) return {};
  return Error{ErrorCode::kRefused,
               fmt::format("{} and {} both lead, so they use different etcds, and no change can be "
                           "made. Stop one, or give all the same cluster.toml and restart them",
                           leaders[0], leaders[1])};
}

json find_unfit_standbys(const Cluster& cluster, const json& leader, const Summaries& summaries) {
  json problems = json::array();
  const uint64_t fabric_id =
      strtoull(leader.value("fabric", cluster.fabric_name()).c_str(), nullptr, 16);
  if (const Status only = check_only_one_leads(summaries); !only) {
    problems.push_back(
        {{"kind", "mismatch"}, {"subject", "controllers"}, {"text", only.error().message}});
  }
  for (const auto& [name, summary] : summaries) {
    name_unproven(name, summary, problems);
    if (name == leader.value("name", "")) continue;
    std::string why = summary.value("store_error", "");
    if (summary.empty()) why = "it does not answer. Check that it is running";
    if (!share_a_key(leader.value("keys", ""), summary.value("keys", ""))) {
      why = "it holds another key. Copy the right `key` file to it";
    }
    if (is_of_other_fabric(summary, fabric_id)) why = kHasOtherFabric;
    if (why.empty()) continue;
    problems.push_back({{"kind", "idle_controller"},
                        {"subject", name},
                        {"text", fmt::format("{} could not take over: {}", name, why)}});
  }
  return problems;
}

void explain_idle_controllers(const Cluster& cluster, json& problems) {
  const Result<KeyRing> keys = cluster.read_keys();
  for (const auto& [name, summary] : ask_each_controller(cluster)) {
    name_unproven(name, summary, problems);
    std::string why = summary.value("store_error", "");
    if (keys && summary.value("keys", keys->fingerprint()) != keys->fingerprint()) {
      why = "it holds another key. Copy the right `key` file to it, or to this machine";
    }
    if (is_of_other_fabric(summary, cluster.settings().fabric_id)) why = kHasOtherFabric;
    if (why.empty()) continue;
    problems.push_back({{"kind", "idle_controller"},
                        {"subject", name},
                        {"text", fmt::format("{} runs but does not serve: {}", name, why)}});
  }
}

}  // namespace weft
