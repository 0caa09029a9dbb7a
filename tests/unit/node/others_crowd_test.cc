// A job goes on at its own pace, however many operations another job has on its hosts.

#include "unit/node/bare_hosts.h"

namespace weft::others_crowd_test {
namespace {

constexpr uint64_t kCrowd = 6000;
constexpr uint64_t kCrowdsClient = 1;
constexpr uint64_t kOtherClient = 2;
constexpr OperationId kOther{kCrowd + 1, 0};

enum class Spread { kOverTags, kOverGroups };

class OthersCrowd : public testing::TestWithParam<Spread> {
 protected:
  OthersCrowd() { hosts_.run_for(200ms); }

  Request end_of_message(HostId at, HostId to, OperationId id, uint64_t client) {
    Request request = hosts_.request(id, {0, to}, 60s);
    request.client = client;
    (at == 0 ? request.schedule.outgoing : request.schedule.incoming) =
        hosts_.streams(at == 0 ? to : 0);
    return request;
  }

  static OperationId id_in_crowd(uint32_t number) {
    return GetParam() == Spread::kOverTags ? OperationId{1, send_sequence(0, 1, number, 0)}
                                           : OperationId{number, 0};
  }

  // Its receiver is late.
  void start_crowd(Duration unreachable_timeout = Duration::max()) {
    for (uint32_t number = 1; number <= kCrowd; ++number) {
      Request request = end_of_message(0, 1, id_in_crowd(number), kCrowdsClient);
      request.unreachable_timeout = unreachable_timeout;
      hosts_.host(0).submit(std::move(request), hosts_.now());
    }
  }

  void start_other(HostId to, UserId user = kOperator) {
    for (const HostId at : {HostId{0}, to}) {
      Request request = end_of_message(at, to, kOther, kOtherClient);
      request.user = user;
      hosts_.host(at).submit(std::move(request), hosts_.now());
    }
  }

  BareHosts hosts_{{1, 1, 3}, 1};
};

TEST_P(OthersCrowd, DoesNotDelayTheRepairOfALostOpen) {
  hosts_.freeze(1);
  start_crowd();
  bool is_lost = false;
  hosts_.loses = [&](const Packet& packet) {
    return packet.kind == PacketKind::kOpen && packet.destination == NodeId::host(2) &&
           !std::exchange(is_lost, true);
  };
  start_other(2);
  hosts_.run_for(50ms);
  EXPECT_TRUE(is_lost && hosts_.has_succeeded(0, kOther));
}

TEST_P(OthersCrowd, DoesNotKeepAnOpenBehindItsOwn) {
  hosts_.limit_link(0, hosts_.settings().slot_bytes());
  start_crowd();
  start_other(1);
  hosts_.run_for(30ms);
  EXPECT_TRUE(hosts_.has_succeeded(0, kOther));
}

TEST_P(OthersCrowd, DoesNotTakeEveryTurnWhenItIsStarved) {
  constexpr GroupId kStarved = 3000;
  hosts_.limit_link(0, hosts_.settings().slot_bytes());
  for (uint32_t number = 1; number <= kStarved; ++number) {
    for (const HostId at : {0, 1}) {
      Request request = end_of_message(at, 1, id_in_crowd(number), kCrowdsClient);
      (at == 0 ? request.schedule.outgoing : request.schedule.incoming) =
          hosts_.streams(1 - at, 1, 100);
      hosts_.host(at).submit(std::move(request), hosts_.now());
    }
  }
  hosts_.run_for(3s);
  start_other(1, 2001);
  // Among so many groups its weight earns it no turn until it is starved itself.
  hosts_.run_for(GetParam() == Spread::kOverTags ? 100ms : 1200ms);
  EXPECT_TRUE(hosts_.has_succeeded(0, kOther));
}

TEST_P(OthersCrowd, DoesNotPutOffAnUnreachableTimeout) {
  start_crowd(1s);
  hosts_.freeze(2);
  Request request = end_of_message(0, 2, kOther, kOtherClient);
  request.unreachable_timeout = 1s;
  hosts_.host(0).submit(std::move(request), hosts_.now());
  hosts_.run_for(1500ms);
  ASSERT_NE(hosts_.ending(0, kOther), nullptr) << hosts_.first_error();
  EXPECT_EQ(hosts_.ending(0, kOther)->status.error().culprit, 2);
  EXPECT_EQ(hosts_.first_error(), hosts_.ending(0, kOther)->status.error().message)
      << "the crowd must not take its own timers' wait for a stopped host";
}

INSTANTIATE_TEST_SUITE_P(HoweverItIsSpread, OthersCrowd,
                         testing::Values(Spread::kOverTags, Spread::kOverGroups));

}  // namespace
}  // namespace weft::others_crowd_test
