#pragma once

#include <string_view>

#include "core/base/result.h"
#include "core/base/time.h"
#include "io/address.h"
#include "io/http/message.h"

namespace weft::http {

struct ClientLimits {
  Duration time_to_connect;
  Duration time_in_all;  // Not for each read, so a server that trickles its reply gains nothing.
  size_t reply_bytes = 0;
};

// Sends one request on a connection of its own, and waits for the reply.
Result<Response> fetch(const Address& server, Request request, const ClientLimits& limits);

// The server of a URL such as "http://10.0.0.9:2379", "etcd1:2379" or "http://[fd00::9]:2379/".
Result<Address> resolve_url(std::string_view url);

}  // namespace weft::http
