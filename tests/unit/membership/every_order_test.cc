// Walks every state that a small group can reach. Any message that was ever sent may arrive at any
// later moment, any number of times or never, and timers fire whenever they like.
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <bitset>
#include <map>
#include <set>
#include <tuple>
#include <unordered_set>
#include <vector>

#include "core/base/random.h"
#include "core/membership/agreement.h"

namespace weft::membership::every_order_test {
namespace {

// How often each thing may happen in one history, on any members.
struct Bounds {
  int members = 3;
  int timers = 0;
  int restarts = 0;
  int withdrawals = 0;
  bool restarts_forget = false;
};

// Numbers the distinct values that it is shown, so that a state is a few small integers.
template <typename Value>
class Numbering {
 public:
  int number_of(const Value& value) {
    const auto [place, is_new] = numbers_.try_emplace(value, values_.size());
    if (is_new) values_.push_back(&place->first);
    return place->second;
  }
  const Value& operator[](int number) const { return *values_[number]; }
  int size() const { return static_cast<int>(values_.size()); }

 private:
  std::map<Value, int> numbers_;
  std::vector<const Value*> values_;
};

class Walk {
 public:
  explicit Walk(const Bounds& bounds) : bounds_(bounds) {
    State state{.left = {bounds.timers, bounds.restarts, bounds.withdrawals}};
    for (Member member = 0; member < bounds.members; ++member) {
      state.hosts[member] = hosts_.number_of(Agreement(terms_of(member)));
      state = after(state, member, kGoOn);
    }
    visit(state);
    while (!unexplored_.empty() && !disagreed_) {
      state = unexplored_.back();
      unexplored_.pop_back();
      explore(state);
    }
    testing::Test::RecordProperty("states", static_cast<int>(seen_.size()));
  }

  bool disagreed() const { return disagreed_; }
  const Numbering<Successor>& successors() const { return successors_; }
  static uint64_t held_by(int member) { return 10 + member; }

 private:
  // Other events are the numbers of messages, which arrive.
  enum Event : int { kTimer = -1, kRestart = -2, kWithdraw = -3, kGoOn = -4 };

  struct Sent {
    Member from;
    Member to;
    Message message;
    auto operator<=>(const Sent&) const = default;
  };

  struct State {
    std::array<int, 5> hosts{};
    std::array<int, 3> left{};  // Timers, restarts and withdrawals.
    int decided = -1;           // The first successor that any member has known.
    std::bitset<4096> sent;
  };

  struct Step {
    int host = 0;
    int decided = -1;
    std::vector<int> sent;
  };

  Terms terms_of(Member member) const {
    return {.members = bounds_.members, .self = member, .period = 1ms};
  }

  void explore(const State& state) {
    for (Member member = 0; member < bounds_.members; ++member) {
      if (hosts_[state.hosts[member]].successor()) continue;
      visit(after(state, member, kGoOn));
      for (const Event event : {kTimer, kRestart, kWithdraw}) {
        State next = state;
        if (next.left[-1 - event]-- > 0) visit(after(next, member, event));
      }
    }
    for (int message = 0; message < messages_.size(); ++message) {
      if (state.sent[message]) visit(after(state, messages_[message].to, message));
    }
  }

  void visit(const State& state) {
    uint64_t digest = mix(std::hash<decltype(state.sent)>()(state.sent), state.decided);
    for (const int host : state.hosts) digest = mix(digest, host);
    for (const int left : state.left) digest = mix(digest, left);
    if (seen_.insert(digest).second) unexplored_.push_back(state);
  }

  State after(State state, Member member, int event) {
    const auto [place, is_new] = steps_.try_emplace({state.hosts[member], event});
    if (is_new) place->second = take_step(hosts_[state.hosts[member]], member, event);
    const Step& step = place->second;
    state.hosts[member] = step.host;
    for (const int message : step.sent) state.sent.set(message);
    forget_waits_for_ended_ballots(state);
    if (state.decided < 0) state.decided = step.decided;
    if (step.decided >= 0 && step.decided != state.decided) disagreed_ = true;
    return state;
  }

