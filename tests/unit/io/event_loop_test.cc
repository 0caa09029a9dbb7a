#include "io/event_loop.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <optional>
#include <thread>

namespace weft::event_loop_test {
namespace {

TEST(EventLoopTest, TimersFireInOrderAndNeverEarly) {
  EventLoop loop;
  const Instant start = loop.now();
  std::string fired;
  Timer last(loop, [&] {
    fired += "last";
    loop.stop();
  });
  Timer first(loop, [&] { fired += "first "; });
  Timer cancelled(loop, [&] { fired += "cancelled "; });
  last.set(start + 2ms);
  first.set(start + 1ms);
  cancelled.set(start);
  cancelled.set(kNever);
  loop.run();
  EXPECT_EQ(fired, "first last");
  EXPECT_GE(clock_now(), start + 2ms);
}

TEST(EventLoopTest, AWatchThatAHandlerDestroysIsNotCalled) {
  EventLoop loop;
  const Descriptor one(eventfd(1, 0));
  const Descriptor other(eventfd(1, 0));
  std::optional<Watch> watches[2];
  int calls = 0;
  const auto destroy_both = [&](uint32_t) {
    for (std::optional<Watch>& watch : watches) watch.reset();
    ++calls;
  };
  watches[0].emplace(loop, one.get(), destroy_both);
  watches[1].emplace(loop, other.get(), destroy_both);
  loop.run_once();
  EXPECT_EQ(calls, 1);
}

TEST(EventLoopTest, AnotherThreadCanWakeIt) {
  EventLoop loop;
  const std::jthread other([&] { loop.post([&] { loop.stop(); }); });
  loop.run();
  EXPECT_TRUE(loop.is_stopped());
}

}  // namespace
}  // namespace weft::event_loop_test
