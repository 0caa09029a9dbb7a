#pragma once

#include <nlohmann/json.hpp>
#include <optional>

#include "config/cluster.h"
#include "controller/signatures.h"

namespace weft {

// One controller's port, and whatever listens there. Requests are signed if the token can be read.
class Contact {
 public:
  Contact(const Cluster& cluster, int index);

  // Once it has proved itself, every later answer must do so too.
  Result<nlohmann::json> call(http::Request request, Duration timeout);

  // Whether it has shown that it holds the token.
  bool is_proven() const { return is_proven_; }
  const Address& address() const { return address_; }

 private:
  Address address_;
  std::optional<RequestSigner> signer_;
  bool is_proven_ = false;
};

}  // namespace weft
