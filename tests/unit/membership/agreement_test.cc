// Who stays, and how soon that is known, on a network with delays and faults.
#include "core/membership/agreement.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <functional>
#include <map>
#include <vector>

#include "core/base/random.h"

namespace weft::membership::agreement_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Duration kDelay = 5us;
constexpr Duration kPeriod = 100us;
constexpr Duration kGrace = 2ms;
constexpr Duration kTimeout = 20ms;

class Network {
 public:
  explicit Network(int members, Duration period = kPeriod) : terms_{members, 0, period} {
    terms_.silent_rounds = terms_.rounds_in(kGrace);
    terms_.late_rounds = terms_.rounds_in(kTimeout);
    for (int member = 0; member < members; ++member) hosts_.push_back({start(member, {})});
  }

  std::function<bool(int from, int to, const Message&)> drops = [](auto&&...) { return false; };

  Agreement& operator[](int member) { return hosts_[member].agreement; }
  Duration elapsed() const { return now_.time_since_epoch(); }
  int64_t messages() const { return messages_; }

  void go_on(int member) {
    if (hosts_[member].is_frozen) return;
    (*this)[member].go_on(100 + member, now_);
    serve(member);
  }
  void all_go_on(int but = -1) {
    for (int member = 0; member < terms_.members; ++member) {
      if (member != but) go_on(member);
    }
  }
  void freeze(int member) { hosts_[member].is_frozen = true; }
  void thaw(int member) {
    hosts_[member].is_frozen = false;
    go_on(member);
  }
  void restart(int member) {
    (*this)[member] = start(member, (*this)[member].vote());
    go_on(member);
  }

  void run(Duration time) {
    const Instant end = now_ + time;
    while (!events_.empty() && events_.begin()->first <= end) {
      const auto event = events_.extract(events_.begin());
      now_ = event.key();
      event.mapped()();
    }
    now_ = end;
  }

  // What every host that is awake has decided, but for one that may not know.
  Successor agreed(int but = -1) {
    std::map<Successor, int> known;
    for (int member = 0; member < terms_.members; ++member) {
      if (const Successor* successor = (*this)[member].successor()) {
        ++known[*successor];
      } else if (!hosts_[member].is_frozen && member != but) {
        ADD_FAILURE() << "member " << member << " knows no successor";
        break;
      }
    }
    EXPECT_EQ(known.size(), 1u);
    return known.empty() ? Successor{} : known.begin()->first;
  }

 private:
  struct Host {
    Agreement agreement;
    bool is_frozen = false;
    Instant link_is_free;
    Instant next_service = kNever;
  };

  Agreement start(int member, const Vote& saved) const {
    Terms terms = terms_;
    terms.self = static_cast<Member>(member);
    return Agreement(terms, saved);
  }

  void serve(int member) {
    Host& host = hosts_[member];
    if (host.next_service <= now_) host.next_service = kNever;
    if (host.is_frozen) return;
    if (host.agreement.deadline() <= now_) host.agreement.wake(now_);
    if (host.link_is_free <= now_) {
      if (const auto next = host.agreement.transmit()) send(member, next->to, next->message);
    }
    const Instant due = host.link_is_free > now_ ? host.link_is_free : host.agreement.deadline();
    if (due >= host.next_service) return;
    host.next_service = due;
    events_.emplace(due, [this, member] { serve(member); });
  }

  // Links carry 800 Gb/s, which is 100 bytes in a nanosecond.
  void send(int from, int to, const Message& message) {
    ++messages_;
    const auto lost = static_cast<int>(message.proposal.successor.lost.size());
    const int bytes = message.full_size ? 4250 : 160 + 2 * lost;
    Instant& is_free = hosts_[from].link_is_free;
    is_free = std::max(is_free, now_) + Duration(1ns) * bytes / 100;
    if (drops(from, to, message)) return;
    events_.emplace(is_free + kDelay, [=, this] {
      if (hosts_[to].is_frozen) return;
      const auto answer = (*this)[to].receive(static_cast<Member>(from), message, now_);
      if (answer) send(to, from, *answer);
      serve(to);
    });
  }

  Terms terms_;
  std::vector<Host> hosts_;
  std::multimap<Instant, std::function<void()>> events_;
  Instant now_;
  int64_t messages_ = 0;
};

