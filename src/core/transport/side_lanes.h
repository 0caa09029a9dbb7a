#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "core/base/ring.h"
#include "core/transport/lane_commands.h"

namespace weft {

// Stands between an operation's slices and its requesters. Success needs every lane, so the last to
// finish claims it, and does so before its last acknowledgement leaves. No peer can therefore have
// had all of its bytes confirmed by an operation that its ranks then take back.
class JointClaim final : public Requesters {
 public:
  JointClaim(Requesters* requesters, int lanes) : requesters_(requesters), lanes_left_(lanes) {}

  Status check_waiting() const override {
    return requesters_ != nullptr ? requesters_->check_waiting() : Status();
  }

  // Each lane calls it once.
  Status claim_success() override {
    if (--lanes_left_ > 0) return check_waiting();
    Status claimed = requesters_ != nullptr ? requesters_->claim_success() : Status();
    is_won_ = static_cast<bool>(claimed);
    return claimed;
  }

  void note_stream_stored() override {
    if (requesters_ != nullptr) requesters_->note_stream_stored();
  }

  bool may_finish_streams() const override {
    return requesters_ == nullptr || requesters_->may_finish_streams();
  }

  bool puts_off_timeout(Instant now) override {
    return requesters_ != nullptr && requesters_->puts_off_timeout(now);
  }

  bool is_won() const { return is_won_; }

 private:
  Requesters* requesters_;
  std::atomic<int> lanes_left_;
  std::atomic<bool> is_won_ = false;
};

// What the first lane keeps of one operation's slices on the side lanes.
struct SideSlices {
  SideSlices(Requesters* requesters, int lanes)
      : joint_claim(requesters, lanes), statuses(lanes - 1) {}

  JointClaim joint_claim;
  std::vector<std::optional<SliceStatus>> statuses;  // As last reported. Lane 1 first.
  bool may_any_be_complete = false;                  // Before it has started.
  Status claims;                                     // The first error of those that were.
  bool is_released = false;
};

// How a host's first lane deals with the others, its side lanes.
//
// Each lane is a whole Transport, and runs its own streams of an operation: its slice. But only the
// first lane's slice times out, asks after progress, names culprits and has an outcome. It does so
// for all, and stays until all have finished.
//
// The first lane posts commands, and does not wait for them. Some are questions, which every lane
// answers in order. Whatever depends on a lane is put off until the lane has answered.
class SideLanes {
 public:
  using Action = std::function<void(Instant now)>;

  // `lanes` includes the first. Until this there are no side lanes, and nobody is told anything.
  void connect(LaneChannel& channel, int lanes);
  bool empty() const { return answers_.empty(); }

  // Moves the side lanes' streams out of the request. Its requesters become the joint claim.
  std::shared_ptr<SideSlices> hand_out(Request& request, const LastProgress& last_progress,
                                       int slot_bytes, Instant now);

  // A question, whose answer says that the lane has let go of the operation's memory.
  void release(const OperationId& id);

  // To every side lane.
  void tell(const LaneCommand& command, Instant now = Instant::min());
  void share(const SuccessRun& success);

  // How many have been asked so far, and whether all lanes have answered as many.
  uint64_t questions() const { return questions_; }
  bool have_answered(uint64_t questions) const { return questions <= answered_by_all_; }
  void hear(int lane, SliceAnswer answer);  // Only takes note, so it may come during any call.
  void catch_up() { channel_->catch_up(); }

  // Acts once all questions so far have been answered: at once if they have, or else in expire().
  void when_answered(Instant now, Action action);
  Instant deadline() const {
    const bool is_due = !waiting_.empty() && have_answered(waiting_.front().questions);
    return is_due ? waiting_.front().since : kNever;
  }
  void expire(Instant now);

 private:
  struct Waiting {
    uint64_t questions = 0;
    Instant since;
    Action action;
  };

  LaneChannel* channel_ = nullptr;
  uint64_t questions_ = 0;
  std::vector<uint64_t> answers_;  // How many, by lane. Lane 1 first.
  uint64_t answered_by_all_ = 0;
  Ring<Waiting> waiting_;
  std::map<OperationId, std::shared_ptr<SideSlices>> slices_;
  // Released, but a lane may use their joint claims until it has answered so many questions.
  Ring<std::pair<uint64_t, std::shared_ptr<SideSlices>>> leaving_;
  std::vector<SuccessRun> unshared_;
};

bool has_side_lanes(const Schedule& schedule);

// Moves one side lane's ranges out of a request, into one of its own. Every stream keeps its index
// in both, and is empty in one, so all lanes can use the same Storage and Participants.
Request take_slice(Request& request, int lane);

}  // namespace weft
