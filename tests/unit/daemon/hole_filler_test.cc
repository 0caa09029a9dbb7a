#include "daemon/clients/hole_filler.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <poll.h>
#include <sys/mman.h>

#include "daemon/udp/link_socket.h"
#include "io/udp_socket.h"

namespace weft::clients {
namespace {

TEST(HoleFiller, APacketIsSentThoughItsBodyHasBecomeAHole) {
  EventLoop loop;
  const Result<std::unique_ptr<HoleFiller>> holes = HoleFiller::start(loop, [] {});
  if (!holes) GTEST_SKIP() << holes.error().message;
  const Descriptor file(memfd_create("test", MFD_ALLOW_SEALING));
  ASSERT_EQ(ftruncate(file.get(), kClientMemoryBytes), 0);
  ASSERT_EQ(fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK), 0);
  const auto adopted = (*holes)->adopt(*ClientMemory::map(file.get()), file.get(), 2002);
  ASSERT_TRUE(adopted.ok());

  const Address loopback = *Address::resolve("127.0.0.1");
  const Result<Descriptor> receiver = open_udp_socket(loopback, kLinkBufferBytes);
  Address target = loopback;
  socklen_t size = target.size();
  ASSERT_EQ(getsockname(receiver->get(), target.raw(), &size), 0);
  Result<LinkSocket> sender = LinkSocket::open(loopback, target, {});
  const Frame frame{.body_size = 1000, .body = Payload::borrow(adopted->memory->base())};
  ASSERT_EQ(sender->send({&frame, 1}, Instant()), 1);

  pollfd arrival{.fd = receiver->get(), .events = POLLIN};
  EXPECT_EQ(poll(&arrival, 1, 10'000), 1);
}

}  // namespace
}  // namespace weft::clients
