#include "core/base/mailbox.h"

#include <gtest/gtest.h>

#include <atomic>
#include <memory>
#include <thread>

namespace weft::mailbox_test {
namespace {

// The reader looks only when it is woken, so a wake-up that was lost would leave it waiting.
TEST(Mailbox, PassesAllInOrderToAnotherThread) {
  constexpr int kItems = 100'000;
  Mailbox<std::unique_ptr<int>> mailbox;
  std::atomic<bool> is_woken = false;
  const std::jthread writer([&] {
    for (int item = 0; item < kItems; ++item) {
      if (mailbox.push(std::make_unique<int>(item))) is_woken = true;
    }
  });
  int taken = 0;
  int out_of_order = 0;
  while (taken < kItems) {
    while (!is_woken.exchange(false)) std::this_thread::yield();
    mailbox.take_all([&](std::unique_ptr<int> item) { out_of_order += *item != taken++ ? 1 : 0; });
  }
  EXPECT_EQ(out_of_order, 0);
}

TEST(Mailbox, DestroysWhatWasNeverTaken) {
  const auto item = std::make_shared<int>();
  {
    Mailbox<std::shared_ptr<int>> mailbox;
    EXPECT_TRUE(mailbox.push(item));
    EXPECT_FALSE(mailbox.push(item));
  }
  EXPECT_EQ(item.use_count(), 1);
}

}  // namespace
}  // namespace weft::mailbox_test
