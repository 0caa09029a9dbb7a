#include "client/usable_memory.h"

#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <array>
#include <cerrno>
#include <thread>

namespace weft::clients::usable_memory_test {
namespace {

// As for secret memory or a driver's, and for any before Linux 5.14.
bool make_this_thread_populate_nothing() {
  std::array<sock_filter, 4> filter{{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                     BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_madvise, 0, 1),
                                     BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EINVAL),
                                     BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog program{filter.size(), filter.data()};
  return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
         prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0;
}

TEST(UsableMemoryTest, IsToldApartEvenIfTheKernelWillNotPopulateIt) {
  const uint64_t page = page_bytes();
  auto* const memory = static_cast<std::byte*>(
      mmap(nullptr, 3 * page, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  memory[0] = std::byte{7};
  mprotect(memory + page, page, PROT_READ);
  mprotect(memory + 2 * page, page, PROT_NONE);
  std::thread([&] {
    ASSERT_TRUE(make_this_thread_populate_nothing());
    EXPECT_TRUE(is_usable(memory + 1, page - 1, true));
    EXPECT_FALSE(is_usable(memory + 1, page, true));
    EXPECT_TRUE(is_usable(memory + 1, 2 * page - 1, false));
    EXPECT_FALSE(is_usable(memory + 1, 2 * page, false));
  }).join();
  EXPECT_EQ(memory[0], std::byte{7});
  munmap(memory, 3 * page);
}

TEST(UsableMemoryTest, SecretMemoryIs) {
  const auto secret = static_cast<int>(syscall(SYS_memfd_secret, 0));
  if (secret < 0) GTEST_SKIP() << "this kernel has none";
  ASSERT_EQ(ftruncate(secret, 1), 0);
  void* const memory = mmap(nullptr, 1, PROT_READ | PROT_WRITE, MAP_SHARED, secret, 0);
  EXPECT_TRUE(is_usable(static_cast<std::byte*>(memory), 1, true));
  munmap(memory, 1);
  close(secret);
}

}  // namespace
}  // namespace weft::clients::usable_memory_test
