#include "controller/operator_client.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "controller/api.h"
#include "controller/signatures.h"
#include "core/control/fabric_config.h"
#include "io/http/client.h"

namespace weft {
namespace {

using nlohmann::json;

constexpr size_t kLongestReply = 64 << 20;

// One controller's port, and whatever listens there. Requests are signed if the token can be read.
class Contact {
 public:
  Contact(const Cluster& cluster, int index)
      : address_(cluster.api_address(NodeId::controller(index))) {
    if (const Result<std::string> token = cluster.read_token()) {
      signer_.emplace(*FabricKey::parse(*token), NodeId::controller(index));
    }
  }

  // Once it has proved itself, every later answer must do so too.
  Result<json> call(http::Request request, Duration timeout) {
    if (signer_) signer_->sign(request);
    const Result<http::Response> response =
        http::fetch(address_, request,
                    {.time_to_connect = 1s, .time_in_all = timeout, .reply_bytes = kLongestReply});
    const bool is_signed = response && signer_ && signer_->accept_reply(request, *response);
    is_proven_ |= is_signed;
    json body = response ? json::parse(response->body, nullptr, false) : json();
    if (!body.is_object() || is_signed != is_proven_) {
      // An order that is not answered may have been carried out.
      return Error{request.method == "POST" ? ErrorCode::kPeerLost : ErrorCode::kUnavailable,
                   fmt::format("the controller at {} gave no answer. See where things stand with "
                               "`weft status`",
                               address_.text())};
    }
    if (response->status == 200) return body;
    const json& reason = body["error"];
    Error error{ErrorCode::kRefused,
                reason.is_string() ? reason.get<std::string>() : "the controller refused"};
    for (const auto& [code, status] : kHttpStatuses) {
      if (response->status == status) error.code = code;
    }
    return error;
  }

  // Whether it has shown that it holds the token.
  bool is_proven() const { return is_proven_; }
  const Address& address() const { return address_; }

 private:
  Address address_;
  std::optional<RequestSigner> signer_;
  bool is_proven_ = false;
};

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

// What each controller says of itself; an empty object if it does not answer. Of a listener that
// does not prove itself there is only its address, as `unproven`.
std::map<std::string, json> ask_each_controller(const Cluster& cluster) {
  std::map<std::string, json> summaries;
  for (int index = 0; index < cluster.settings().controllers; ++index) {
    const NodeId node = NodeId::controller(index);
    Contact contact(cluster, index);
    const Result<json> summary = contact.call({.path = kSummaryPath}, 2s);
    json& known = summaries[node.name()] = json::object();
    if (!summary) continue;
    known = contact.is_proven() ? *summary : json{{"unproven", contact.address().text()}};
  }
  return summaries;
}

// Neither of two leaders knows at once what the other has ordered, so neither can confirm an order.
Status check_only_one_leads(const std::map<std::string, json>& summaries) {
  std::vector<std::string> leaders;
  for (const auto& [name, summary] : summaries) {
    if (summary.value("serving", json()) == true) leaders.push_back(name);
  }
  if (leaders.size() < 2) return {};
  return Error{ErrorCode::kRefused,
               fmt::format("{} and {} both lead, so they use different etcds, and no change can be "
                           "made. Stop one, or give all the same cluster.toml and restart them",
                           leaders[0], leaders[1])};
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
bool is_of_other_fabric(const json& summary, FabricIdentity identity) {
  const std::string name = summary.value("fabric", "");
  return !name.empty() && identity.excludes(strtoull(name.c_str(), nullptr, 16));
}

constexpr const char* kHasOtherFabric =
    "it has another `salt`, or another `id` in cluster.toml. Copy the right files to it, or to "
    "this "
    "machine, and restart it";

// Such a standby would otherwise be noticed only once it had to take over.
void name_unfit_standbys(const Cluster& cluster, const json& leader, json& problems) {
  if (cluster.settings().controllers == 1 || !cluster.read_token()) return;
  FabricIdentity identity = cluster.settings().identity();
  identity.id = strtoull(leader.value("fabric", cluster.fabric_name()).c_str(), nullptr, 16);
  const std::map<std::string, json> summaries = ask_each_controller(cluster);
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
    if (is_of_other_fabric(summary, identity)) why = kHasOtherFabric;
    if (why.empty()) continue;
    problems.push_back({{"kind", "idle_controller"},
                        {"subject", name},
                        {"text", fmt::format("{} could not take over: {}", name, why)}});
  }
}

// One that holds another key, or speaks another protocol, never serves, and would only seem down.
void explain_idle_controllers(const Cluster& cluster, json& problems) {
  const Result<KeyRing> keys = cluster.read_keys();
  for (const auto& [name, summary] : ask_each_controller(cluster)) {
    name_unproven(name, summary, problems);
    std::string why = summary.value("store_error", "");
    if (keys && summary.value("keys", keys->fingerprint()) != keys->fingerprint()) {
      why = "it holds another key. Copy the right `key` file to it, or to this machine";
    }
    if (is_of_other_fabric(summary, cluster.settings().identity())) why = kHasOtherFabric;
    if (why.empty()) continue;
    problems.push_back({{"kind", "idle_controller"},
                        {"subject", name},
                        {"text", fmt::format("{} runs but does not serve: {}", name, why)}});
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
  return ask(cluster, {.path = "/api/trace", .query = {{"from", from}, {"to", to}}},
             [&](OperatorApi& api) { return api.trace(from, to); });
}

Result<json> send_drain(const Cluster& cluster, const DrainRequest& request) {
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