TEST(Agreement, OneHostAgreesWithItself) {
  Network group(1);
  group.all_go_on();
  EXPECT_EQ(group.agreed(), (Successor{{}, 100}));
}

TEST(Agreement, APromiseShutsOutLowerBallotsEvenAfterARestart) {
  const Terms terms{.members = 3, .self = 2, .period = kPeriod};
  Agreement first(terms);
  ASSERT_TRUE(first.receive(1, {.kind = Message::Kind::kPrepare, .ballot = {2, 1}}, {}));
  Agreement second(terms, first.vote());
  EXPECT_EQ(second.receive(0, {Message::Kind::kPrepare, {1, 0}}, {}),
            (Message{Message::Kind::kWait, {1, 0}}));
  EXPECT_FALSE(second.receive(0, {Message::Kind::kAccept, {1, 0}, {{1, 0}, {{1}, 7}}}, {}));
  EXPECT_EQ(second.vote(), first.vote());
}

TEST(Agreement, AProposerTakesUpTheLatestOfTheAcceptedProposals) {
  const std::array<Proposal, 2> accepted{{{{1, 3}, {{4}, 7}}, {{2, 4}, {{3}, 8}}}};
  for (const int order : {0, 1}) {
    Agreement host({.members = 5, .self = 0, .period = kPeriod}, {.promised = {2, 0}});
    host.go_on(9, {});
    for (const Member from : {1, 2}) {
      host.receive(from, {Message::Kind::kPromise, {3, 0}, accepted[(from + order) % 2]}, {});
    }
    while (host.transmit()) continue;
    host.wake(host.deadline());
    EXPECT_EQ(host.vote().accepted, (Proposal{{3, 0}, accepted[1].successor}));
  }
}

TEST(Agreement, ALostRankCostsFiveTripsAndNoTimeout) {
  Network group(8);
  group[5].withdraw();
  group.all_go_on();
  group.run(5 * kDelay + 1us);
  EXPECT_EQ(group.agreed(), (Successor{{5}, 100}));
}

TEST(Agreement, AProposerTellsAllEvenIfItsRanksLeaveAtOnceForTheSuccessor) {
  Network group(1000);
  group.all_go_on();
  while (group[0].successor() == nullptr) group.run(100ns);
  group[0].withdraw();
  group.run(2 * kDelay);
  EXPECT_THAT(group.agreed().lost, IsEmpty());
}

TEST(Agreement, ASilentHostIsLeftOutAfterTheGraceAndToldWhenItWakes) {
  for (const int silent : {0, 3}) {
    Network group(5);
    group.freeze(silent);
    group.all_go_on();
    group.run(kGrace);
    EXPECT_EQ(group[1].successor(), nullptr);
    group.run(6 * kPeriod);
    EXPECT_EQ(group.agreed().least_held, silent == 0 ? 101u : 100u);
    group.thaw(silent);
    group.run(6 * kPeriod);
    EXPECT_THAT(group.agreed().lost, ElementsAre(silent));
  }
}

TEST(Agreement, AHostThatIsBackWithinTheGraceStays) {
  Network group(5);
  group.freeze(3);
  group.all_go_on();
  group.run(kGrace - kPeriod);
  group.thaw(3);
  group.run(2 * kPeriod);
  EXPECT_THAT(group.agreed().lost, IsEmpty());
}

TEST(Agreement, LateRanksAreAwaitedForTheTimeoutAndNoLonger) {
  for (const Duration late : {kTimeout - kPeriod, kTimeout + 2 * kPeriod}) {
    Network group(4);
    group.all_go_on(2);
    group.run(late);
    group.go_on(2);
    group.run(2 * kPeriod);
    EXPECT_EQ(group.agreed().lost.size(), late > kTimeout ? 1u : 0u);
  }
}

TEST(Agreement, BriefLossesOfTheMajorityDoNotStartTheWaitAgain) {
  Network group(3);
  group.all_go_on(2);
  for (int quarters = 0; quarters < 5; ++quarters) {
    group.freeze(1);
    group.run(5 * kPeriod);
    group.thaw(1);
    group.run(kTimeout / 4);
  }
  EXPECT_THAT(group.agreed().lost, ElementsAre(2));
}

