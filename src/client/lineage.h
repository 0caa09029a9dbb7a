#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "client/client.h"

namespace weft::clients {

// A rank's place in a group, and where that group's ranks came from.
struct GroupPlace {
  std::shared_ptr<Membership> membership;
  std::vector<int> former_ranks;  // -1 for a newcomer. Empty if none has changed.
  int most_ranks_before = 0;      // Of any predecessor since the last admission.

  int former_rank(int rank) const;  // -1 too if there is no such rank.
};

// An application's group: a rank's membership, which a vote may replace with that of the successor.
class Lineage {
 public:
  Lineage(Client& client, GroupPlace place) : client_(client), place_(std::move(place)) {}

  Client& client() const { return client_; }
  std::shared_ptr<Membership> membership() const;
  int former_rank(int rank) const;
  bool has_shrunk_below(int rank) const;  // Only a predecessor had a rank of this number.

  void abort(const Error& error);  // Also ends a change that is under way.

  // One call of the application's that may take votes. Only one can be under way.
  class Change;
  Result<Change> begin_change();

  // The rank is then in both groups.
  Result<GroupPlace> shrink(uint64_t held, std::optional<Duration> grace, uint64_t& least_held);
  Status admit(const std::vector<membership::Newcomer>& newcomers);

 private:
  Result<GroupPlace> join_successor(const membership::Successor& decided);

  Client& client_;
  std::atomic<bool> is_interrupted_ = false;

  std::mutex changing_;  // For these two.
  bool is_shrunk_ = false;
  int fruitless_votes_ = 0;  // In a row. All ranks count alike.

  mutable std::mutex mutex_;  // For the rest.
  GroupPlace place_;
  std::optional<Error> own_abort_;
};

class Lineage::Change {
 public:
  // Why the application has aborted the group, if it has.
  std::optional<Error> own_abort() const;

  // From here on, former_rank() refers to the present group.
  void forget_former_ranks();

  Result<membership::Successor> vote(const membership::Call& call);

  // Joins the successor, and leaves the present group.
  Status move_on(const membership::Successor& decided);

  // Groups keep failing before their first step although nobody is lost, so another would too.
  bool has_tried_enough();

 private:
  friend class Lineage;
  Change(Lineage& lineage, std::unique_lock<std::mutex> lock)
      : lineage_(&lineage), lock_(std::move(lock)) {}

  Lineage* lineage_;
  std::unique_lock<std::mutex> lock_;
};

// Waits for it.
Status pass_barrier(Client& client, const std::shared_ptr<Membership>& membership);

}  // namespace weft::clients
