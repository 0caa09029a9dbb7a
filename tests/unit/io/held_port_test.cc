#include "io/held_port.h"

#include <gtest/gtest.h>

#include <barrier>
#include <thread>

#include "io/udp_socket.h"

namespace weft::held_port_test {
namespace {

// The parameter is the type of the sockets.
class HeldPort : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    const Descriptor first = make_socket();
    socklen_t size = address_.size();
    ASSERT_TRUE(serve(first));
    ASSERT_EQ(getsockname(first.get(), address_.raw(), &size), 0);
    holder_ = hold_port(address_, GetParam());
    if (!holder_.is_open()) GTEST_SKIP() << "this kernel has no IPv6";
  }

  static Descriptor make_socket(int interface = 0) {
    Descriptor made(socket(AF_INET, GetParam(), 0));
    EXPECT_TRUE(set_socket_option(made, SOL_SOCKET, SO_BINDTOIFINDEX, interface));
    return made;
  }

  bool serve(const Descriptor& socket) const {
    return bind_beside_holder(socket, address_.raw(), address_.size());
  }

  Address address_ = *Address::resolve("127.0.0.1");
  Descriptor holder_;
};

TEST_P(HeldPort, IsNeverGivenToTwoNodesThatStartTogether) {
  for (int round = 0; round < 20; ++round) {
    const Descriptor one = make_socket();
    const Descriptor other = make_socket();
    std::barrier together(2);
    bool has_other = false;
    std::thread rival([&] {
      together.arrive_and_wait();
      has_other = serve(other);
    });
    together.arrive_and_wait();
    const bool has_one = serve(one);
    rival.join();
    ASSERT_FALSE(has_one && has_other);
  }
  EXPECT_TRUE(serve(make_socket()));
}

TEST_P(HeldPort, IsGivenToAHostOnceOnEachOfItsInterfaces) {
  const Descriptor first_plane = make_socket(1001);
  const Descriptor second_plane = make_socket(1002);
  EXPECT_TRUE(serve(first_plane));
  EXPECT_TRUE(serve(second_plane));
  EXPECT_FALSE(serve(make_socket(1002)));
  EXPECT_FALSE(serve(make_socket()));
}

INSTANTIATE_TEST_SUITE_P(OfEitherType, HeldPort, testing::Values(SOCK_DGRAM, SOCK_STREAM));

}  // namespace
}  // namespace weft::held_port_test
