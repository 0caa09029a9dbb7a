#include "daemon/link_driver.h"

#include <gtest/gtest.h>

namespace weft {
namespace {

// Hands over one packet at a time.
class BackloggedNic final : public Nic {
 public:
  void receive(const Receiver& receiver) override {
    if (waiting == 0) return;
    --waiting;
    receiver({}, {});
  }
  Instant next_start(Instant ready_at) const override { return ready_at; }
  void send(const Packet&, Instant) override {}
  Instant flush() override { return kNever; }
  Discards discards() const override { return {}; }

  int waiting = 0;
};

struct CountingMachine {
  void receive(const Packet&, Instant, Instant) { ++received; }
  std::optional<Packet> transmit(Instant, Instant) {
    received_before_sending = received;
    return std::nullopt;
  }
  static Instant paced_until() { return kNever; }
  static Instant deadline() { return kNever; }
  void expire(Instant) {}
  void set_run_length(int) {}

  int received = 0;
  int received_before_sending = 0;
};

int received_before_sending_after_a_stall(int waiting) {
  EventLoop loop;
  BackloggedNic nic;
  CountingMachine machine;
  LinkDriver driver(loop, nic, machine);
  driver.poll(loop.now());
  nic.waiting = waiting;
  for (const Instant end = clock_now() + 10ms; loop.refresh_now() < end;) loop.run_once(end);
  driver.poll(loop.now());
  return machine.received_before_sending;
}

// The last of them may say that a link has failed.
TEST(LinkDriver, AfterAStallReadsAllThatHasArrivedBeforeItSends) {
  EXPECT_EQ(received_before_sending_after_a_stall(20), 20);
}

TEST(LinkDriver, AFloodDoesNotKeepItFromSending) {
  EXPECT_LT(received_before_sending_after_a_stall(1000), 1000);
}

}  // namespace
}  // namespace weft
