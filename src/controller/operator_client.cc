#include "controller/operator_client.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "controller/api.h"
#include "core/control/fabric_config.h"
#include "io/http/client.h"

namespace weft {
namespace {

using nlohmann::json;

constexpr size_t kLongestReply = 32 << 20;

Result<json> call(const Address& address, const http::Request& request, Duration timeout) {
  const Result<http::Response> response =
      http::fetch(address, request,
                  {.time_to_connect = 1s, .time_in_all = timeout, .reply_bytes = kLongestReply});
  json body = response ? json::parse(response->body, nullptr, false) : json();
  if (!body.is_object()) {
    return Error{ErrorCode::kUnavailable,
                 fmt::format("the controller at {} gave no answer. See where things stand with "
                             "`weft status`",
                             address.text())};
  }
  if (response->status == 200) return body;
  Error error{ErrorCode::kRefused, body.value("error", "the controller refused")};
  for (const auto& [code, status] : kHttpStatuses) {
    if (response->status == status) error.code = code;
  }
  return error;
}

// A paused controller still accepts connections, so each is asked something quick first.
std::optional<Address> find_leader(const Cluster& cluster, const http::Fields& headers = {}) {
  for (int index = 0; index < cluster.settings().controllers; ++index) {
    const Address address = cluster.api_address(NodeId::controller(index));
    const Result<json> summary = call(address, {.path = "/api/controller", .headers = headers}, 2s);
    if (summary && summary->value("serving", false)) return address;
  }
  return std::nullopt;
}

Result<json> ask(const Cluster& cluster, const std::string& path, const http::Fields& query,
                 const std::function<Result<json>(OperatorApi&)>& ask_directly) {
  if (const std::optional<Address> leader = find_leader(cluster)) {
    Result<json> reply = call(*leader, {.path = path, .query = query}, 15s);
    if (reply || reply.error().code != ErrorCode::kUnavailable) return reply;
  }
  const auto driver = ControllerDriver::start(cluster, kReadOnlyController);
  if (!driver) return driver.error();
  OperatorApi api(**driver);
  return ask_directly(api);
}

Result<json> send_change(const Cluster& cluster, const char* path, json body, Duration timeout) {
  const Result<std::string> token = cluster.read_token();
  if (!token) return token.error();

  // With the token, even the search for the leader does not queue behind strangers' requests.
  http::Fields headers = {{"authorization", "Bearer " + *token}};

  // Long enough for a restart or a takeover that is under way.
  const Instant limit = clock_now() + std::min<Duration>(timeout, 5s);
  std::optional<Address> leader;
  while (!(leader = find_leader(cluster, headers)) && clock_now() < limit) {
    sleep_until(clock_now() + 100ms);
  }
  if (!leader) {
    return Error{ErrorCode::kUnavailable,
                 "no controller is serving, and changes go through the controller. Nothing was "
                 "changed. Start it and try again"};
  }
  headers["content-type"] = "application/json";
  body["timeout_s"] = to_seconds(timeout);
  return call(*leader, {.method = "POST", .path = path, .headers = headers, .body = to_text(body)},
              timeout + 15s);
}

// What each controller says of itself; an empty object if it does not answer.
std::map<std::string, json> ask_each_controller(const Cluster& cluster) {
  std::map<std::string, json> summaries;
  for (int index = 0; index < cluster.settings().controllers; ++index) {
    const NodeId node = NodeId::controller(index);
    const Result<json> summary = call(cluster.api_address(node), {.path = "/api/controller"}, 2s);
    summaries[node.name()] = summary ? *summary : json::object();
  }
  return summaries;
}

// One that holds another key, or speaks another protocol, never serves, and would only seem down.
void explain_idle_controllers(const Cluster& cluster, json& problems) {
  const Result<KeyRing> keys = cluster.read_keys();
  for (const auto& [name, summary] : ask_each_controller(cluster)) {
    std::string why = summary.value("store_error", "");
    if (keys && summary.value("keys", keys->fingerprint()) != keys->fingerprint()) {
      why = "it holds another key. Copy the right `key` file to it, or to this machine";
    }
    if (why.empty()) continue;
    problems.push_back({{"kind", "idle_controller"},
                        {"subject", name},
                        {"text", fmt::format("{} runs but does not serve: {}", name, why)}});
  }
}

}  // namespace

Result<json> fetch_status(const Cluster& cluster) {
  Result<json> status = ask(cluster, "/api/status", {{"fresh", "1"}},
                            [](OperatorApi& api) { return api.status(true); });
  if (!status) return status;
  json& fabric = (*status)["fabric"];
  json& problems = (*status)["problems"];
  if (!(*status)["controller"].value("serving", false)) explain_idle_controllers(cluster, problems);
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
  return ask(cluster, "/api/trace", {{"from", from}, {"to", to}},
             [&](OperatorApi& api) { return api.trace(from, to); });
}

Result<json> send_drain(const Cluster& cluster, const DrainRequest& request) {
  const Result<std::vector<Drain>> drains = Drain::parse(request.target, cluster.settings().shape);
  if (!drains) return drains.error();
  return send_change(cluster, request.drained ? "/api/drain" : "/api/undrain",
                     {{"target", request.target}, {"force", request.force}}, request.timeout);
}

Result<json> send_cabling(const Cluster& cluster, const CablingRequest& request) {
  return send_change(cluster, "/api/cabling",
                     {{"digest", request.digest}, {"force", request.force}}, request.timeout);
}

}  // namespace weft
