#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "core/transport/request.h"

namespace weft {

class Transport;

// How a host's first lane reaches the others, its side lanes.
//
// Each lane is a whole Transport, and runs its own streams of an operation: its slice. But only the
// first lane's slice times out, asks after progress, names culprits and has an outcome. It does so
// for all, and stays until all have finished.
class SideLanes {
 public:
  virtual ~SideLanes() = default;

  // Calls `action` for each side lane in turn, while nothing else runs on that lane and its driver
  // holds no pointer into an application's memory. `now` is as given, or later if the lane has
  // seen a later time. A lane's lock cannot be taken twice, so `action` must not call this again.
  using Action = std::function<void(int lane, Transport& transport, Instant now)>;
  virtual void for_each(Instant now, const Action& action) = 0;

 private:
  friend class LanePass;
  virtual void begin_pass() = 0;
  virtual void end_pass() = 0;
};

// While one lives, a lane that has been stopped for a visit stays so. To stop a busy lane means to
// wait out its turn, which work on many operations must do once, and not for each of them.
class [[nodiscard]] LanePass {
 public:
  explicit LanePass(SideLanes* lanes) : lanes_(lanes) {
    if (lanes_ != nullptr) lanes_->begin_pass();
  }
  ~LanePass() {
    if (lanes_ != nullptr) lanes_->end_pass();
  }
  LanePass(const LanePass&) = delete;
  LanePass& operator=(const LanePass&) = delete;

 private:
  SideLanes* lanes_;
};

// A slice has made progress.
struct Advance {
  OperationId id;
  Instant at;
};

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

bool has_side_lanes(const Schedule& schedule);

// Moves one side lane's ranges out of a request, into one of its own. Every stream keeps its index
// in both, and is empty in one, so all lanes can use the same Storage and Participants.
Request take_slice(Request& request, int lane);

}  // namespace weft
