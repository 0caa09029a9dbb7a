#pragma once

#include <string>

#include "controller/operator_api.h"
#include "controller/signatures.h"
#include "io/http/server.h"

namespace weft {

// The controller's page, metrics and API. docs/operations.md lists the routes.
// Unless `is_public`, only the controller's own machine may read without the token.
http::Server::Handlers make_routes(OperatorApi& api, RequestChecker& checker, bool is_public);

}  // namespace weft
