#include "controller/operator_client.h"

#include <fmt/core.h>

#include <algorithm>

#include "controller/api.h"
#include "controller/contact.h"
#include "controller/controller_problems.h"
#include "core/control/fabric_config.h"

namespace weft {
namespace {

using nlohmann::json;

// A paused controller still accepts connections, so each is asked something quick first. One that
// proves itself is preferred to any that only claims to lead.
std::optional<Contact> find_leader(const Cluster& cluster) {
  std::optional<Contact> claimant;
  for (int index = 0; index < cluster.settings().controllers; ++index) {
    Contact contact(cluster, index);
    const Result<json> summary = contact.call({.path = kSummaryPath}, 2s);
    if (!summary || summary->value("serving", json()) != true) continue;
    if (contact.is_proven()) {
      // Machines are set up from an operator's copy, which must no longer call the fabric new.
      std::error_code usually_gone;
      std::filesystem::remove(cluster.new_fabric_mark(), usually_gone);
      return contact;
    }
    claimant = contact;
  }
  return claimant;
}

// A reader with neither secret can check no answer, and cannot ask the nodes.
bool holds_a_secret(const Cluster& cluster) {
  return cluster.read_token() || cluster.read_keys();
}

// Anybody may listen on a dead controller's port. The nodes' answers are sealed with the key.
Result<json> ask(const Cluster& cluster, const http::Request& request,
                 const std::function<Result<json>(OperatorApi&)>& ask_directly) {
  std::optional<Contact> leader = find_leader(cluster);
  if (leader && (leader->is_proven() || !holds_a_secret(cluster))) {
    Result<json> reply = leader->call(request, 15s);
    if (reply || reply.error().code != ErrorCode::kUnavailable) return reply;
  }
  const Result<Cluster> whole = cluster.with_cables();
  if (!whole) return whole.error();
  const auto driver = ControllerDriver::start(*whole, kReadOnlyController);
  if (!driver) return driver.error();
  OperatorApi api(**driver);
  return ask_directly(api);
}

Result<json> send_change(const Cluster& cluster, const char* path, json body, Duration timeout) {
  if (const Result<std::string> token = cluster.read_token(); !token) return token.error();

  // Long enough for a restart or a takeover that is under way.
  const Instant limit = clock_now() + std::min<Duration>(timeout, 5s);
  std::optional<Contact> leader = find_leader(cluster);
  while (!(leader && leader->is_proven()) && clock_now() < limit) {
    sleep_until(clock_now() + 100ms);
    leader = find_leader(cluster);
  }
  if (!leader) {
    return Error{ErrorCode::kUnavailable,
                 "no controller is serving, and changes go through the controller. Nothing was "
                 "changed. Start it and try again"};
  }
  if (!leader->is_proven()) {
    return Error{ErrorCode::kRefused,
                 fmt::format("what listens at {} has not shown that it holds this machine's token. "
                             "Nothing was changed. Check that it is the controller, and has the "
                             "same `token` file",
                             leader->address().text())};
  }
  if (cluster.settings().controllers > 1) {
    const Status only = check_only_one_leads(ask_each_controller(cluster));
    if (!only) return only.error();
  }
  body["timeout_s"] = to_seconds(timeout);
  return leader->call({.method = "POST",
                       .path = path,
                       .headers = {{"content-type", "application/json"}},
                       .body = to_text(body)},
                      timeout + 15s);
}

Status check_switches_are_known(const Cluster& cluster) {
  if (cluster.plan().switches != SwitchKind::kIp) return {};
  return Error{ErrorCode::kInvalid,
               "Weft knows no switches or links of an IP network. `weft status` names the hosts "
               "and racks whose paths suffer"};
}

// The leader has named those that it can see.
void name_unfit_standbys(const Cluster& cluster, const json& leader, json& problems) {
  if (cluster.settings().controllers == 1 || !cluster.read_token()) return;
  for (const json& problem : find_unfit_standbys(cluster, leader, ask_each_controller(cluster))) {
    const auto is_same = [&](const json& named) {
      return named["kind"] == problem["kind"] && named["subject"] == problem["subject"];
    };
    if (std::none_of(problems.begin(), problems.end(), is_same)) problems.push_back(problem);
  }
}

}  // namespace

Result<json> fetch_status(const Cluster& cluster, std::optional<LeafRange> only) {
  http::Request request{.path = "/api/status", .query = {{"fresh", "1"}}};
  if (only) {
    request.query["first_leaf"] = std::to_string(only->first);
    request.query["leaves"] = std::to_string(only->count);
  }
  Result<json> status = ask(
      cluster, request, [&](OperatorApi& api) { return api.status(true, Asker::kOperator, only); });
  if (!status) return status;
  json& fabric = (*status)["fabric"];
  json& problems = (*status)["problems"];
  if (const json& controller = (*status)["controller"]; controller.value("serving", false)) {
    name_unfit_standbys(cluster, controller, problems);
  } else {
    explain_idle_controllers(cluster, problems);
  }
  const auto is_mismatch = [](const json& problem) { return problem["kind"] == "mismatch"; };
  if (fabric["hosts_answering"] == 0 && fabric["switches_answering"] == 0 &&
      std::none_of(problems.begin(), problems.end(), is_mismatch)) {
    return Error{ErrorCode::kUnavailable,
                 fmt::format("no node of the fabric in {} answers. Start it with `weft up`",
                             cluster.directory().string())};
  }
  const std::string name = (*status)["controller"].value("name", "");
  if (const std::optional<NodeId> leader = NodeId::parse(name);
      leader && cluster.contains(*leader)) {
    (*status)["controller"]["page"] = "http://" + cluster.api_address(*leader).text() + "/";
  }
  return status;
}

Result<json> fetch_key_holders(const Cluster& cluster) {
  const Result<json> status = fetch_status(cluster);
  if (!status) return status;
  json holders = status->value("keys", json::object());
  for (const auto& [name, summary] : ask_each_controller(cluster)) {
    holders[summary.value("keys", kUnknown)].push_back(name);
  }
  return holders;
}

Result<json> fetch_trace(const Cluster& cluster, const std::string& from, const std::string& to) {
  if (const Status known = check_switches_are_known(cluster); !known) return known.error();
  return ask(cluster, {.path = "/api/trace", .query = {{"from", from}, {"to", to}}},
             [&](OperatorApi& api) { return api.trace(from, to); });
}

Result<json> fetch_explanation(const Cluster& cluster, const ExplainRequest& request) {
  if (const Status sound = request.check(); !sound) return sound.error();
  return ask(cluster,
             {.path = "/api/explain",
              .query = {{"job", request.job},
                        {"call", request.call},
                        {"slowest", std::to_string(request.slowest)},
                        {"timeline", std::to_string(request.timeline_hosts)}}},
             [&](OperatorApi& api) { return api.explain(request); });
}

Result<json> send_drain(const Cluster& cluster, const DrainRequest& request) {
  if (const Status known = check_switches_are_known(cluster); !known) return known.error();
  // This machine's cabling may not be the one in force, so a controller has the last word on names.
  if (!cluster.plan().cabling.is_planned() || !find_leader(cluster)) {
    if (const Result<Cluster> named = cluster.with_cables(); !named) return named.error();
    const auto parse = request.drained ? Drain::parse : Drain::parse_in_any_plane;
    const Result<std::vector<Drain>> drains = parse(request.target, cluster.settings().shape);
    if (!drains) return drains.error();
  }
  return send_change(cluster, request.drained ? "/api/drain" : "/api/undrain",
                     {{"target", request.target}, {"force", request.force}}, request.timeout);
}

Result<json> send_cabling(const Cluster& cluster, const CablingRequest& request) {
  return send_change(cluster, "/api/cabling",
                     {{"digest", request.digest},
                      {"force", request.force},
                      {"ignore_silent", request.ignores_silent}},
                     request.timeout);
}

Result<json> send_turn(const Cluster& cluster, const TurnRequest& request, Duration timeout) {
  return send_change(cluster, "/api/rotation",
                     {{"holder", request.holder}, {"done", request.is_done}}, timeout);
}

}  // namespace weft
