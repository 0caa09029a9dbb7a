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
using ClientPlace = std::shared_ptr<const void>;

// What all the clients of the operator, or of one tenant, together hold. The ids that one user was
// given for its containers have one share among them.
struct Share {
  Share() = default;  // The operator's.
  explicit Share(UserId tenant);

  UserId id = kOperator;  // One of the ids that have it, which stands for all.
  ClientPlace places = std::make_shared<char>();
  std::shared_ptr<Budget> budget;
  Closer closer;
  Instant resumes_at{};
  int unread_welcomes = 0;  // In sockets that its clients kept open after the daemon had hung up.
};

// The operator or one tenant, as the daemon knows it: what its names stand for, and its share.
class User {
 public:
  User() = default;  // The operator.
  User(UserId tenant, const FabricKey& salt, std::shared_ptr<Share> share)
      : id_(tenant), salt_(salt), share_(std::move(share)) {}

  UserId id() const { return id_; }
  UserId share_id() const { return share_->id; }
  bool is_tenant() const { return id_ != kOperator; }

  // What the fabric calls this user's group or transfer. A tenant's are hashed with its user id,
  // so that two users who give the same name never meet, on this host or on any other. The hash
  // takes a secret salt: it has only 64 bits, and a tenant who could compute it could search for
  // a name of its own that collides with somebody else's.
  GroupId group_id(const GroupKey& key) const;
  TransferId transfer_id(uint64_t identity) const;

  ClientPlace take_place() const { return std::make_shared<ClientPlace>(share_->places); }
  size_t places() const { return share_->places.use_count() - 1; }

  // Each of the operator's clients has its own. A tenant's clients share one.
  std::shared_ptr<Budget> budget_for_client() const;

  // Each user has its own, so that descriptors which never close hold up nobody else.
  const Closer& closer() const { return share_->closer; }

  int unread_welcomes() const { return share_->unread_welcomes; }
  void note_unread_welcome() { ++share_->unread_welcomes; }

  // A tenant's requests may take half of the packet thread's time, after a short burst.
  void charge(Duration processor_time, Instant now);
  bool has_time_left(Instant now) const { return now >= share_->resumes_at; }

 private:
  UserId id_ = kOperator;
  FabricKey salt_;
  std::shared_ptr<Share> share_ = std::make_shared<Share>();
};

}  // namespace weft::clients
