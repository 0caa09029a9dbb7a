#pragma once

#include <deque>
#include <set>
#include <string>

#include "core/base/time.h"
#include "core/topology/node_id.h"
#include "core/wire/fabric_key.h"
#include "io/http/message.h"

// How a command and a controller prove to each other that they hold the token, without sending it.
// Anybody may be listening on the port of a controller that is down.
//
// A request carries `Authorization: Weft NONCE CHALLENGE SIGNATURE`. The signature covers the whole
// request and the name of the controller that it is for. The challenge comes with an earlier reply
// of that controller, and is good for a short time in one run of it. Each nonce is good once. The
// reply is signed too, together with the request's signature.

namespace weft {

// All that a request can ask without a challenge.
inline constexpr const char* kSummaryPath = "/api/controller";

// A command's end of its exchanges with one controller.
class RequestSigner {
 public:
  RequestSigner(const FabricKey& token, NodeId controller);

  void sign(http::Request& request) const;

  // Whether that controller gave this reply to this request. If so, its challenge is kept.
  bool accept_reply(const http::Request& request, const http::Response& response);

 private:
  FabricKey key_;
  std::string challenge_ = "none";
};

// The controller's end.
class RequestChecker {
 public:
  // A script that sends the token itself gives it to whoever listens. Only if it never works does
  // nobody keep one, so with tenants about, `takes_bearer` must be false.
  RequestChecker(const FabricKey& token, NodeId self, bool takes_bearer);

  // Whether it is signed and new, or bears the token itself. For one thread only.
  bool admit(const http::Request& request, Instant now);

  // For a request that was admitted. Any thread may call it.
  void sign_reply(const http::Request& request, http::Response& response, Instant now) const;

 private:
  bool is_recent(const std::string& challenge, Instant now) const;
  bool use_up(const std::string& nonce);

  const bool takes_bearer_;
  const std::string bearer_;
  const FabricKey key_;
  const uint64_t run_;
  std::set<std::string> used_nonces_;
  std::deque<std::string> oldest_first_;
};

}  // namespace weft
