#include "daemon/clients/session.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include "fuzz/tiny_fabric.h"

namespace weft::clients::session_test {
namespace {

constexpr UserId kTenant = 2001;
constexpr GroupKey kKey{1, 2};

class SessionTest : public testing::Test {
 protected:
  void SetUp() override {
    std::array<int, 2> ends{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, ends.data()), 0);
    client = Descriptor(ends[0]);
    session = std::make_unique<Session>(
        Descriptor(ends[1]), user,
        Session::Services{daemon, groups, files, aborts, reclaimer, next_expiry});
    Descriptor memory(memfd_create("client", MFD_ALLOW_SEALING));
    ASSERT_EQ(ftruncate(memory.get(), kClientMemoryBytes), 0);
    ASSERT_EQ(fcntl(memory.get(), F_ADD_SEALS, F_SEAL_SHRINK), 0);
    ASSERT_TRUE(say(encode(Hello{}), std::move(memory)));
  }

  bool say(const std::string& message, Descriptor attachment = {}) {
    Received received{Transfer::kDone, message, std::move(attachment)};
    return session->handle(received, fabric.now());
  }

  TinyFabric fabric;
  Daemon daemon{fabric.host(0), fabric.settings(), 0};
  std::shared_ptr<Share> share = std::make_shared<Share>(kTenant);
  User user{kTenant, FabricKey(), share};
  Reclaimer reclaimer;
  RecordTable records;
  GroupTable groups{daemon, records, nullptr, fabric.now()};
  EventLoop loop;
  AbortLogs aborts;
  FileDispatcher files{loop, daemon, aborts};
  Instant next_expiry = kNever;
  Descriptor client;
  std::unique_ptr<Session> session;
};

TEST_F(SessionTest, APastSuccessIsKeptHoweverManyCameBeforeIt) {
  const auto tell = [this](Sequence sequence) {
    return say(encode(PastSuccesses{
        .key = kKey, .incarnation = 1, .first_sequence = sequence, .last_sequence = sequence}));
  };
  for (int count = 0; count < 1 << 20; ++count) ASSERT_TRUE(tell(0));
  EXPECT_TRUE(tell(1));
  EXPECT_TRUE(daemon.host.outcomes().succeeded_for({user.group_id(kKey), 1}));
  EXPECT_TRUE(say(encode(Leave{.member = 7}, encode(FormerMember{.key = kKey}))));
}

}  // namespace
}  // namespace weft::clients::session_test
