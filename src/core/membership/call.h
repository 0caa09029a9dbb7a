#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "core/collective/rank_records.h"
#include "core/membership/messages.h"
#include "core/transport/request.h"

// What a driver and the membership service say to each other.
namespace weft::membership {

struct Group {
  GroupId id = 0;
  GroupId successor = 0;  // It has at most one, so that id does not depend on the vote.
  std::shared_ptr<const Roster> roster;
  UserId user = kOperator;
};

struct LocalRank {
  RankRecord record;
  std::span<uint64_t> votes;  // See VoteRecord.
};

// How a vote stands, as one host sees it.
struct Round {
  bool has_quorum = false;
  std::optional<HostId> unreachable;
  std::optional<Sequence> passed_barrier;  // See Service::watch_barrier().
};

struct Call {
  uint64_t held = 0;   // That of the rank's first call in the group stands.
  Duration timeout{};  // For hosts that say "wait", and for finding a majority.

  // For hosts that say nothing. By default that is the timeout too, but for the host that the
  // group's failure blames, which has had it already. No shorter outage then costs a host its
  // place.
  std::optional<Duration> grace;

  // Stands in for the timeout in that default, if it is shorter.
  Duration unreachable_timeout = Duration::max();

  bool counts_steps = false;  // `held` rises with each step, which an application's need not.

  // They join only if every rank that stays gives the same list.
  std::vector<Newcomer> newcomers;

  // The rank's last collective, if its step stands once any host has passed that.
  std::optional<Sequence> barrier;

  // Hears of each round while the call is open. It must not call the service.
  std::function<void(const Round&, Instant now)> on_round;
};

struct Outcome {
  enum class Verdict : uint8_t {
    kStays,       // The decision is in the rank's VoteRecord.
    kExcluded,    // For good. The rank can come back only as a newcomer.
    kNoMajority,  // The rank may call again.
  };

  GroupId group = 0;
  int rank = 0;
  Verdict verdict = Verdict::kStays;
  std::string reason;        // For the rank's error, unless it stays.
  bool is_stranger = false;  // It is excluded for not being the rank that the others know.
};

}  // namespace weft::membership
