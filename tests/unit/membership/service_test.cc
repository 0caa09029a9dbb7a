// Votes between real hosts, with real packets.
#include "core/membership/service.h"

#include <gmock/gmock.h>

#include "core/membership/succession.h"
#include "unit/node/bare_hosts.h"

namespace weft::membership::service_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Verdict = Outcome::Verdict;

constexpr Duration kTimeout = 4s;
constexpr Duration kAtOnce = 10ms;  // Less than a round.

// The ranks of one group, with their memory.
class Ranks {
 public:
  Ranks(BareHosts& fabric, GroupId id, const std::vector<HostId>& hosts, UserId user = kOperator)
      : fabric_(fabric),
        group_{id, id + 1,
               std::make_shared<const Roster>(*Roster::make(hosts, fabric.settings().shape)),
               user} {
    for (int rank = 0; rank < size(); ++rank) memories_.push_back(fresh_memory(mix(id, rank)));
  }

  int size() const { return roster().ranks(); }
  const Roster& roster() const { return *group_.roster; }
  Host& host_of(int rank) { return fabric_.host(roster().host_of(rank)); }
  const Error* failure(int rank) { return host_of(rank).outcomes().failure_of(group_.id); }

  void attach(int rank) { host_of(rank).membership().attach(group_, local(rank)); }
  void detach(int rank) { host_of(rank).membership().detach(group_, rank, fabric_.now()); }
  void replace(int rank, Incarnation incarnation) { memories_[rank] = fresh_memory(incarnation); }
  Status read(int rank) {
    std::vector<Incarnation> roll;
    for (const Memory& memory : memories_) roll.push_back(memory.incarnation);
    return read_roll(roster(), local(rank).record, std::as_bytes(std::span(roll)));
  }
  void form() {
    for (int rank = 0; rank < size(); ++rank) {
      attach(rank);
      ASSERT_TRUE(read(rank));
    }
  }

  Status call(int rank, Call call = {}) {
    call.timeout = kTimeout;
    verdicts_.erase(rank);
    return host_of(rank).membership().call(group_.id, rank, std::move(call), fabric_.now());
  }
  void call_all(std::initializer_list<int> ranks, const Call& each = {}) {
    for (const int rank : ranks) ASSERT_TRUE(call(rank, each));
  }
  void blame(HostId culprit, bool is_guess = false) {
    Error error{ErrorCode::kTimedOut, "stalled", culprit};
    error.culprit_is_guess = is_guess;
    host_of(0).abort(group_.id, roster().hosts(), error, fabric_.now());
    fabric_.run_for(kAtOnce);
  }

  std::optional<Verdict> verdict(int rank) {
    while (const auto outcome = host_of(rank).membership().take_outcome()) {
      if (outcome->group != group_.id) continue;
      EXPECT_TRUE(verdicts_.emplace(outcome->rank, outcome->verdict).second);
    }
    return verdicts_.contains(rank) ? std::optional(verdicts_[rank]) : std::nullopt;
  }
  Successor decision(int rank) {
    EXPECT_EQ(verdict(rank), Verdict::kStays);
    return VoteRecord(memories_[rank].votes, roster()).decision().value_or(Successor{{kNobody}});
  }

  // Only these ranks join it.
  Ranks successor(std::initializer_list<int> ranks) {
    const Successor chosen = decision(*ranks.begin());
    Ranks next(fabric_, group_.successor, hosts_in(chosen, roster()));
    for (int rank = 0; rank < size(); ++rank) {
      if (const auto heir = rank_in(chosen, roster(), rank)) {
        next.replace(*heir, memories_[rank].incarnation);
      }
    }
    for (const int rank : ranks) move_on(rank, next);
    return next;
  }
  void move_on(int rank, Ranks& next) {
    const int heir = rank_in(decision(rank), roster(), rank).value_or(0);
    ASSERT_TRUE(inherit(roster(), local(rank), next.roster(), next.local(heir)));
    next.attach(heir);
  }
  void invite(int newcomer, int by) {
    VoteRecord(memories_[newcomer].votes, roster())
        .keep_admission(VoteRecord(memories_[by].votes, roster()).admission());
    ASSERT_TRUE(read(newcomer));
    attach(newcomer);
  }

 private:
  struct Memory {
    Incarnation incarnation = 0;
    std::vector<uint64_t> peers;
    std::vector<uint64_t> votes;
  };

