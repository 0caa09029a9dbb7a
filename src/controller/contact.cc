#include "controller/contact.h"

#include <fmt/core.h>

#include "controller/api.h"
#include "io/http/client.h"

namespace weft {
namespace {

using nlohmann::json;

constexpr size_t kLongestReply = 64 << 20;

}  // namespace

Contact::Contact(const Cluster& cluster, int index)
    : address_(cluster.api_address(NodeId::controller(index))) {
  if (const Result<std::string> token = cluster.read_token()) {
    signer_.emplace(*FabricKey::parse(*token), NodeId::controller(index));
  }
}

Result<json> Contact::call(http::Request request, Duration timeout) {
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

}  // namespace weft
