#include <gtest/gtest.h>

#include <array>
#include <vector>

#include "core/node/host.h"
#include "core/topology/planner.h"
#include "lab/sim/memory_disk.h"
#include "single_packets.h"

namespace weft::resumed_slices_test {
namespace {

constexpr int kLanes = 3;
constexpr int kSliceBytes = 64;

// All that one rank keeps of a message across its daemon's restart. It has a stream on each lane.
class Rank final : public Storage, public Participants, public Requesters {
 public:
  Payload read(const Range&, uint64_t, int length) override {
    return Payload::copy_of(std::span(bytes_).first(length));
  }
  void write(const Range&, uint64_t, int, const Payload&) override {}
  void save(int stream, uint64_t offset) override { saved_.at(stream) = offset; }
  uint64_t saved(int stream) const override { return saved_.at(stream); }

  Incarnation own_incarnation() const override { return 1; }
  bool recognize(HostId, Incarnation) override { return true; }
  bool is_known_to(HostId) const override { return true; }
  void record_known_to(HostId) override {}
  Delivery delivery(int stream) const override { return deliveries_.at(stream); }
  void record_delivery(int stream, Delivery delivery) override {
    deliveries_.at(stream) = delivery;
  }

  Status check_waiting() const override { return {}; }
  Status claim_success() override {
    ++claims_;
    return {};
  }
  int claims() const { return claims_; }

 private:
  std::array<std::byte, kSliceBytes> bytes_{};
  std::array<uint64_t, kLanes> saved_{};
  std::array<Delivery, kLanes> deliveries_{};
  int claims_ = 0;
};

// The receiver has restarted, and only lane 1 has yet to confirm its slice. That lane has a thread
// of its own, and the first lane's is descheduled each time that it wakes it. Lane 2 obeys nothing
// meanwhile. The parameter says whether lane 1's bytes were saved before the restart.
class ResumedSlices : public testing::TestWithParam<bool>, private Observer, private LaneDriver {
 protected:
  Request request_for(Rank& rank, HostId peer, std::vector<Stream> Schedule::*way) const {
    Request request{.id = {1, kFirstSendSequence},
                    .description = "a message",
                    .hosts = {0, 1},
                    .storage = &rank,
                    .participants = &rank,
                    .requesters = &rank};
    Range range;
    range.length = kSliceBytes;
    for (uint8_t lane = 0; lane < kLanes; ++lane) {
      Stream stream{.peer = peer, .ordinal = lane, .lane = lane};
      stream.append(range, settings_.slot_bytes());
      (request.schedule.*way).push_back(stream);
    }
    return request;
  }

  void run(bool with_first_lane) {
    for (const Instant end = now_ + 1ms; now_ < end; now_ += settings_.packet_time()) {
      sender_.expire(now_);
      if (const auto packet = take_packet(sender_, now_)) {
        if (packet->lane == lane_.number()) {
          hand_in(lane_, *packet, now_);
        } else if (with_first_lane) {
          hand_in(receiver_, *packet, now_);
        }
      }
      lane_.obey(now_);
      lane_.expire(now_);
      if (const auto packet = take_packet(lane_, now_)) hand_in(sender_, *packet, now_);
      if (const auto completion = sender_.take_completion()) {
        has_sent_ = completion->status.ok();
        EXPECT_EQ(receiving_.claims(), 1) << "the receive could still be given up";
      }
      if (!with_first_lane) continue;
      serve_first_lane();
      if (const auto packet = take_packet(receiver_, now_)) hand_in(sender_, *packet, now_);
    }
  }

  void serve_first_lane() {
    last_lane_.obey(now_);
    receiver_.hear_from_lane(lane_.number(), lane_.take_news(), now_);
    receiver_.expire(now_);
  }

  void lock() override {}
  void unlock() override {}
  void wake() override {
    if (is_descheduled_) run(/*with_first_lane=*/false);
  }

  const Settings settings_{
      .shape = {1, 1, 2}, .link_rate = Rate::from_bits_per_second(100e9), .lanes = kLanes};
  Instant now_;
  Rank sending_;
  Rank receiving_;
  std::array<MemoryDisk, 2> disks_;
  Host sender_{settings_, 0, 1, static_cast<Observer&>(*this), disks_[0], now_};
  Host receiver_{settings_, 1, 2, static_cast<Observer&>(*this), disks_[1], now_};
  SideLane& lane_ = receiver_.lend_lane(1, *this);
  SideLane& last_lane_ = receiver_.defer_lane_commands(2, *this);
  bool is_descheduled_ = false;
  bool has_sent_ = false;
};

TEST_P(ResumedSlices, AreClaimedBeforeTheLastIsConfirmed) {
  sender_.install({plan_paths(settings_.shape, 0)}, now_);
  receiver_.install({plan_paths(settings_.shape, 1)}, now_);
  for (const int lane : {0, 2}) {
    sending_.record_delivery(lane, Delivery::kFinished);
    receiving_.save(lane, settings_.slot_bytes());
  }
  sending_.record_delivery(1, Delivery::kAccepted);
  if (GetParam()) receiving_.save(1, settings_.slot_bytes());
  sender_.submit(request_for(sending_, 1, &Schedule::outgoing), now_);
  run(/*with_first_lane=*/true);
  ASSERT_FALSE(has_sent_);

  is_descheduled_ = true;
  receiver_.submit(request_for(receiving_, 0, &Schedule::incoming), now_);
  serve_first_lane();
  is_descheduled_ = false;
  EXPECT_TRUE(has_sent_) << "lane 1 did not finish by itself, so nothing was put to the test";

  run(/*with_first_lane=*/true);
  const std::optional<Completion> completion = receiver_.take_completion();
  EXPECT_TRUE(completion && completion->status);
  EXPECT_EQ(receiving_.claims(), 1);
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutItsBytes, ResumedSlices, testing::Bool());

}  // namespace
}  // namespace weft::resumed_slices_test