  Memory fresh_memory(Incarnation incarnation) const {
    return {incarnation, std::vector<uint64_t>(peer_words(roster())),
            std::vector<uint64_t>(VoteRecord::words_for(roster()))};
  }
  LocalRank local(int rank) {
    Memory& memory = memories_[rank];
    return {{rank, memory.incarnation, memory.peers}, memory.votes};
  }

  BareHosts& fabric_;
  Group group_;
  std::vector<Memory> memories_;
  std::map<int, Verdict> verdicts_;
};

class Votes : public testing::Test {
 protected:
  Votes() { fabric.run_for(1s); }

  Ranks form(const std::vector<HostId>& hosts) {
    Ranks ranks(fabric, 70, hosts);
    ranks.form();
    return ranks;
  }
  void cut_off(const std::set<int>& hosts) {
    fabric.loses = [hosts](const Packet& packet) {
      return hosts.contains(packet.source.index()) != hosts.contains(packet.destination.index());
    };
  }
  void lose(Message::Kind kind, int to) {
    fabric.loses = [kind, to](const Packet& packet) {
      if (packet.kind != PacketKind::kMembership || packet.destination.index() != to) return false;
      return Piece::from(packet).value_or(Piece{}).message.kind == kind;
    };
  }

  BareHosts fabric{{1, 1, 5}, 1};
};

TEST_F(Votes, AHostGoesWithAllItsRanksAndNobodyWaitsForIt) {
  Ranks ranks = form({0, 0, 1, 1, 2, 2});
  ranks.detach(2);
  ranks.call_all({0, 1, 3, 4}, {.held = 8});
  fabric.run_for(kTimeout / 2);
  EXPECT_EQ(ranks.verdict(3), Verdict::kExcluded);
  EXPECT_EQ(ranks.verdict(0), std::nullopt);
  EXPECT_NE(ranks.failure(5), nullptr);
  ranks.call_all({5}, {.held = 7});
  fabric.run_for(kAtOnce);
  for (const int rank : {0, 1, 4, 5}) EXPECT_EQ(ranks.decision(rank), (Successor{{1}, 7}));
}

TEST_F(Votes, TheBlamedHostGetsAMomentAndAnyOtherTheWholeTimeout) {
  Ranks ranks = form({0, 1, 2, 3, 4});
  fabric.freeze(3);
  ranks.blame(3);
  fabric.freeze(4);
  ranks.call_all({0, 1, 2, 3, 4});
  fabric.run_for(kTimeout - 100ms);
  fabric.thaw(4);
  fabric.run_for(50ms);
  EXPECT_THAT(ranks.decision(4).lost, ElementsAre(3));
  fabric.run_for(10 * kTimeout);
  fabric.thaw(3);
  fabric.run_for(1s);
  EXPECT_EQ(ranks.verdict(3), Verdict::kExcluded);
}

TEST_F(Votes, AMinorityTimesOutAndMayCallAgainButCannotChangeWhatItHeld) {
  Ranks ranks = form({0, 1, 2});
  cut_off({0});
  ranks.call_all({0}, {.held = 3});
  fabric.run_for(kTimeout);
  EXPECT_EQ(ranks.verdict(0), std::nullopt);
  fabric.run_for(kTimeout / 2);
  EXPECT_EQ(ranks.verdict(0), Verdict::kNoMajority);
  cut_off({});
  ranks.call_all({0}, {.held = 9});
  fabric.run_for(500ms);
  EXPECT_NE(ranks.failure(1), nullptr) << "it missed the announcement, but not the vote";
  ranks.call_all({1, 2}, {.held = 9});
  fabric.run_for(kAtOnce);
  EXPECT_EQ(ranks.decision(0), (Successor{{}, 3}));
}

TEST_F(Votes, ARestartedDaemonStandsByWhatItAccepted) {
  Ranks ranks = form({0, 1, 1, 2});
  cut_off({2});
  ranks.call_all({0, 1, 2}, {.held = 5, .grace = 0s});
  while (!ranks.verdict(0)) fabric.run_for(BareHosts::kTick);
  cut_off({0});
  fabric.restart(1);
  for (const int rank : {1, 2}) ranks.attach(rank);
  ranks.call_all({1, 2, 3}, {.held = 5, .grace = 0s});
  fabric.run_for(1s);
  EXPECT_EQ(ranks.decision(1), ranks.decision(0));
  EXPECT_EQ(ranks.verdict(3), Verdict::kExcluded);
}

