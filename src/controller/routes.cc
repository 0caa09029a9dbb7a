#include "controller/routes.h"

#include "controller/api.h"
#include "controller/metrics.h"
#include "controller/web_page.h"
#include "core/base/invalid.h"
#include "core/base/text.h"

namespace weft {
namespace {

using nlohmann::json;

http::Response reply(std::string_view content, const char* type, int status = 200) {
  return {status,
          {{"content-type", type}, {"content-security-policy", "default-src 'self'"}},
          std::string(content)};
}

http::Response refusal(int status, const std::string& reason) {
  return reply(to_text({{"error", reason}}), "application/json", status);
}

http::Response reply(const Result<json>& result) {
  if (result) return reply(to_text(*result), "application/json");
  for (const auto& [code, status] : kHttpStatuses) {
    if (result.error().code == code) return refusal(status, result.error().message);
  }
  return refusal(500, result.error().message);
}

Duration timeout_in(const json& fields) {
  return from_seconds(std::clamp(fields.value("timeout_s", 10.0), 0.0, 600.0));
}

Result<json> order_cabling(OperatorApi& api, const http::Request& request) {
  CablingRequest order;
  try {
    const json fields = json::parse(request.body);
    order = {fields.at("digest").get<uint64_t>(), fields.value("force", false),
             fields.value("ignore_silent", false), timeout_in(fields), request.is_abandoned};
  } catch (const json::exception&) {
    return Error{ErrorCode::kInvalid, "use `weft cabling apply`, which knows the file's digest"};
  }
  return api.apply_cabling(order);
}

Result<json> order_drain(OperatorApi& api, const http::Request& request, bool drained) {
  DrainRequest order{.drained = drained, .is_abandoned = request.is_abandoned};
  try {
    const json fields = json::parse(request.body);
    order.target = fields.at("target").get<std::string>();
    order.force = fields.value("force", false);
    order.timeout = timeout_in(fields);
  } catch (const json::exception&) {
    return Error{ErrorCode::kInvalid,
                 R"(send JSON such as {"target": "spine7", "force": false, "timeout_s": 10})"};
  }
  return api.drain(order);
}

Result<json> order_turn(OperatorApi& api, const std::string& body) {
  TurnRequest order;
  try {
    const json fields = json::parse(body);
    order = {fields.at("holder").get<std::string>(), fields.value("done", false)};
  } catch (const json::exception&) {
    return Error{ErrorCode::kInvalid, "use `weft key rotate`"};
  }
  return api.take_turn(order);
}

Result<std::optional<size_t>> number_in(const http::Request& request, const std::string& key) {
  if (!request.query.contains(key)) return std::optional<size_t>();
  const std::string text = http::value_of(request.query, key);
  std::string_view rest = text;
  const std::optional<int> number = take_number(rest, "");
  if (!number || !rest.empty()) return invalid("{} must be a whole number", key);
  return std::optional<size_t>(*number);
}

Result<json> ask_for_status(OperatorApi& api, const http::Request& request, Asker asker) {
  const auto first = number_in(request, "first_leaf");
  const auto count = number_in(request, "leaves");
  if (!first) return first.error();
  if (!count) return count.error();
  std::optional<LeafRange> only;
  if (*first || *count) only = LeafRange{first->value_or(0), count->value_or(SIZE_MAX)};
  return api.status(request.query.contains("fresh"), asker, only);
}

Result<json> ask_for_explanation(OperatorApi& api, const http::Request& request, Asker asker) {
  ExplainRequest wanted{.job = http::value_of(request.query, "job"),
                        .call = http::value_of(request.query, "call")};
  const auto slowest = number_in(request, "slowest");
  const auto hosts = number_in(request, "timeline");
  if (!slowest) return slowest.error();
  if (!hosts) return hosts.error();
  wanted.slowest = slowest->value_or(wanted.slowest);
  wanted.timeline_hosts = hosts->value_or(0);
  return api.explain(wanted, asker);
}

http::Response ask_for_metrics(OperatorApi& api, const http::Request& request) {
  const auto part = number_in(request, "part");
  if (!part || *part >= kMetricsParts) {
    return refusal(400, fmt::format("part must be a number from 0 to {}", kMetricsParts - 1));
  }
  return reply(api.metrics(*part), "text/plain; version=0.0.4");
}

http::Response answer(const http::Request& request, OperatorApi& api) {
  const Asker asker = request.is_trusted ? Asker::kOperator : Asker::kStranger;
  const std::string route = request.method + " " + request.path;
  if (route == "GET /") return reply(kPageHtml, "text/html; charset=utf-8");
  if (route == "GET /page.css") return reply(kPageStyle, "text/css; charset=utf-8");
  if (route == "GET /page.js") return reply(kPageScript, "text/javascript; charset=utf-8");
  if (route == "GET /explain.js") return reply(kExplainScript, "text/javascript; charset=utf-8");
  if (route == "GET /metrics") return ask_for_metrics(api, request);
  if (route == "GET /api/controller") return reply(api.state());
  if (route == "GET /api/status") return reply(ask_for_status(api, request, asker));
  if (route == "GET /api/cable") return reply(api.cable(http::value_of(request.query, "of")));
  if (route == "GET /api/explain") return reply(ask_for_explanation(api, request, asker));
  if (route == "GET /api/trace") {
    return reply(api.trace(http::value_of(request.query, "from"),
                           http::value_of(request.query, "to"), asker));
  }
  if (route != "POST /api/drain" && route != "POST /api/undrain" && route != "POST /api/cabling" &&
      route != "POST /api/rotation") {
    return refusal(404, "there is no such page. docs/operations.md lists those that there are");
  }
  if (request.is_trusted) {
    if (request.path == "/api/rotation") return reply(order_turn(api, request.body));
    if (request.path == "/api/cabling") return reply(order_cabling(api, request));
    return reply(order_drain(api, request, request.path == "/api/drain"));
  }
  http::Response response =
      refusal(401,
              "changes must be signed with the operator's token. Use `weft drain --json` and the "
              "like");
  response.headers["www-authenticate"] = "Weft";
  return response;
}

http::Response answer_or_refuse(const http::Request& request, OperatorApi& api) {
  try {
    return answer(request, api);
  } catch (const json::exception& error) {
    return refusal(500, error.what());  // One bad view must not end the controller.
  }
}

http::Lane choose_lane(const http::Request& request, RequestChecker& checker) {
  if (checker.admit(request, clock_now())) {
    const bool waits_for_hosts = request.method == "POST" && request.path != "/api/rotation";
    return waits_for_hosts ? http::Lane::kOrders : http::Lane::kTrusted;
  }
  const bool asks_nodes = request.path == "/api/trace" || request.path == "/api/explain" ||
                          request.query.contains("fresh");
  return asks_nodes ? http::Lane::kSlow : http::Lane::kQuick;
}

}  // namespace

http::Server::Handlers make_routes(OperatorApi& api, RequestChecker& checker, bool is_public) {
  return {[&checker](const http::Request& request) { return choose_lane(request, checker); },
          [&api, &checker, is_public](const http::Request& request) {
            if (!is_public && !request.is_trusted && !request.is_local) {
              return refusal(403, "other machines need the operator's token: see docs/ip.md");
            }
            http::Response response = answer_or_refuse(request, api);
            if (request.is_trusted) checker.sign_reply(request, response, clock_now());
            return response;
          }};
}

}  // namespace weft
