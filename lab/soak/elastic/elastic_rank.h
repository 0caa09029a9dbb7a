#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "client/lineage.h"
#include "lab/soak/clients/served_host.h"
#include "lab/soak/elastic/aimed_faults.h"
#include "lab/soak/elastic/fiber.h"
#include "lab/soak/elastic/history.h"

namespace weft::soak {

// What the ranks of one job share besides the fabric, as a real one would through a store.
struct ElasticJob {
  clients::GroupKey key{};
  std::vector<HostId> first_hosts;  // By rank.
  size_t count = 1;                 // Of a tensor's elements.
  Algorithm algorithm = Algorithm::kAuto;
  Duration timeout{};
  Duration longest_pause{};       // Between steps.
  std::optional<Duration> grace;  // If given, ranks shrink by themselves, and not by make_step().

  bool has_broadcasts = false;
  bool has_plain_calls = false;   // Between its steps, and after its errors.
  bool admits_absentees = false;  // Beside its own ranks. They never accept.

  bool begins_with_barrier = true;

  size_t founders_started = 0;
  uint64_t steps_begun = 0;
  uint64_t steps = UINT64_MAX;

  struct Answer {
    std::optional<clients::Invitation> invitation;
    uint64_t step = 0;
  };
  std::map<HostId, std::vector<membership::Newcomer>> applicants;
  std::map<uint64_t, std::vector<membership::Newcomer>> admitted_before;  // By step.
  std::map<Incarnation, Answer> answers;
};

// A process with one rank, which sums a tensor in each step, outlives its peers and takes them
// back.
class ElasticRank {
 public:
  struct World {
    sim::SimulatedHost& node;
    ServedHost& daemon;
    ElasticJob& job;
    History& history;
    AimedFaults& faults;
    std::function<void(const std::string&)> trace;
  };

  // Without a `first_rank` it is a newcomer.
  ElasticRank(World world, std::optional<int> first_rank, uint64_t seed);

  // Only from one of its host's own actions.
  void take_turn();

  void kill();
  void excuse();

  HostId host() const { return world_.node.id().index(); }
  ElasticJob& job() const { return world_.job; }
  bool is_over() const { return is_dead_ || fiber_.has_ended(); }
  bool is_member() const { return !is_over() && group_ != nullptr; }
  bool may_fail() const { return world_.history.may_fail(*group_->latest()); }
  Instant last_beside_absentee() const { return last_beside_absentee_; }
  uint64_t steps_made() const { return steps_made_; }
  uint64_t errors() const { return errors_; }
  Duration time_in_call() const {
    return world_.node.now() - std::min(called_at_, world_.node.now());
  }

 private:
  void live(std::optional<int> first_rank);
  void reach(Stage stage);
  Result<std::shared_ptr<clients::Membership>> found(int rank);
  Result<std::shared_ptr<clients::Membership>> rejoin();
  void call_otherwise_after(const Error& error);
  bool admit_applicants();
  void make_plain_call();
  Status make_step();
  Result<StepResult> step_by_library();
  Result<StepResult> step_by_hand();
  clients::Call sum_of(std::span<const float> input, float* output) const;
  Status persist(const std::function<Status()>& call);
  Status timed(const std::function<Status()>& call);
  void pause(Duration longest);

  World world_;
  Random random_;
  std::vector<float>
      tensor_;  // A client that is killed in a call uses these until it is destroyed.
  std::vector<float> sum_;
  RankName copy_ = 0;
  int socket_ = -1;
  std::unique_ptr<clients::Client> client_;
  std::unique_ptr<clients::Lineage> group_;
  clients::GroupKey last_key_{};
  RankName name_ = 0;
  uint64_t step_ = 0;
  bool holds_sum_ = false;  // Of that step.
  Instant last_beside_absentee_{};
  Instant called_at_ = kNever;
  uint64_t steps_made_ = 0;
  uint64_t errors_ = 0;
  bool is_excused_ = false;
  bool is_dead_ = false;
  Fiber fiber_;  // Last, since its body uses the rest.
};

}  // namespace weft::soak
