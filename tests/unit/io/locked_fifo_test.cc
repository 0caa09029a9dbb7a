#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <future>

#include "io/descriptor.h"
#include "unit/io/directory_disk_fixture.h"

namespace weft::locked_fifo_test {
namespace {

// A tenant can put one in a file's place between the moment of looking and that of opening.
TEST_F(DirectoryDiskTest, DoesNotWaitForTheLockOfAFifo) {
  const fs::path path = state_ / "fifo";
  ASSERT_EQ(mkfifo(path.c_str(), 0600), 0);
  const Descriptor fifo(::open(path.c_str(), O_RDWR));
  int ends[2];
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends), 0);
  const Descriptor silent(ends[0]);
  const Descriptor other(ends[1]);
  // This holds the lock for as long as the socket is silent. Nothing shows that it has got so far,
  // but if it is late the test only proves less.
  std::thread holder([&] { splice(silent.get(), nullptr, fifo.get(), nullptr, 1, 0); });
  std::this_thread::sleep_for(100ms);

  std::future<bool> refused = std::async(std::launch::async, [&] {
    const auto as_source = [path](Sources& sources) { return sources.open_source(path); };
    return !run([](Directory& directory) { return directory.open_to_read("fifo"); }) &&
           !wait_for(disk_->run_on_sources(Instant(), as_source));
  });
  EXPECT_EQ(refused.wait_for(30s), std::future_status::ready);
  shutdown(other.get(), SHUT_RDWR);
  holder.join();
  EXPECT_TRUE(refused.get());
}

}  // namespace
}  // namespace weft::locked_fifo_test
