#include "daemon/link_driver.h"

#include <gtest/gtest.h>

#include <thread>

namespace weft::link_driver_test {
namespace {

// Hands over one packet at a time, and lets go of one at each flush.
class BackloggedNic final : public Nic {
 public:
  void receive(const Receiver& receiver) override {
    if (waiting == 0) return;
    --waiting;
    const Arrival arrival;
    receiver({&arrival, 1});
  }
  Instant next_start(Instant ready_at) const override { return is_full ? kNever : ready_at; }
  void send(const Burst& burst, Instant) override { borrowed += burst.size(); }
  Instant flush() override {
    borrowed = std::max(borrowed - 1, 0);
    return poll_at;
  }
  bool is_borrowing() const override { return borrowed > 0; }
  Discards discards() const override { return {}; }

  bool is_full = false;
  int waiting = 0;
  int borrowed = 0;
  Instant poll_at = kNever;
};

BackloggedNic& add_nic(Nics& nics) {
  return static_cast<BackloggedNic&>(*nics.emplace_back(std::make_unique<BackloggedNic>()));
}

struct CountingMachine {
  void receive(Port port, std::span<const Arrival> batch, Instant) {
    received_at[port] += static_cast<int>(batch.size());
    received += static_cast<int>(batch.size());
  }
  bool transmit(Port port, Instant, Instant, Burst& burst) {
    sent_at[port] += slots_in_burst;
    received_before_sending = received;
    burst.clear();
    while (burst.size() < slots_in_burst) burst.add_slot({}, 0, {});
    sent += slots_in_burst;
    return slots_in_burst > 0;
  }
  static Instant paced_until() { return kNever; }
  static Instant deadline() { return kNever; }
  void expire(Instant) {}
  void set_driver_state(const DriverState&, Instant) {}
  LaneMeter& lane_meter() { return meter; }
  LaneMeter meter;

  int slots_in_burst = 0;
  std::array<int, 3> sent_at{};
  std::array<int, 3> received_at{};
  int sent = 0;
  int received = 0;
  int received_before_sending = 0;
};

int received_before_sending_after_a_stall(int waiting) {
  EventLoop loop;
  Nics nics;
  BackloggedNic& nic = add_nic(nics);
  CountingMachine machine;
  LinkDriver driver(loop, nics, machine);
  std::this_thread::sleep_for(5ms);  // The loop's time stands, so the first poll seems stalled too.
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

TEST(LinkDriver, FreePortsTakeTurnsAndAFullOneHoldsNoneUp) {
  EventLoop loop;
  Nics nics;
  add_nic(nics).is_full = true;
  add_nic(nics);
  add_nic(nics).waiting = 1;
  CountingMachine machine{.slots_in_burst = 1};
  LinkDriver(loop, nics, machine).poll(loop.now());
  EXPECT_EQ(machine.received_at, (std::array{0, 0, 1}));
  EXPECT_GT(machine.sent, 0);
  EXPECT_EQ(machine.sent_at, (std::array{0, machine.sent / 2, machine.sent / 2}));
}

class LinkDriverTurn : public testing::Test {
 protected:
  EventLoop loop_;
  Nics nics_;
  BackloggedNic& nic_ = add_nic(nics_);
  CountingMachine machine_;
  LinkDriver<CountingMachine> driver_{loop_, nics_, machine_};
};

TEST_F(LinkDriverTurn, EndsOnlyOnceTheNicHasLetGoOfBorrowedMemory) {
  machine_.slots_in_burst = 10;
  driver_.poll(loop_.now());
  EXPECT_GT(machine_.sent, 1);
  EXPECT_EQ(nic_.borrowed, 0);
}

TEST_F(LinkDriverTurn, IsNoLongerForLongBursts) {
  machine_.slots_in_burst = 1;
  driver_.poll(loop_.now());
  const int singly = std::exchange(machine_.sent, 0);
  machine_.slots_in_burst = 10;
  driver_.poll(loop_.now());
  EXPECT_NEAR(machine_.sent, singly, 9);
}

TEST_F(LinkDriverTurn, IsDueAgainWhenTheNicAsksToBePolled) {
  driver_.poll(loop_.now());
  EXPECT_EQ(driver_.deadline(), kNever);
  nic_.poll_at = loop_.now();
  driver_.poll(loop_.now());
  EXPECT_LE(driver_.deadline(), loop_.now());
}

}  // namespace
}  // namespace weft::link_driver_test