TEST(Agreement, AnInheritedWaitIsNotHeldAgainstAHostThatHadCome) {
  Network group(5);
  group.all_go_on(4);
  group.run(kTimeout - 2 * kPeriod);
  group.freeze(3);
  group.restart(0);
  group.run(kGrace - kPeriod);
  group.thaw(3);
  group.run(2 * kPeriod);
  EXPECT_THAT(group.agreed().lost, ElementsAre(4));
}

TEST(Agreement, NewProposersDoNotStartTheGraceAgain) {
  Network group(3);
  group.freeze(2);
  group.all_go_on();
  for (int halves = 0; halves < 4; ++halves) {
    group.run(kGrace / 2);
    group.restart(0);
  }
  EXPECT_THAT(group.agreed().lost, ElementsAre(2));
}

TEST(Agreement, OfTwoHalvesOnlyTheFirstMembersGoesOn) {
  Network group(6);
  group.drops = [&](int from, int to, auto&) { return group.elapsed() < 1s && from % 2 != to % 2; };
  group.all_go_on();
  group.run(999ms);
  for (int member = 0; member < 6; ++member) {
    EXPECT_EQ(group[member].successor() != nullptr, member % 2 == 0);
  }
  group.run(kGrace);
  EXPECT_THAT(group.agreed().lost, ElementsAre(1, 3, 5));
}

TEST(Agreement, APartitionWithoutAMajorityCostsNobodyItsPlace) {
  Network group(9);
  group.drops = [&](int from, int to, auto&) { return group.elapsed() < 1s && from % 3 != to % 3; };
  group.all_go_on();
  group.run(1s + kGrace);
  EXPECT_THAT(group.agreed().lost, IsEmpty());
}

TEST(Agreement, AProposersOwnPauseIsHeldAgainstNobody) {
  Network group(2);
  group.all_go_on(1);
  group.freeze(0);
  group.run(2 * kTimeout);
  group.thaw(0);
  group.go_on(1);
  group.run(2 * kPeriod);
  EXPECT_THAT(group.agreed().lost, IsEmpty());
}

TEST(Agreement, AHostWithAFaultyCableIsLeftOutAndHoldsNobodyUp) {
  for (const int faulty : {0, 1, 4}) {
    for (const bool inwards : {false, true}) {
      for (const bool spares_small_packets : {false, true}) {
        SCOPED_TRACE(testing::Message() << faulty << inwards << spares_small_packets);
        Network group(5);
        group.drops = [&](int from, int to, const Message& message) {
          return (inwards ? to : from) == faulty && (message.full_size || !spares_small_packets);
        };
        group.all_go_on();
        group.run(2 * kGrace);
        EXPECT_THAT(group.agreed(faulty).lost, ElementsAre(faulty));
      }
    }
  }
}

TEST(Agreement, ProposersThatCannotHearEachOtherDoNotDuel) {
  Network group(5);
  group.drops = [](int from, int to, auto&) { return from + to == 1; };
  group.all_go_on();
  group.run(2 * kGrace);
  EXPECT_THAT(group.agreed().lost, ElementsAre(1));
}

// Only member 2 reaches a majority that has called. Member 0 reaches it, and one that never calls.
TEST(Agreement, AProposerWhoseMajorityNeverCallsMakesWay) {
  Network group(5);
  group.drops = [](int from, int to, auto&) { return from != 2 && to != 2 && from + to != 1; };
  group.all_go_on(1);
  group.run(3 * kTimeout);
  EXPECT_THAT(group.agreed().lost, ElementsAre(1));
}

// Only the last member reaches a majority. The first two also hear each other.
TEST(Agreement, RivalsWithoutAMajorityLeaveALaterMemberItsTurn) {
  for (const Duration outage : {Duration(0s), Duration(1s)}) {
    Network group(7);
    group.drops = [&](int from, int to, auto&) {
      const int earlier = std::min(from, to);
      if (earlier > 1 && group.elapsed() < outage) return true;
      return from != 6 && to != 6 && from + to != 1;
    };
    group.all_go_on();
    group.run(outage + 5 * kTimeout);
    EXPECT_THAT(group.agreed().lost, IsEmpty());
  }
}