  // They are no votes, and nobody is left to wait. Each would double the states.
  void forget_waits_for_ended_ballots(State& state) const {
    for (const int number : waits_) {
      const Sent& wait = messages_[number];
      if (hosts_[state.hosts[wait.to]].vote().promised != wait.message.ballot) {
        state.sent.reset(number);
      }
    }
  }

  Step take_step(Agreement host, Member member, int event) {
    Step step{.host = hosts_.number_of(host)};
    if (host.successor()) return step;
    const auto send = [&](Member to, Message message) {
      // News of a decision can only spread it, and would multiply the states.
      if (message.kind == Message::Kind::kDecided) return;
      // These two move only deadlines and sizes, which the walk ignores.
      message.has_quorum = message.full_size = false;
      step.sent.push_back(messages_.number_of({member, to, message}));
      if (message.kind == Message::Kind::kWait) waits_.insert(step.sent.back());
    };
    if (event == kTimer) {
      host.wake({});
    } else if (event == kRestart) {
      host = Agreement(terms_of(member), bounds_.restarts_forget ? Vote{} : host.vote());
    } else if (event == kWithdraw) {
      host.withdraw();
    } else if (event == kGoOn) {
      host.go_on(held_by(member), {});
    } else if (const Sent& sent = messages_[event];
               const auto answer = host.receive(sent.from, sent.message, {})) {
      send(sent.from, *answer);
    }
    while (const auto outgoing = host.transmit()) send(outgoing->to, outgoing->message);
    if (host.successor()) {
      step.decided = successors_.number_of(*host.successor());
      host = Agreement(terms_of(member), {.decided = true});  // All that have decided act alike.
    }
    step.host = hosts_.number_of(host);
    return step;
  }

  Bounds bounds_;
  Numbering<Agreement> hosts_;
  Numbering<Sent> messages_;
  std::set<int> waits_;  // Those of the messages that say "wait".
  Numbering<Successor> successors_;
  std::map<std::pair<int, int>, Step> steps_;
  std::unordered_set<uint64_t> seen_;
  std::vector<State> unexplored_;
  bool disagreed_ = false;
};

// Returns how many different successors some history decides.
int check_every_order(const Bounds& bounds) {
  const Walk walk(bounds);
  EXPECT_FALSE(walk.disagreed());
  for (int number = 0; number < walk.successors().size(); ++number) {
    const auto& [lost, least_held, newcomers, trims] = walk.successors()[number];
    int first = 0;
    while (std::ranges::count(lost, first) > 0) ++first;
    const int staying = bounds.members - static_cast<int>(lost.size());
    EXPECT_TRUE(2 * staying > bounds.members || (2 * staying == bounds.members && first == 0));
    EXPECT_EQ(least_held, Walk::held_by(first));
    EXPECT_TRUE(trims.empty());
  }
  return walk.successors().size();
}

TEST(EveryOrder, OfTwoHostsOnlyTheFirstGoesOnAlone) {
  EXPECT_EQ(check_every_order({.members = 2, .timers = 3, .restarts = 2, .withdrawals = 1}), 2);
}

TEST(EveryOrder, ThreeHostsWithRivalProposers) {
  EXPECT_EQ(check_every_order({.members = 3, .timers = 3}), 4);
}

TEST(EveryOrder, ThreeHostsWithARestartAndALostRank) {
  EXPECT_EQ(check_every_order({.members = 3, .timers = 1, .restarts = 1, .withdrawals = 1}), 4);
}

TEST(EveryOrder, FourHostsMayTie) {
  EXPECT_EQ(check_every_order({.members = 4, .timers = 1}), 7);
}

TEST(EveryOrder, FiveHostsLoseRanks) {
  EXPECT_EQ(check_every_order({.members = 5, .withdrawals = 2}), 11);
}

TEST(EveryOrder, TheWalkFindsWhatAForgottenVoteDoes) {
  EXPECT_TRUE(
      Walk({.members = 3, .timers = 2, .restarts = 1, .restarts_forget = true}).disagreed());
}

}  // namespace
}  // namespace weft::membership::every_order_test
