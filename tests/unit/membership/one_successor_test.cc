// Searches for two successors of a group whose ranks have not all met. Each history runs the real
// GroupVote and VoteRecord, under a network that may delay, repeat or lose any message, and cut
// any direction. journal/votes-of-ranks-that-never-met.md has the argument that this tests.
#include <gtest/gtest.h>

#include <memory>
#include <set>

#include "core/base/random.h"
#include "core/membership/credentials.h"
#include "core/membership/group_vote.h"

namespace weft::membership::one_successor_test {
namespace {

constexpr Duration kPeriod = 1ms;
constexpr int kEvents = 600;

// Which process may take the place of another, on a daemon that knows nothing of that one.
enum class Reuse {
  kAfterAFailedJoin,  // All that weft.h allows. The first has then called nothing and met nobody.
  kOnceAllHaveMet,
  kAlways,
};

class History {
 public:
  History(uint64_t seed, Reuse reuse) : random_(seed), reuse_(reuse) {
    const int members = random_.chance(0.6) ? 3 : 2 + static_cast<int>(random_.below(4));
    std::vector<HostId> hosts;
    for (int host = 0; host < members; ++host)
      hosts.insert(hosts.end(), 1 + random_.chance(0.15), host);
    const Shape shape{.leaves = 1, .spines = 1, .hosts_per_leaf = members};
    group_ = {70, 71, std::make_shared<const Roster>(*Roster::make(hosts, shape))};
    ranks_.resize(hosts.size());
    daemons_.resize(members);
    for (int rank = 0; rank < roster().ranks(); ++rank) start_process(rank);
    for (HostId host = 0; host < members; ++host) restart(host);
    for (int rank = 0; rank < roster().ranks(); ++rank) attach(rank);
    if (reuse == Reuse::kOnceAllHaveMet) {
      for (int rank = 0; rank < roster().ranks(); ++rank) read_the_roll(rank);
    }
    chance_to_meet_ = random_.chance(0.5) ? 0 : random_.unit();
    chance_of_loss_ = random_.unit() / 3;
    late_rank_ = static_cast<int>(random_.below(2 * hosts.size()));
    split_network();
  }

  // Returns how many different successors the first processes have been given.
  size_t run() {
    for (int event = 0; event < kEvents; ++event) take_turn();
    if (successors_.empty()) return 0;
    for (int event = 0; event < kEvents; ++event) take_turn();
    return successors_.size();
  }

 private:
  struct Rank {
    Incarnation incarnation = 0;
    std::vector<uint64_t> peers;
    std::vector<uint64_t> votes;
    bool has_joined = false;  // As far as its application knows.
    bool is_dead = false;
    bool is_stranger = false;
  };
  struct Daemon {
    Ring<Outcome> outcomes;
    std::unique_ptr<GroupVote> vote;
  };
  struct Envelope {
    Member from = 0;
    Member to = 0;
    uint64_t credential = 0;
    Message message;
  };

  const Roster& roster() const { return *group_.roster; }
  GroupVote& vote_of(int rank) { return *daemons_[roster().host_of(rank)].vote; }
  LocalRank memory_of(int rank) {
    return {{rank, ranks_[rank].incarnation, ranks_[rank].peers}, ranks_[rank].votes};
  }

  void take_turn() {
    const int rank = static_cast<int>(random_.below(roster().ranks()));
    const HostId host = roster().host_of(rank);
    const uint64_t lot = random_.below(1000);
    if (lot < 650) return deliver();
    if (lot < 850) return pass_time(host);
    if (lot < 920) return attach(rank);
    if (lot < 960) return call(rank);
    if (lot < 970) return meet(rank);
    if (lot < 990) return split_network();
    if (lot < 996) return restart(host);
    if (lot < 999) return replace(rank);
    ranks_[rank].is_dead = true;
    vote_of(rank).detach(rank);
  }

  void start_process(int rank) {
    ranks_[rank] = {random_.next() | uint64_t{1} << 63, std::vector<uint64_t>(peer_words(roster())),
                    std::vector<uint64_t>(VoteRecord::words_for(roster()))};
  }
  void restart(HostId host) {
    daemons_[host].vote = std::make_unique<GroupVote>(group_, host, daemons_[host].outcomes);
  }
  void replace(int rank) {
    const bool is_stranger = ranks_[rank].has_joined;
    if (is_stranger && reuse_ == Reuse::kAfterAFailedJoin) return;
    const bool was_stranger = ranks_[rank].is_stranger;
    start_process(rank);
    ranks_[rank].is_stranger = is_stranger || was_stranger;
    restart(roster().host_of(rank));
  }
  void attach(int rank) {
    if (!ranks_[rank].is_dead && !vote_of(rank).has(rank)) vote_of(rank).attach(memory_of(rank));
  }

  // A roll call may end on some ranks only, and a message tells one rank of one other.
  void meet(int rank) {
    if (!random_.chance(chance_to_meet_)) return;
    if (random_.chance(0.5)) return read_the_roll(rank);
    const int other = static_cast<int>(random_.below(roster().ranks()));
    uint64_t& known = ranks_[rank].peers[roster().members() + other];
    if (known == 0) known = ranks_[other].incarnation & ~kKnowsUs;
    ranks_[rank].has_joined = ranks_[other].has_joined = true;
  }
  void read_the_roll(int reader) {
    if (std::ranges::any_of(ranks_, &Rank::is_stranger)) return;
    std::vector<Incarnation> roll;
    for (Rank& each : ranks_) {
      roll.push_back(each.incarnation);
      each.has_joined = true;
    }
    ASSERT_TRUE(read_roll(roster(), memory_of(reader).record, std::as_bytes(std::span(roll))));
  }