TEST(Agreement, AHostThatPromisedADeadProposersHigherBallotStays) {
  for (const Duration late : {Duration(0s), kTimeout / 2}) {
    Network group(5);
    group.freeze(3);
    group[4].receive(3, {.kind = Message::Kind::kPrepare, .ballot = {9, 3}}, {});
    group.all_go_on(4);
    group.run(late);
    group.go_on(4);
    group.run(kTimeout);
    EXPECT_THAT(group.agreed().lost, ElementsAre(3));
  }
}

TEST(Agreement, APeriodFarBelowTheRoundTripStillEndsInADecision) {
  Network group(9, kDelay / 20);
  group.freeze(0);
  group.all_go_on();
  group.run(2 * kGrace);
  EXPECT_THAT(group.agreed().lost, ElementsAre(0));
}

// Every other direction between two members works, loses large packets or loses all, for good.
TEST(Agreement, OneMemberThatReachesACallingMajorityIsEnough) {
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    Random random(seed);
    const int members = 3 + static_cast<int>(random.below(9));
    const int hub = static_cast<int>(random.below(members));
    const auto is_in_majority = [&](int member) {
      return (hub - member + members) % members <= members / 2;
    };
    const double faulty = random.unit();
    std::map<std::pair<int, int>, bool> spares_small_packets;
    for (int from = 0; from < members; ++from) {
      for (int to = 0; to < members; ++to) {
        if ((from == hub && is_in_majority(to)) || (to == hub && is_in_majority(from))) continue;
        if (random.chance(faulty)) spares_small_packets[{from, to}] = random.chance(0.2);
      }
    }
    Network group(members);
    group.drops = [&](int from, int to, const Message& message) {
      const auto fault = spares_small_packets.find({from, to});
      return fault != spares_small_packets.end() && (message.full_size || !fault->second);
    };
    for (int member = 0; member < members; ++member) {
      if (is_in_majority(member) || random.chance(0.7)) group.go_on(member);
    }
    while (!group[hub].successor() && group.elapsed() < 50 * kTimeout) group.run(kGrace);
    EXPECT_TRUE(group[hub].successor()) << "seed " << seed;
  }
}

TEST(Agreement, AnotherMemberFinishesWheneverTheProposerDies) {
  for (Duration death = 0us; death < 6 * kDelay; death += 500ns) {
    Network group(5);
    group[4].withdraw();
    group.all_go_on();
    group.run(death);
    group.freeze(0);
    group.run(2 * kGrace);
    EXPECT_THAT(group.agreed(4).lost, testing::AnyOf(ElementsAre(4), ElementsAre(0, 4)));
  }
}

TEST(Agreement, LossesPausesAndRestartsEndInOneSuccessor) {
  for (uint64_t seed = 0; seed < 5000; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const int members = 2 + static_cast<int>(random.below(8));
    double loss = 0.7 * random.unit();
    Network group(members);
    group.drops = [&](auto&&...) { return random.chance(loss); };
    for (int events = 0; events < 40; ++events) {
      constexpr std::array kEvents{&Network::freeze, &Network::thaw, &Network::thaw,
                                   &Network::restart};
      const int member = static_cast<int>(random.below(members));
      (group.*kEvents[random.below(kEvents.size())])(member);
      group.run(scaled(random.chance(0.8) ? 2 * kDelay : 2 * kGrace, random.unit()));
    }
    loss = 0.1;
    for (int member = 0; member < members; ++member) group.thaw(member);
    group.run(10 * kTimeout);
    ASSERT_LE(2 * std::ssize(group.agreed().lost), members);
  }
}

TEST(Agreement, TheLargestGroupAgreesWithinAMillisecond) {
  Network group(16'384, 800us);
  group[77].withdraw();
  group.all_go_on();
  group.run(1ms);
  EXPECT_THAT(group.agreed().lost, ElementsAre(77));
  EXPECT_LE(group.messages(), 5 * 16'384);
}

TEST(Agreement, ADeadRackAtTheHeadOfTheGroupCausesNoStorm) {
  Network group(16'384, 800us);
  for (int member = 0; member < 128; ++member) group.freeze(member);
  group.all_go_on();
  group.run(13ms);
  EXPECT_EQ(group.agreed().lost.size(), 128u);
  EXPECT_LE(group.messages(), 16 * 16'384);
}

}  // namespace
}  // namespace weft::membership::agreement_test
