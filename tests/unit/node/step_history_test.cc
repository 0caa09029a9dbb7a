// What the controller learns of calls from the hosts' ledgers.

#include "core/control/step_history.h"

#include <gmock/gmock.h>

#include <deque>

#include "core/control/call_reports.h"
#include "core/control/latecomers.h"
#include "unit/node/management_network.h"

namespace weft::step_history_test {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

constexpr int kHosts = 4;

class StepHistoryTest : public testing::Test {
 protected:
  void SetUp() override {
    network.start_controller(store, 0, 1s);
    network.start_nodes();
    for (HostId host = 0; host < kHosts; ++host) {
      Ledger& ledger = ledgers.emplace_back(network.settings, host, Calendar());
      network.nodes[NodeId::host(host)].adds_to_report = [this, &ledger](pb::Telemetry& out) {
        report_finished_calls(ledger, out, network.now);
      };
    }
    network.run_for(10ms);
  }

  // All hosts end it together, `takes` after the last has entered.
  CallKey call(Duration takes, HostId late_host = 0, Duration lateness = {}, uint64_t group = 1) {
    const CallKey key{group, next_sequence++};
    const Instant first_entry = network.now;
    const auto enter = [&](HostId host) {
      ledgers[host].begin({.group = key.group,
                           .sequence = key.sequence,
                           .hosts = kHosts,
                           .first_entered = network.now,
                           .last_entered = network.now,
                           .awaited_since = first_entry},
                          lane, network.now);
    };
    for (HostId host = 0; host < kHosts; ++host) {
      if (host != late_host) enter(host);
    }
    network.run_for(lateness);
    enter(late_host);
    network.run_for(takes);
    for (Ledger& ledger : ledgers) ledger.end(key.group, key.sequence, "", network.now);
    return key;
  }

  void quick_calls(int count, Duration each, uint64_t group = 1) {
    while (count-- > 0) call(each, 0, {}, group);
  }

  const StepHistory& history() { return network.term().telemetry().steps(); }

  std::vector<Latecomer> latecomers() {
    network.run_for(2s);
    return find_latecomers(history(), network.now);
  }

  MemoryControlStore store;
  ManagementNetwork network{{.leaves = 2, .spines = 2, .hosts_per_leaf = 2}};
  LaneMeter lane;
  std::deque<Ledger> ledgers;
  uint64_t next_sequence = 0;
};

TEST_F(StepHistoryTest, AStallIsKeptWithItsLateHostWhereverItFallsBetweenPolls) {
  std::vector<CallKey> stalls;
  for (int round = 0; round < 20; ++round) {
    stalls.push_back(call(1ms, 2, 2s));
    quick_calls(800 + 11 * round, 5ms);
  }
  EXPECT_LE(history().all().size(), 240 + stalls.size());
  for (const CallKey& key : stalls) {
    const StepView* step = history().find(key);
    ASSERT_NE(step, nullptr) << key.name();
    EXPECT_EQ(step->hosts, kHosts);
    EXPECT_EQ(step->last_to_enter, 2);
    EXPECT_NEAR(step->wait_seconds(), 2, 0.01);
    EXPECT_NE(ledgers[2].find(key.group, key.sequence), nullptr) << "the late host has dropped it";
  }
  network.run_for(10min);
  quick_calls(8000, 5ms);
  EXPECT_EQ(history().find(stalls.back()), nullptr);
}

TEST_F(StepHistoryTest, AHostIsNamedThatIsLateOnlyForTheFirstCallOfEachStep) {
  for (int step = 0; step < 20; ++step) {
    call(1ms, 2, 500ms);
    quick_calls(40, 10ms);
    quick_calls(10, 100ms, /*group=*/2);
  }
  EXPECT_THAT(latecomers(), ElementsAre(Field(&Latecomer::host, 2)));
}

TEST_F(StepHistoryTest, AHostIsNamedThatIsALittleLateForEveryCall) {
  for (int step = 0; step < 2000; ++step) call(1ms, 3, 12ms);
  EXPECT_THAT(latecomers(), ElementsAre(Field(&Latecomer::host, 3)));
}

// They would fill the history, since hosts report every slow call and few of the others.
TEST_F(StepHistoryTest, HiccupsAmongManyQuickCallsNameNobody) {
  for (int second = 0; second < 30; ++second) {
    call(1ms, 2, 30ms);
    quick_calls(1000, 1ms);
  }
  EXPECT_THAT(latecomers(), IsEmpty());
}

TEST_F(StepHistoryTest, HostsThatWaitForEachOtherInTurnAreNotNamed) {
  for (int step = 0; step < 60; ++step) call(1ms, step % 2, step % 2 == 0 ? 300ms : 200ms);
  EXPECT_THAT(latecomers(), IsEmpty());
}

TEST_F(StepHistoryTest, EachRoundGetsItsOwnAnswersThroughLossAndRestarts) {
  network.loss = network.repeats = 0.3;
  network.jitter = 5ms;
  network.kill(NodeId::host(3));
  for (int round = 0; round < 40; ++round) {
    pb::CallQuery query;
    query.set_job(std::to_string(round));
    network.start(NodeId::host(round % 3));
    network.term().ask_about_calls(query, network.term().poller().hosts(), network.now);
    network.settle(NodeId::controller());
    const bool is_cut_short = round % 2 == 0;
    network.run_for(is_cut_short ? 2ms : 30s);
    const CallReports reports = *network.term().take_call_reports();
    for (const auto& [host, report] : reports.by_host) {
      EXPECT_THAT(report.other_jobs(), ElementsAre(query.job()));
    }
    if (is_cut_short) continue;
    EXPECT_THAT(reports.unanswered, ElementsAre(3));
  }
  network.run_for(1s);
  network.tap = [](const ControlMessage& sent) { EXPECT_FALSE(unwrap(sent)->poll().has_calls()); };
  network.run_for(5s);
}

}  // namespace
}  // namespace weft::step_history_test
