#include "daemon/native/transmit_thread.h"

#include <gtest/gtest.h>
#include <poll.h>

#include <algorithm>
#include <future>

#include "io/udp_socket.h"

namespace weft {
namespace {

constexpr uint16_t kLength = 4096;
constexpr NodeId kFrom = NodeId::host(0);
constexpr NodeId kTo = NodeId::host(1);

// A pair of local sockets stands in for the network. It ignores addresses, keeps order, and is full
// after a few packets.
class TransmitThreadTest : public testing::Test {
 protected:
  void SetUp() override {
    std::array<int, 2> ends{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK, 0, ends.data()), 0);
    near_ = Descriptor(ends[0]);
    far_ = Descriptor(ends[1]);
    set_socket_option(near_, SOL_SOCKET, SO_SNDBUF, 4 * kLength);
  }

  // Packet number n is at offset n, and filled with n.
  void hand_over(size_t count, uint8_t attempt = 0) {
    std::vector<Departure> departures;
    for (; departures.size() < count; ++handed_over_) {
      std::byte* bytes = &tensor_.at(handed_over_ * kLength);
      std::fill_n(bytes, kLength, static_cast<std::byte>(handed_over_));
      departures.push_back({{.attempt = attempt,
                             .source = kFrom,
                             .destination = kTo,
                             .length = kLength,
                             .offset = handed_over_,
                             .payload = Payload::borrow(bytes)}});
    }
    thread_.hand_over(departures);
  }

  void reuse_tensor() { std::ranges::fill(tensor_, std::byte{0xff}); }

  void expect_all_to_arrive_as_they_were() {
    for (size_t number = 0; number < handed_over_; ++number) {
      pollfd readable{.fd = far_.get(), .events = POLLIN};
      ASSERT_EQ(poll(&readable, 1, 30'000), 1);
      std::array<std::byte, sizeof(OwnHeaderBytes) + kLength> bytes;
      ASSERT_EQ(recv(far_.get(), bytes.data(), bytes.size(), 0), bytes.size());
      Packet packet;
      ASSERT_EQ(codec_.decode_datagram(kFrom, bytes, packet), Decoded::kAccepted);
      ASSERT_EQ(packet.offset, number);
      ASSERT_EQ(std::ranges::count(packet.body(), static_cast<std::byte>(number)), kLength);
    }
  }

  std::vector<std::byte> tensor_ = std::vector<std::byte>(size_t{250} * kLength);
  size_t handed_over_ = 0;
  Descriptor near_;
  Descriptor far_;
  FabricKey key_{};
  Codec codec_{KeyRing::of(key_), kTo, 1};
  Transmitter transmitter_{near_, key_, kFrom, false};
  std::promise<void> has_room_again_;
  TransmitThread thread_{transmitter_, [this] { has_room_again_.set_value(); }};

  // Leaves the thread stuck on a full socket, so that whatever comes next has to wait.
  void fill_socket() {
    hand_over(20);
    pollfd readable{.fd = far_.get(), .events = POLLIN};
    ASSERT_EQ(poll(&readable, 1, 30'000), 1);
  }
};

TEST_F(TransmitThreadTest, ReadsNoPayloadOnceTheyAreReleasedThoughTheSocketIsFull) {
  fill_socket();
  hand_over(50);
  thread_.release_payloads();
  reuse_tensor();
  EXPECT_FALSE(thread_.is_idle());
  expect_all_to_arrive_as_they_were();
}

TEST_F(TransmitThreadTest, DoesNotBorrowWhatIsSentAgain) {
  fill_socket();
  thread_.release_payloads();
  hand_over(50, 1);
  reuse_tensor();
  expect_all_to_arrive_as_they_were();
}

TEST_F(TransmitThreadTest, SaysWhenItHasRoomAgain) {
  fill_socket();
  hand_over(TransmitThread::kMostWaiting);
  EXPECT_FALSE(thread_.has_room());
  expect_all_to_arrive_as_they_were();
  EXPECT_EQ(has_room_again_.get_future().wait_for(0s), std::future_status::ready);
  EXPECT_TRUE(thread_.has_room());
}

TEST_F(TransmitThreadTest, StopsThoughTheSocketIsFull) {
  fill_socket();
  EXPECT_FALSE(thread_.is_idle());
}

}  // namespace
}  // namespace weft
