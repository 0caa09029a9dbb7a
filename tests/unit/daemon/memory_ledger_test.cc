#include "daemon/clients/memory_ledger.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <thread>

#include "io/clock.h"

namespace {
bool are_watches_used_up = false;
}

// The real limit is the whole user's, and other tests need their watches.
extern "C" int inotify_add_watch(int instance, const char* path, uint32_t events) {
  if (!are_watches_used_up) {
    return static_cast<int>(syscall(SYS_inotify_add_watch, instance, path, events));
  }
  errno = ENOSPC;
  return -1;
}

namespace weft::clients::memory_ledger_test {
namespace {

constexpr UserId kTenant = 2002;
constexpr uint64_t kLimit = 64 << 20;

// Returns whether it was admitted. It is unmapped afterwards.
bool lend(MemoryLedger& ledger, const Descriptor& file, uint64_t bytes_of_holes) {
  EXPECT_EQ(ftruncate(file.get(), kClientMemoryBytes), 0);
  void* const mapped = mmap(nullptr, kClientMemoryBytes, PROT_READ | PROT_WRITE,
                            MAP_SHARED | MAP_NORESERVE, file.get(), 0);
  const auto base = reinterpret_cast<uint64_t>(mapped);
  const bool is_admitted = ledger.add_mapping(base, file.get(), kTenant).ok();
  if (is_admitted) {
    for (uint64_t at = 0; at < bytes_of_holes; at += 256 << 10) ledger.charge(base + at);
    ledger.remove_mapping(base);
  }
  munmap(mapped, kClientMemoryBytes);
  return is_admitted;
}

TEST(MemoryLedger, AShareComesBackThoughItsMemoryCouldNotBeWatchedAtFirst) {
  rlimit before{};
  getrlimit(RLIMIT_RSS, &before);
  const rlimit small{kLimit, before.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_RSS, &small), 0);
  MemoryLedger ledger;
  const auto is_admitted = [&] { return lend(ledger, Descriptor(memfd_create("next", 0)), 0); };
  Descriptor first(memfd_create("first", 0));
  are_watches_used_up = true;
  EXPECT_TRUE(lend(ledger, first, kLimit));
  EXPECT_FALSE(is_admitted());
  are_watches_used_up = false;
  EXPECT_FALSE(is_admitted()) << "the memory is still there";

  first = {};
  for (const Instant end = clock_now() + 20s; !is_admitted() && clock_now() < end;) {
    std::this_thread::sleep_for(10ms);
  }
  EXPECT_TRUE(is_admitted());
  setrlimit(RLIMIT_RSS, &before);
}

}  // namespace
}  // namespace weft::clients::memory_ledger_test