  void call(int rank) {
    if (!vote_of(rank).has(rank) || (rank == late_rank_ && successors_.empty())) return;
    ranks_[rank].has_joined = true;
    const HostId host = roster().host_of(rank);
    const Terms terms{.members = roster().members(), .self = host, .period = kPeriod};
    vote_of(rank).call(rank, {.held = random_.below(100)}, terms, now_);
    follow_up(host);
  }
  void pass_time(HostId host) {
    now_ += kPeriod;
    daemons_[host].vote->expire(now_);
    follow_up(host);
  }
  void split_network() {
    const uint64_t sides = random_.next();
    const bool is_ragged = random_.chance(0.5);
    for (size_t from = 0; from < daemons_.size(); ++from) {
      for (size_t to = 0; to < daemons_.size(); ++to) {
        is_cut_[from][to] =
            is_ragged ? random_.chance(0.4) : ((sides >> from ^ sides >> to) & 1) != 0;
      }
    }
  }

  // A rival has its best chance if the first to know of a decision can tell nobody.
  void isolate(HostId host) {
    isolated_ = host;
    if (random_.chance(0.5)) replace(static_cast<int>(random_.below(roster().ranks())));
  }

  // As Service::receive() does.
  void deliver() {
    if (sent_.empty() || (delivered_ == sent_.size() && !random_.chance(0.05))) return;
    const bool is_next = delivered_ < sent_.size() && !random_.chance(0.05);
    const auto [from, to, credential, message] =
        sent_[is_next ? delivered_++ : random_.below(sent_.size())];
    GroupVote& vote = *daemons_[to].vote;
    if (from == isolated_ || to == isolated_) return;
    if (is_cut_[from][to] || random_.chance(chance_of_loss_) || !vote.has_ranks()) return;
    if (const std::optional<Message> answer = vote.receive(from, credential, message, now_)) {
      const uint64_t own = vote.heading().roll;
      const bool shows_name = is_name(own) && vote.is_fellow(from, credential);
      sent_.push_back({to, from, shows_name ? own : credential, *answer});
    }
    follow_up(to);
  }

  void follow_up(HostId host) {
    auto& [outcomes, vote] = daemons_[host];
    while (std::optional<Outgoing> next = vote->transmit()) {
      sent_.push_back({host, next->to, vote->heading().roll, std::move(next->message)});
    }
    while (const std::optional<Outcome> outcome = outcomes.try_pop()) {
      Rank& rank = ranks_[outcome->rank];
      if (outcome->verdict != Outcome::Verdict::kStays || rank.is_stranger) continue;
      const std::optional<Successor> decided = VoteRecord(rank.votes, roster()).decision();
      ASSERT_TRUE(decided);
      if (successors_.insert(*decided).second && random_.chance(0.8)) isolate(host);
    }
  }

  Random random_;
  const Reuse reuse_;
  double chance_to_meet_ = 0;
  double chance_of_loss_ = 0;
  int late_rank_ = 0;  // It calls only after a decision. There may be no such rank.
  Group group_;
  Instant now_;
  std::vector<Rank> ranks_;
  std::deque<Daemon> daemons_;
  bool is_cut_[5][5] = {};
  std::optional<Member> isolated_;
  std::vector<Envelope> sent_;
  size_t delivered_ = 0;
  std::set<Successor> successors_;
};

struct Findings {
  int decided = 0;
  std::vector<uint64_t> split;  // Seeds.
};

Findings search(Reuse reuse, uint64_t histories) {
  Findings found;
  for (uint64_t seed = 0; seed < histories; ++seed) {
    const size_t successors = History(seed, reuse).run();
    found.decided += successors > 0;
    if (successors > 1) found.split.push_back(seed);
  }
  std::cout << found.decided << " of " << histories << " decided, " << found.split.size()
            << " twice\n";
  return found;
}

constexpr int kHistories = 20'000;

TEST(OneSuccessor, WhicheverRanksHaveMet) {
  const Findings found = search(Reuse::kAfterAFailedJoin, kHistories);
  EXPECT_EQ(found.split, std::vector<uint64_t>());
  EXPECT_GT(found.decided, kHistories / 4);
}

TEST(OneSuccessor, EvenUnderAReusedIdOnceAllHaveMet) {
  const Findings found = search(Reuse::kOnceAllHaveMet, kHistories);
  EXPECT_EQ(found.split, std::vector<uint64_t>());
  EXPECT_GT(found.decided, kHistories / 10);
}

// The control: such a process is a voter that has forgotten its promises.
TEST(OneSuccessor, TheSearchFindsTwoIfAnIdIsReusedBeforeThen) {
  EXPECT_FALSE(search(Reuse::kAlways, kHistories / 4).split.empty());
}

TEST(OneSuccessor, DISABLED_InMillionsOfHistories) {
  for (const Reuse reuse : {Reuse::kAfterAFailedJoin, Reuse::kOnceAllHaveMet}) {
    EXPECT_EQ(search(reuse, 50 * kHistories).split, std::vector<uint64_t>());
  }
}

}  // namespace
}  // namespace weft::membership::one_successor_test
