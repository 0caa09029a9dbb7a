// Whatever a tenant makes its host send, it is sent in that tenant's turns.

#include "unit/node/bare_hosts.h"

namespace weft::tenants_link_test {
namespace {

constexpr UserId kAlice = 2001;
constexpr UserId kMallory = 2002;
constexpr HostId kSender = 0;
constexpr HostId kReceiver = 1;
constexpr OperationId kHers{1, 0};
constexpr int kHerPackets = 400;
constexpr int kPacketsPerTick = 4;

class TenantsLink : public testing::Test {
 protected:
  TenantsLink() {
    hosts_.limit_link(kSender, kPacketsPerTick * hosts_.settings().slot_bytes());
    hosts_.run_for(200ms);
  }

  void send_as(UserId user, OperationId id, Duration timeout, int packets,
               Weight weight = kDefaultWeight) {
    for (const HostId host : {kSender, kReceiver}) {
      Request request = hosts_.request(id, {kSender, kReceiver}, timeout);
      request.user = user;
      request.weight = weight;
      (host == kSender ? request.schedule.outgoing : request.schedule.incoming) =
          hosts_.streams(host == kSender ? kReceiver : kSender, 1, packets);
      hosts_.host(host).submit(std::move(request), hosts_.now());
    }
  }

  // Mallory acts in every tick. Alice's message must take no longer than beside one busy group.
  void expect_alice_gets_half(const std::function<void()>& mallory) {
    const auto run = [&](int ticks) {
      for (; ticks > 0 && hosts_.ending(kSender, kHers) == nullptr; --ticks) {
        mallory();
        hosts_.run_for(BareHosts::kTick);
      }
    };
    run(500);
    send_as(kAlice, kHers, 100s, kHerPackets);
    constexpr int kTicksAtHalfTheLink = 2 * kHerPackets / kPacketsPerTick;
    run(kTicksAtHalfTheLink * 3 / 2);
    EXPECT_TRUE(hosts_.has_succeeded(kSender, kHers));
  }

  BareHosts hosts_{{.leaves = 2, .spines = 2, .hosts_per_leaf = 1}, 1};
  GroupId last_group_ = 100;
};

TEST_F(TenantsLink, ManyGroupsWithShortTimeoutsGetOneShare) {
  expect_alice_gets_half([&] { send_as(kMallory, {++last_group_, 0}, 400ms, 1000); });
}

TEST_F(TenantsLink, EverNewGroupsGetOneShare) {
  expect_alice_gets_half([&] {
    for (int count = 0; count < kPacketsPerTick; ++count) {
      send_as(kMallory, {++last_group_, 0}, 100s, 1);
    }
  });
}

TEST_F(TenantsLink, AbortsGetOneShare) {
  const Error error{ErrorCode::kAborted, std::string(500, 'x')};
  expect_alice_gets_half([&] {
    for (int count = 0; count < 30; ++count) {
      hosts_.host(kSender).abort(++last_group_, {kSender, kReceiver}, error, hosts_.now(),
                                 kMallory);
    }
  });
}

TEST_F(TenantsLink, AcknowledgementsArePaidForFromTheirTenantsShare) {
  send_as(kMallory, {2, 0}, 100s, 100'000);
  expect_alice_gets_half([&] {
    for (int count = 0; count < 50; ++count) {
      const OperationId id{++last_group_, 0};
      for (const HostId host : {kSender, kReceiver}) {
        Request request = hosts_.request(id, {kSender, kReceiver}, 100s);
        request.user = kMallory;
        (host == kSender ? request.schedule.incoming : request.schedule.outgoing) =
            hosts_.streams(host == kSender ? kReceiver : kSender);
        hosts_.host(host).submit(std::move(request), hosts_.now());
      }
    }
  });
}

TEST_F(TenantsLink, ALightGroupWithAShortTimeoutIsStillFedBesideAHeavyOne) {
  send_as(kOperator, {2, 0}, 100s, 100'000, kGreatestWeight);
  while (last_group_ < 110)
    send_as(kAlice, {++last_group_, 0}, 400 * BareHosts::kTick, 3, kFileWeight);
  hosts_.run_for(2000 * BareHosts::kTick);
  for (GroupId group = 101; group <= last_group_; ++group) {
    EXPECT_TRUE(hosts_.has_succeeded(kSender, {group, 0}));
  }
}

TEST_F(TenantsLink, ATenantsAbortIsHeardWhileOthersFillTheLink) {
  send_as(kOperator, {2, 0}, 100s, 100'000);
  send_as(kAlice, kHers, 100s, 100'000);
  hosts_.run_for(100ms);
  hosts_.host(kSender).abort(kHers.group, {kSender, kReceiver}, {ErrorCode::kAborted, "enough"},
                             hosts_.now());
  hosts_.run_for(5ms);
  EXPECT_NE(hosts_.ending(kReceiver, kHers), nullptr);
}

}  // namespace
}  // namespace weft::tenants_link_test
