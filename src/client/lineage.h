#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "client/client.h"
#include "client/step_calls.h"

namespace weft::clients {

// A rank's place in a group, and where that group's ranks came from.
struct GroupPlace {
  std::shared_ptr<Membership> membership;
  std::vector<int> former_ranks;  // -1 for a newcomer. Empty if none has changed.
  int ranks_before_shrink = 0;    // If one has made this group.

  int former_rank(int rank) const;  // -1 too if there is no such rank.
};

// A step that this rank has offered to let stand, in a vote that has not ended.
struct StepInDoubt {
  std::optional<StepResults> results;  // None if there was no memory for them.
  Status roots;                        // An error if one was lost, which left an empty step.
};

// An application's group: a rank's membership, which a vote may replace with that of the successor.
//
// Ranks number one another alike only if all see a successor after the same call. So a call that
// fails on this rank alone shows nothing of how far it has come, and the next goes on from there.
class Lineage {
 public:
  Lineage(Client& client, GroupPlace place);

  Client& client() const { return client_; }
  std::shared_ptr<Membership> membership() const;  // The one that the application sees.
  std::shared_ptr<Membership> latest() const;      // That, or a successor.
  int former_rank(int rank) const;

  // Whether only the group that was shrunk to this one had such a rank, and others may not yet
  // know.
  bool has_shrunk_below(int rank) const;

  Invitation invitation() const;

  void abort(const Error& error);  // Also ends a change that is under way.
  void leave();

  // One call of the application's that may take votes. Only one can be under way.
  class Change;
  Result<Change> begin_change();

  // The rank is then in both groups.
  Result<GroupPlace> shrink(uint64_t held, std::optional<Duration> grace, uint64_t& least_held);
  Status admit(const std::vector<membership::Newcomer>& newcomers);

 private:
  // What this rank has said in the latest group's vote. Only its first word there counts.
  struct Doubt {
    std::optional<StepInDoubt> step;
    bool is_admitting = false;
  };

  Result<GroupPlace> join_successor(const membership::Successor& decided);
  Result<Change> begin_change_between_steps();
  Result<membership::Successor> vote_to_admit(Change& change,
                                              const std::vector<membership::Newcomer>& newcomers);

  Client& client_;
  std::atomic<bool> is_interrupted_ = false;

  std::mutex changing_;  // For these three.
  Doubt doubt_;
  bool is_shrunk_ = false;
  int fruitless_votes_ = 0;  // In a row. All ranks count alike.

  mutable std::mutex mutex_;  // For the rest.
  GroupPlace place_;
  bool is_place_new_ = true;  // It was made by the last call that could change it.
  GroupPlace latest_;         // Its former ranks are those in `place_`.
  std::optional<Error> own_abort_;
};

class Lineage::Change {
 public:
  // Why the application has aborted the group, if it has.
  std::optional<Error> own_abort() const;

  // From here on, former_rank() refers to the present group.
  void forget_former_ranks();

  // In the latest group. Fails if that has admitted newcomers, and `call` has none.
  Result<membership::Successor> vote(const membership::Call& call);
  std::optional<StepInDoubt>& step_in_doubt() { return lineage_->doubt_.step; }

  // Joins the successor, which is then the latest group.
  Status move_on(const membership::Successor& decided);

  // The number there of a rank that the application sees, unless it is lost.
  std::optional<int> latest_rank(int rank) const;

  // Only for the end of a call that ends alike on all ranks.
  void show_latest();

  // Groups keep failing before their first step although nobody is lost, so another would too.
  bool has_tried_enough();

 private:
  friend class Lineage;
  Change(Lineage& lineage, std::unique_lock<std::mutex> lock)
      : lineage_(&lineage), lock_(std::move(lock)) {}

  Lineage* lineage_;
  std::unique_lock<std::mutex> lock_;
};

// Waits for it. It meets only barriers with the same label.
Status pass_barrier(Client& client, const std::shared_ptr<Membership>& membership,
                    const char* label = nullptr, std::optional<Sequence>* sequence = nullptr);

}  // namespace weft::clients