TEST_F(Votes, AProcessThatHasTakenARanksPlaceCannotVote) {
  for (const bool has_a_roll : {false, true}) {
    Ranks ranks(fabric, has_a_roll ? 10 : 20, {0, 1, 2});
    ranks.form();
    cut_off({0});
    ranks.detach(1);
    ranks.replace(1, 1234);
    ranks.attach(1);
    ASSERT_TRUE(!has_a_roll || ranks.read(1));
    ranks.call_all({1, 2}, {.grace = 0s});
    fabric.run_for(2 * kTimeout);
    EXPECT_EQ(ranks.verdict(1), has_a_roll ? Verdict::kNoMajority : Verdict::kExcluded);
    EXPECT_EQ(ranks.verdict(2), Verdict::kNoMajority);
  }
}

TEST_F(Votes, RanksGoOnWhicheverOfThemHadReadTheRoll) {
  for (unsigned readers = 0; readers < 16; ++readers) {
    Ranks ranks(fabric, 1000 + 10 * readers, {0, 1, 1, 2, 3});
    for (int rank = 0; rank < 4; ++rank) {
      ranks.attach(rank);
      ASSERT_TRUE((readers >> rank & 1) == 0 || ranks.read(rank));
    }
    ranks.call_all({0, 1, 2, 3}, {.held = 4, .grace = 0s});
    fabric.run_for(200ms);
    for (const int rank : {0, 1, 2, 3}) ASSERT_EQ(ranks.decision(rank), (Successor{{3}, 4}));
    Ranks next = ranks.successor({0, 1, 2, 3});
    next.detach(3);
    next.call_all({0, 1, 2});
    fabric.run_for(200ms);
    for (const int rank : {0, 1, 2}) EXPECT_THAT(next.decision(rank).lost, ElementsAre(2));
  }
}

TEST_F(Votes, RanksThatHaveNotMetStandByTheirVoteAfterARestart) {
  Ranks ranks(fabric, 70, {0, 1, 2});
  for (const int rank : {0, 1, 2}) ranks.attach(rank);
  cut_off({2});
  ranks.call_all({0, 1}, {.grace = 0s});
  while (!ranks.verdict(0)) fabric.run_for(BareHosts::kTick);
  cut_off({0});
  fabric.restart(1);
  ranks.attach(1);
  ranks.call_all({1, 2}, {.grace = 0s});
  fabric.run_for(1s);
  EXPECT_EQ(ranks.decision(1), ranks.decision(0));
  EXPECT_EQ(ranks.verdict(2), Verdict::kExcluded);
}

TEST_F(Votes, AJoinThatIsTriedAgainHasNoVoteToForget) {
  Ranks ranks(fabric, 70, {0, 1, 2});
  for (const int rank : {0, 1, 2}) ranks.attach(rank);
  lose(Message::Kind::kAccept, 2);
  const auto loses_accepts = fabric.loses;
  lose(Message::Kind::kDecided, 2);
  fabric.loses = [loses_accepts, loses_decisions = fabric.loses](const Packet& packet) {
    return loses_accepts(packet) || loses_decisions(packet);
  };
  ranks.call_all({0, 2});
  fabric.run_for(kTimeout + 200ms);
  cut_off({0});
  // Rank 1 has given its join up, though the daemon had taken it.
  fabric.restart(1);
  ranks.replace(1, 1234);
  ranks.attach(1);
  ranks.call_all({1}, {.grace = 0s});
  fabric.run_for(2 * kTimeout);
  EXPECT_THAT(ranks.decision(1).lost, ElementsAre(0));
  EXPECT_NE(ranks.verdict(0), Verdict::kStays);
}

TEST_F(Votes, AMajorityOfStrangersIsKeptOutByOneHostThatKnewTheirPredecessors) {
  Ranks ranks = form({0, 1, 2});
  for (const int rank : {0, 1}) {
    fabric.restart(rank);
    ranks.replace(rank, 1234 + 2 * rank);
    ranks.attach(rank);
  }
  ranks.call_all({0, 1, 2});
  fabric.run_for(3 * kTimeout);
  for (const int rank : {0, 1}) EXPECT_EQ(ranks.verdict(rank), Verdict::kExcluded);
  EXPECT_EQ(ranks.verdict(2), Verdict::kNoMajority);
}

