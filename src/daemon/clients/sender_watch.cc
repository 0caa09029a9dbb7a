#include "daemon/clients/sender_watch.h"

#include <algorithm>

namespace weft::clients {
namespace {

constexpr Duration kAskingPeriod = 250ms;
constexpr size_t kMostAskedAtOnce = 32;

// After a longer one, nobody has been waiting or this daemon has been stopped. So no more of it
// counts, and only once a question after it has gone unanswered too.
constexpr Duration kLongestGap = 2s;

}  // namespace

void SenderWatch::note_departure(int rank) {
  if (rank < roster_.ranks() && departed_.insert(rank).second) asked_at_.reset();
}

std::vector<int> SenderWatch::one_remaining_on_each_host() const {
  std::vector<int> remaining;
  for (int member = 0; member < roster_.members(); ++member) {
    const std::span<const int> ranks = roster_.ranks_of(member);
    const auto found =
        std::ranges::find_if(ranks, [this](int rank) { return !has_departed(rank); });
    if (found != ranks.end() && roster_.host_of(*found) != self_) remaining.push_back(*found);
  }
  return remaining;
}

std::vector<int> SenderWatch::advance(Instant now) {
  if (asked_at_ && now < *asked_at_ + kAskingPeriod) return {};
  const bool begins = !asked_at_;
  const Duration gap = now - asked_at_.value_or(now);
  asked_at_ = now;
  const std::vector<int> remaining = one_remaining_on_each_host();
  first_remaining_ = remaining.empty() ? std::nullopt : std::optional(remaining.front());
  if (remaining.empty()) return {};

  const auto answering = std::ranges::find_if(remaining, [this](int rank) {
    return liveness_.has_answered_since(roster_.host_of(rank), unanswered_since_);
  });
  if (begins || answering != remaining.end()) {
    unanswered_since_ = now;
    silence_ = uncounted_ = {};
    next_asked_ = 0;
    sweeps_ = 0;
    told_.clear();
    const Duration resumed = std::exchange(resumed_, {});
    if (answering != remaining.end()) return {*answering};
    if (resumed == 0s) return {remaining.front()};
    // It goes on round the hosts, and a host that is back gets one more chance.
    const size_t turns = resumed / kAskingPeriod;
    const size_t turns_in_sweep = (remaining.size() - 1) / kMostAskedAtOnce + 1;
    silence_ = resumed;
    next_asked_ = turns % turns_in_sweep * kMostAskedAtOnce;
    sweeps_ = static_cast<int>(std::min<size_t>(turns / turns_in_sweep, kLeastSweeps - 2));
  }
  silence_ += std::exchange(uncounted_, {});
  (gap > kLongestGap ? uncounted_ : silence_) += std::min(gap, kLongestGap);
  const auto asked = std::span(remaining).subspan(
      next_asked_, std::min(kMostAskedAtOnce, remaining.size() - next_asked_));
  next_asked_ = (next_asked_ + asked.size()) % remaining.size();
  if (next_asked_ == 0) ++sweeps_;
  return {asked.begin(), asked.end()};
}

}  // namespace weft::clients
