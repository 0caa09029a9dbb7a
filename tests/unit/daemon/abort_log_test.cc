#include "client_protocol/abort_log.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <set>

namespace weft::clients::abort_log_test {
namespace {

std::set<uint64_t> keys_in(const Descriptor& log) {
  std::set<uint64_t> keys;
  for (const LoggedAbort& abort : read_aborts(log)) keys.insert(abort.key[0]);
  return keys;
}

TEST(AbortLog, KeepsTheLatestWhenItIsFull) {
  const Descriptor log(memfd_create("log", 0));
  constexpr uint64_t kLast = 3000;
  for (uint64_t key = 0; key <= kLast; ++key) {
    append_abort(log,
                 {{key, 0}, std::vector<HostId>(2048 - key % 7), {ErrorCode::kAborted, "NaN"}});
  }
  const std::set<uint64_t> keys = keys_in(log);
  EXPECT_GE(keys.size(), 1000);
  for (uint64_t key = kLast - 999; key <= kLast; ++key) EXPECT_TRUE(keys.contains(key)) << key;
  EXPECT_LT(lseek(log.get(), 0, SEEK_END), kAbortLogBytes + 5000);
}

TEST(AbortLog, ARecordThatIsTornHidesNoOther) {
  for (off_t at = 8; at < 8 + 47; ++at) {
    const Descriptor log(memfd_create("log", 0));
    for (const uint64_t key : {1, 2})
      append_abort(log, {{key, 0}, {3, 4}, {ErrorCode::kAborted, "NaN"}});
    ASSERT_EQ(pwrite(log.get(), "\xee", 1, at), 1);
    EXPECT_EQ(keys_in(log), std::set<uint64_t>{2}) << at;
  }
}

}  // namespace
}  // namespace weft::clients::abort_log_test