TEST_F(Votes, AUsersWaitingVotesHoldUpNoOthers) {
  fabric.limit_link(0, 12'500);
  std::deque<Ranks> waiting;
  for (GroupId id = 1000; id < 9000; id += 2) {
    waiting.emplace_back(fabric, id, std::vector<HostId>{0, 1, 2}, 1001).form();
    waiting.back().call_all({0});
  }
  Ranks ranks(fabric, 70, {0, 1, 2, 3}, 1002);
  ranks.form();
  fabric.run_for(50ms);
  ranks.detach(3);
  ranks.call_all({0, 1, 2});
  fabric.run_for(50ms);
  EXPECT_THAT(ranks.decision(0).lost, ElementsAre(3));
}

TEST_F(Votes, HostsThatMissedAnAdmissionLearnItFromTheNewcomerAndAreAMajorityWithIt) {
  Ranks ranks = form({0, 1, 2, 3});
  fabric.loses = [](const Packet& packet) {
    return packet.kind == PacketKind::kMembership && packet.destination.index() >= 2 &&
           Piece::from(packet).value_or(Piece{}).message.kind != Message::Kind::kPrepare;
  };
  ranks.call_all({0, 1, 2, 3}, {.newcomers = {{4, 444}}});
  fabric.run_for(kAtOnce);
  cut_off({0, 1});
  Ranks next = ranks.successor({0, 1});
  next.replace(4, 444);
  next.invite(4, 0);
  next.call_all({4}, {.grace = 0s});
  fabric.run_for(kTimeout / 2);
  for (const int rank : {2, 3}) {
    ASSERT_EQ(ranks.verdict(rank), Verdict::kStays);
    ranks.move_on(rank, next);
  }
  next.call_all({2, 3}, {.grace = 0s});
  fabric.run_for(kTimeout / 4);
  EXPECT_THAT(next.decision(4).lost, ElementsAre(0, 1));
}

TEST_F(Votes, TheSuccessorAnswersForItsParent) {
  Ranks ranks = form({0, 1, 2});
  cut_off({2});
  ranks.call_all({0, 1}, {.grace = 0s});
  fabric.run_for(1s);
  Ranks next = ranks.successor({0, 1});
  for (const int rank : {0, 1}) {
    fabric.restart(rank);
    next.attach(rank);
  }
  cut_off({});
  ranks.call_all({2});
  fabric.run_for(1s);
  EXPECT_EQ(ranks.verdict(2), Verdict::kExcluded);
}

TEST_F(Votes, AHostThatMissedManyVotesIsToldAlsoByRestartedDaemons) {
  Ranks ranks = form({0, 1, 2});
  cut_off({2});
  std::deque<Ranks> generations;
  for (Ranks* last = &ranks; generations.size() < 100; last = &generations.back()) {
    last->call_all({0, 1}, {.grace = 0s});
    fabric.run_for(100ms);
    generations.push_back(last->successor({0, 1}));
  }
  for (const int rank : {0, 1}) {
    fabric.restart(rank);
    generations.back().attach(rank);
  }
  cut_off({});
  for (int calls = 0; calls < 2; ++calls) {
    ranks.call_all({2});
    fabric.run_for(1s);
    EXPECT_EQ(ranks.verdict(2), Verdict::kExcluded);
  }
  EXPECT_EQ(generations.back().failure(0), nullptr);
}

TEST_F(Votes, TheWaitForAStuckOrSilentHostOutlastsTheRestartsOfAllOthers) {
  for (const bool is_silent : {false, true}) {
    Ranks ranks(fabric, is_silent ? 10 : 20, {0, 1, 2});
    ranks.form();
    if (is_silent) cut_off({2});
    for (int quarters = 1; quarters <= 6; ++quarters) {
      for (const int rank : {0, 1}) {
        fabric.restart(rank);
        ranks.attach(rank);
      }
      ranks.call_all({0, 1});
      fabric.run_for(kTimeout / 4);
      EXPECT_TRUE(quarters > 4 || !ranks.verdict(0));
    }
    EXPECT_THAT(ranks.decision(0).lost, ElementsAre(2));
  }
}

TEST_F(Votes, ARankThatDiesAfterItsPromiseCostsNoTimeout) {
  for (const Duration death : {2ms, 8ms}) {
    Ranks ranks(fabric, death / 1us, {0, 1, 2, 3});
    ranks.form();
    ranks.call_all({0, 1, 2, 3});
    fabric.run_for(death);
    ranks.detach(2);
    fabric.run_for(kAtOnce);
    Ranks next = ranks.successor({0, 1});
    ASSERT_EQ(next.size(), 4);
    ASSERT_NE(next.failure(0), nullptr);
    EXPECT_EQ(next.failure(0)->culprit, 2);

    // Nor is one left out that is only slow to join.
    next.call_all({0, 1}, {.grace = 0s});
    fabric.run_for(kTimeout / 2);
    ranks.move_on(3, next);
    next.call_all({3});
    fabric.run_for(100ms);
    EXPECT_THAT(next.decision(3).lost, ElementsAre(2));
  }
}

// Each group is formed before its parent, so that its rank never counts as having moved on.
TEST_F(Votes, ADeparturePassesDownAChainThatNoStackCouldHold) {
  std::deque<Ranks> chain;
  for (GroupId id = 20'000; id > 0; --id)
    chain.emplace_front(fabric, id, std::vector<HostId>{0}).form();
  for (Ranks& each : chain) each.call_all({0});
  fabric.run_for(kAtOnce);
  chain.front().detach(0);
  EXPECT_FALSE(chain.back().call(0));
}

TEST_F(Votes, ToLeaveTheParentDoesNotHarmTheSuccessor) {
  Ranks ranks = form({0, 1});
  ranks.call_all({0, 1});
  fabric.run_for(kAtOnce);
  Ranks next = ranks.successor({0, 1});
  next.detach(1);
  fabric.restart(1);
  ranks.attach(1);
  for (const int rank : {0, 1}) ranks.detach(rank);
  fabric.run_for(1s);
  EXPECT_EQ(next.failure(0), nullptr);
}

TEST_F(Votes, AHostThatAnswersButStallsOneStepTwiceIsLeftOut) {
  for (const uint64_t later : {5, 6}) {
    Ranks ranks(fabric, 10 * later, {0, 1, 2, 3});
    ranks.form();
    ranks.blame(2);
    ranks.call_all({0, 1, 2, 3}, {.held = 5});
    fabric.run_for(kAtOnce);
    EXPECT_THAT(ranks.decision(0).lost, IsEmpty());
    Ranks next = ranks.successor({0, 1, 2, 3});
    next.blame(2);
    next.call_all({0, 1, 2, 3}, {.held = later});
    fabric.run_for(kAtOnce);
    EXPECT_EQ(next.verdict(2), later == 5 ? Verdict::kExcluded : Verdict::kStays);
  }
}

TEST_F(Votes, AGuessInTheSecondTryLeavesTheEvidenceOfTheFirst) {
  const auto lost = [this](GroupId id, uint64_t held_later, Duration pause) {
    Ranks ranks(fabric, id, {0, 1, 2, 3});
    ranks.form();
    ranks.blame(2);
    ranks.call_all({0, 1, 2, 3}, {.held = 5});
    fabric.run_for(pause);
    Ranks next = ranks.successor({0, 1, 2, 3});
    next.blame(3, /*is_guess=*/true);
    next.call_all({0, 1, 2, 3}, {.held = held_later});
    fabric.run_for(kAtOnce);
    return next.decision(0).lost;
  };
  EXPECT_THAT(lost(10, 5, kAtOnce), ElementsAre(2));
  EXPECT_THAT(lost(20, 6, kAtOnce), IsEmpty());
  EXPECT_THAT(lost(30, 5, 9 * kTimeout), IsEmpty());
}

TEST_F(Votes, OldEvidenceLapsesOnceACallHasSucceededUnlessItWasPartOfTheSameStep) {
  const auto lost = [this](GroupId id, Sequence last_success, bool counts_steps) {
    Ranks ranks(fabric, id, {0, 1, 2, 3});
    ranks.form();
    ranks.blame(2);
    ranks.call_all({0, 1, 2, 3}, {.counts_steps = counts_steps});
    fabric.run_for(kAtOnce);
    Ranks next = ranks.successor({0, 1, 2, 3});
    for (const int rank : {0, 1, 2, 3})
      next.host_of(rank).restore_successes(id + 1, 1, 0, last_success, kOperator);
    next.blame(3, /*is_guess=*/true);
    next.call_all({0, 1, 2, 3}, {.counts_steps = counts_steps});
    fabric.run_for(kAtOnce);
    return next.decision(0).lost;
  };
  EXPECT_THAT(lost(10, 0, false), ElementsAre(2));
  EXPECT_THAT(lost(20, 1, false), IsEmpty());
  EXPECT_THAT(lost(30, 1, true), ElementsAre(2));
}

// Each host waits for a message from the next, so none has anything against another.
TEST_F(Votes, NoHostIsLeftOutOrHurriedOnAGuess) {
  const auto time_out = [this](Ranks& ranks, GroupId group) {
    for (const HostId host : {0, 1, 2}) {
      Request request = fabric.request({group, 0}, {0, 1, 2}, 1s);
      request.timeout += host * 1s;  // So the others have the first one's error.
      request.schedule.incoming = fabric.streams((host + 1) % 3);
      fabric.host(host).submit(request, fabric.now());
    }
    fabric.run_for(1500ms);
    for (const int rank : {0, 1, 2}) {
      ASSERT_NE(ranks.failure(rank), nullptr);
      EXPECT_THAT(ranks.failure(rank)->message, testing::HasSubstr("itself waiting"));
      EXPECT_EQ(ranks.failure(rank)->culprit, 1);
    }
  };
  Ranks ranks = form({0, 1, 2});
  time_out(ranks, 70);
  fabric.freeze(1);
  ranks.call_all({0, 1, 2});
  fabric.run_for(kTimeout / 2);
  fabric.thaw(1);
  fabric.run_for(100ms);
  ASSERT_THAT(ranks.decision(0).lost, IsEmpty());

  Ranks next = ranks.successor({0, 1, 2});
  time_out(next, 71);
  next.call_all({0, 1, 2});
  fabric.run_for(kAtOnce);
  EXPECT_THAT(next.decision(0).lost, IsEmpty());
}

TEST_F(Votes, NewcomersJoinASoundGroupUnderTheIncarnationsThatAllHaveNamed) {
  Ranks ranks = form({2, 0});
  const std::vector<Newcomer> newcomers{{4, 1000}, {3, 2000}};
  ranks.call_all({0, 1}, {.newcomers = newcomers});
  fabric.run_for(1s);
  EXPECT_EQ(ranks.failure(1), nullptr);
  Ranks next = ranks.successor({0, 1});
  EXPECT_THAT(next.roster().hosts(), ElementsAre(2, 0, 4, 3));
  next.replace(2, 1000);
  next.replace(3, 2002);
  EXPECT_FALSE(next.read(0));
  next.replace(3, 2000);
  next.form();

  // Those who inherited the roll and those who read it vote together.
  next.detach(0);
  next.call_all({1, 2, 3});
  fabric.run_for(1s);
  EXPECT_THAT(next.decision(3).lost, ElementsAre(0));
}

TEST_F(Votes, ARestartCostsNoHostItsPlaceWhileItWaitsForItsNewcomer) {
  Ranks ranks = form({0, 1, 2});
  ranks.call_all({0, 1, 2}, {.newcomers = {{2, 1000}}});
  fabric.run_for(kAtOnce);
  Ranks next = ranks.successor({0, 1, 2});
  next.call_all({0, 1, 2});
  fabric.run_for(kTimeout / 2);
  fabric.restart(2);
  next.attach(2);
  next.call_all({2});
  fabric.run_for(kTimeout / 8);
  EXPECT_EQ(next.verdict(0), std::nullopt);
  fabric.run_for(kTimeout);
  EXPECT_EQ(next.decision(2), (Successor{.trims = {{2, 1}}}));
}

TEST_F(Votes, NobodyJoinsIfTheListsDiffer) {
  Ranks ranks = form({0, 1, 2});
  ranks.call_all({0, 1}, {.newcomers = {{4, 1000}}});
  ranks.call_all({2}, {.newcomers = {{4, 2000}}});
  fabric.run_for(kAtOnce);
  EXPECT_EQ(ranks.decision(2), Successor{});
}

TEST_F(Votes, AHostThatIsAloneTakesAnotherBackWithoutARollCall) {
  Ranks ranks(fabric, 70, {1});
  ranks.attach(0);
  ranks.call_all({0}, {.newcomers = {{0, 1000}}});
  EXPECT_THAT(ranks.successor({0}).roster().hosts(), ElementsAre(1, 0));
}

TEST_F(Votes, BadNewcomersAreRefusedAndHarmNothing) {
  Ranks ranks = form({0, 1});
  EXPECT_FALSE(ranks.call(0, {.newcomers = {{2, 2}, {3, 4}, {4, 6}}}));
  EXPECT_FALSE(ranks.call(0, {.newcomers = {{2, 2}, {2, 2}}}));
  EXPECT_FALSE(ranks.call(0, {.newcomers = {{2, 0}}}));
  EXPECT_FALSE(ranks.call(0, {.newcomers = {{5, 2}}}));
  fabric.run_for(kAtOnce);
  EXPECT_EQ(ranks.failure(1), nullptr);
  EXPECT_EQ(fabric.packets_sent(PacketKind::kMembership), 0);
}

}  // namespace
}  // namespace weft::membership::service_test
