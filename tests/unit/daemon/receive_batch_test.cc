#include "daemon/native/receive_batch.h"

#include <gtest/gtest.h>
#include <netinet/udp.h>

#include "io/clock.h"
#include "io/udp_socket.h"

namespace weft::receive_batch_test {
namespace {

// A socket on loopback that sends to itself.
class ReceiveBatchTest : public testing::Test {
 protected:
  void SetUp() override {
    Address address = *Address::resolve("::1");
    Result<Descriptor> opened = open_udp_socket(address, 1 << 20);
    if (!opened) GTEST_SKIP() << "this machine has no IPv6";
    socket_ = std::move(*opened);
    socklen_t size = address.size();
    ASSERT_EQ(getsockname(socket_.get(), address.raw(), &size), 0);
    ASSERT_EQ(connect(socket_.get(), address.raw(), size), 0);
    ReceiveBatch::prepare(socket_, true);
  }

  void send_bytes(size_t count) {
    const std::vector<std::byte> bytes(count);
    ASSERT_EQ(send(socket_.get(), bytes.data(), count, 0), count);
  }

  Descriptor socket_;
  ReceiveBatch batch_;
};

TEST_F(ReceiveBatchTest, DatesAPacketByItsArrivalAndNotByItsReading) {
  // The kernel begins to stamp packets only a moment after it is first asked to.
  bool is_dated_by_arrival = false;
  for (int tries = 0; tries < 100 && !is_dated_by_arrival; ++tries) {
    const Instant before = clock_now();
    send_bytes(100);
    const Instant after = clock_now();
    sleep_until(after + 20ms);
    const std::span messages = batch_.read(socket_);
    ASSERT_EQ(messages.size(), 1);
    EXPECT_GT(messages[0].arrived_at, before - 1ms);
    is_dated_by_arrival = messages[0].arrived_at < after + 10ms;
  }
  EXPECT_TRUE(is_dated_by_arrival);
}

TEST_F(ReceiveBatchTest, TellsTheHopLimitAndWhereToCutABatch) {
  set_socket_option(socket_, SOL_IPV6, IPV6_UNICAST_HOPS, 5);
  send_bytes(700);
  set_socket_option(socket_, SOL_UDP, UDP_SEGMENT, 1000);
  send_bytes(2500);
  const std::span messages = batch_.read(socket_);
  ASSERT_EQ(messages.size(), 2);
  EXPECT_EQ(messages[0].each, 700);
  EXPECT_EQ(messages[1].each, 1000);
  EXPECT_EQ(messages[1].bytes.size(), 2500);
  EXPECT_EQ(messages[1].hop_limit, 5);
  EXPECT_TRUE(batch_.read(socket_).empty());
}

}  // namespace
}  // namespace weft::receive_batch_test
