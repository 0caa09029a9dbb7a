#pragma once

#include <memory>
#include <optional>

#include "client_protocol/client_memory.h"
#include "core/base/users.h"
#include "core/files/file_request.h"
#include "core/wire/fabric_key.h"
#include "daemon/clients/closer.h"

namespace weft::clients {

// One of the daemon's places for a client, taken for as long as any copy of this exists.
using Seat = std::shared_ptr<const void>;

// The operator or one tenant, as the daemon knows it: what its names stand for, and what all its
// clients together hold.
class User {
 public:
  User() = default;  // The operator.
  User(UserId tenant, const FabricKey& salt);

  UserId id() const { return id_; }
  bool is_tenant() const { return id_ != kOperator; }

  // What the fabric calls this user's group or transfer. A tenant's are hashed with its user id,
  // so that two users who give the same name never meet, on this host or on any other. The hash
  // takes a secret salt: it has only 64 bits, and a tenant who could compute it could search for
  // a name of its own that collides with somebody else's.
  GroupId group_id(const GroupKey& key) const;
  TransferId transfer_id(uint64_t identity) const;

  Seat take_seat() const { return std::make_shared<Seat>(seats_); }
  size_t seats() const { return seats_.use_count() - 1; }

  // Each of the operator's clients has its own. A tenant's clients share one.
  std::shared_ptr<Budget> budget_for_client() const;

  // Each user has its own, so that descriptors which never close hold up nobody else.
  const Closer& closer() const { return closer_; }

  // A tenant's requests may take half of the packet thread's time, after a short burst.
  void charge(Duration processor_time, Instant now);
  bool has_time_left(Instant now) const { return now >= resumes_at_; }

 private:
  UserId id_ = kOperator;
  FabricKey salt_;
  Seat seats_ = std::make_shared<char>();
  std::shared_ptr<Budget> budget_;
  Closer closer_;
  Instant resumes_at_{};
};

}  // namespace weft::clients
