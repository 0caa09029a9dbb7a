#include "core/settings/lateness.h"

#include <algorithm>

namespace weft {
namespace {

// A stall recurs if the next comes within this many times its length.
constexpr int kStallsBetweenStalls = 32;

// A stall is believed up to this many times the one before, or the value so far.
constexpr int kLargestGrowth = 4;

// The first that several sources show is believed as if one this many times the usual had gone
// before.
constexpr int kUsualsAtFirst = 4;

// The value halves after this many times its length. A job may overload the fabric only as each of
// its calls begins, and should not have to learn that again every time.
constexpr int kValuesOfMemory = 256;
constexpr Duration kLongestMemory = 30s;

// Answers are late at about one time if no more than this many of their delays lie between them.
constexpr int kDelaysAtOneTime = 4;

}  // namespace

void LatenessEstimate::note_answer(uint64_t source, Duration delay, Instant now) {
  if (delay > usual_) {
    const auto replaced = std::ranges::find(late_answers_.begin(), late_answers_.end() - 1, source,
                                            &LateAnswer::source);
    std::shift_right(late_answers_.begin(), replaced + 1, 1);
    late_answers_.front() = {source, delay, now};
    delay = std::ranges::min(late_answers_, {}, &LateAnswer::delay).delay;
    if (late_answers_.back().at < now - kDelaysAtOneTime * delay) return;
  }
  note(delay, /*needs_another=*/false, now);
}

void LatenessEstimate::note(Duration delay, bool needs_another, Instant now) {
  const Duration before = value_;
  if (delay > usual_) {
    if (now - delay >= stall_ended_at_) {
      const bool recurs = now - delay - kStallsBetweenStalls * stall_ < stall_ended_at_;
      stall_before_ = std::max(recurs ? stall_ : Duration(), value_);
      stall_ = {};
      stall_ended_at_ = now;
    }
    stall_ = std::max(stall_, delay);
    if (!needs_another) stall_before_ = std::max(stall_before_, kUsualsAtFirst * usual_);
    value_ = std::max(value_, std::min(stall_, kLargestGrowth * stall_before_));
  }
  const bool bears_it_out = delay > std::max(value_ / 2, usual_);
  if (!bears_it_out && now >= holds_until_) value_ = value_ / 2 > usual_ ? value_ / 2 : 0s;
  if (value_ != before || bears_it_out) {
    holds_until_ =
        now + std::min(kValuesOfMemory * std::min(value_, kLongestMemory), kLongestMemory);
  }
}

}  // namespace weft
