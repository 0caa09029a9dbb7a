#include "daemon/clients/hole_filler.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include "daemon/udp/link_socket.h"
#include "io/udp_socket.h"

namespace weft::clients::hole_filler_test {
namespace {

Descriptor make_memory() {
  Descriptor file(memfd_create("test", MFD_ALLOW_SEALING));
  EXPECT_EQ(ftruncate(file.get(), kClientMemoryBytes), 0);
  EXPECT_EQ(fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK), 0);
  return file;
}

TEST(HoleFiller, APacketIsSentThoughItsBodyHasBecomeAHole) {
  EventLoop loop;
  HoleFiller holes(loop, [] {});
  if (!holes.sees_holes()) GTEST_SKIP() << "userfaultfd is forbidden";
  const Descriptor file = make_memory();
  const auto adopted = holes.adopt(*ClientMemory::map(file.get()), file.get(), 2002);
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

// A tenant that punches in a loop would win nearly every race with the thread that fills.
TEST(HoleFiller, AHoleThatIsPunchedAgainIsLeftToTheKernelForAWhile) {
  EventLoop loop;
  HoleFiller holes(loop, [] {});
  if (!holes.sees_holes()) GTEST_SKIP() << "userfaultfd is forbidden";
  const Descriptor file = make_memory();
  const auto adopted = holes.adopt(*ClientMemory::map(file.get()), file.get(), 2002);
  ASSERT_TRUE(adopted.ok());
  std::byte* const base = adopted->memory->base();
  constexpr uint64_t kStep = 256 << 10;
  const auto touch = [&](uint64_t offset) {
    *static_cast<volatile std::byte*>(base + offset) = std::byte{1};
  };
  const auto punch = [&] {
    EXPECT_EQ(fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, kStep), 0);
  };
  // A system call cannot wait for the filler, so it fails where a thread would have to.
  const auto is_watched = [&] {
    punch();
    return syscall(SYS_getrandom, base, 1, 0) < 0 && errno == EFAULT;
  };
  if (!is_watched()) GTEST_SKIP() << "this kernel lets system calls wait";

  touch(0);
  punch();
  touch(0);
  EXPECT_FALSE(is_watched());
  for (uint64_t piece = 1; piece <= 32; ++piece) touch(piece * kStep);
  EXPECT_TRUE(is_watched());
}

}  // namespace
}  // namespace weft::clients::hole_filler_test
