#pragma once

#include <algorithm>
#include <optional>

#include "core/membership/messages.h"

namespace weft::membership {

// Asks one member after another while a vote drags on, and stays with any that does not answer. So
// a member that is no proposer can name whom it waits for, and one that cannot vote still hears of
// the decision.
class SilenceWatch {
 public:
  SilenceWatch(int members, Member self)
      : members_(members), self_(self), asked_(self), in_turn_(self) {}

  // Its ballot is below every promise, so it changes no vote.
  static Message question() { return {.kind = Message::Kind::kPrepare, .ballot = {0, kNobody}}; }

  // Returns whom to ask now, if anybody.
  std::optional<Member> end_round(const Absence& absence) {
    if (members_ == 1 || ++rounds_ < kQuietRounds) return std::nullopt;
    if (unanswered_ > 0) ++unanswered_;
    if (rounds_ % kRoundsPerQuestion != 0) return std::nullopt;
    // Every other question goes round all, so that a silent member does not hide the decision.
    if (rounds_ / kRoundsPerQuestion % 2 == 0) return in_turn_ = next_after(in_turn_, {});
    if (unanswered_ == 0) {
      asked_ = next_after(asked_, absence.members);
      unanswered_ = 1;
    }
    return asked_;
  }

  void note_heard(Member from) {
    if (from == asked_) unanswered_ = 0;
  }

  std::optional<Member> silent_for(int64_t rounds) const {
    return unanswered_ > rounds ? std::optional(asked_) : std::nullopt;
  }

 private:
  static constexpr int64_t kQuietRounds = 16;
  static constexpr int64_t kRoundsPerQuestion = 4;

  Member next_after(Member member, const std::vector<Member>& absent) const {
    if (absent.empty() || std::ranges::binary_search(absent, self_)) {
      const int next = (member + 1) % members_;
      return static_cast<Member>(next != self_ ? next : (next + 1) % members_);
    }
    const auto next = std::ranges::upper_bound(absent, member);
    return next != absent.end() ? *next : absent.front();
  }

  int members_;
  Member self_;
  Member asked_;
  Member in_turn_;
  int64_t rounds_ = 0;
  int64_t unanswered_ = 0;  // Rounds, or 0 once it has answered.
};

}  // namespace weft::membership
