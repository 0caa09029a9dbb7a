#pragma once

#include <string>

#include "controller/operator_api.h"
#include "controller/signatures.h"
#include "io/http/server.h"

namespace weft {

// The controller's page, metrics and API. docs/operations.md lists the routes.
http::Server::Handlers make_routes(OperatorApi& api, RequestChecker& checker);

}  // namespace weft
