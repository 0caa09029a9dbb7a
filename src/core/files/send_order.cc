#include "core/files/send_order.h"

#include <algorithm>

#include "core/base/random.h"
#include "core/files/turns.h"

namespace weft {
namespace {

// As many as can be under way. To forget either kind can only cost a refusal.
constexpr size_t kMostTurnsKept = 1024;
constexpr int kMostEarlierIncarnations = 8;  // See kLongestTurn.

}  // namespace

SendOrder::Position::Position(SendOrder& order, bool& wake, HostId receiver,
                              const std::string& name, Instant called_at, Instant now)
    : queues_(order.queues_),
      wake_(wake),
      name_(receiver, name),
      queue_(queues_[name_]),
      called_at_(called_at) {
  if (queue_.sends++ == 0) queue_.moved_at = now;
  queue_.waiting.push_back(this);
}

SendOrder::Position::~Position() {
  stop_waiting();
  if (--queue_.sends == 0) queues_.erase(name_);
}

bool SendOrder::Position::is_next() const {
  return !queue_.waiting.empty() && queue_.waiting.front() == this;
}

Instant SendOrder::Position::moved_at() const {
  return queue_.moved_at;
}

bool SendOrder::Position::follows_no_stranger(const files::Turn& turn) const {
  if (!turn.has_is_contested() || turn.is_contested() || queue_.last_call > called_at_) {
    return false;
  }
  if (turn.follows() == 0) return turn.found() == 0;
  return std::ranges::count(queue_.taken, turn.follows(), &TurnNote::turn_hash) > 0;
}

void SendOrder::Position::complete(files::Turn& turn) const {
  if (turn.has_is_contested()) {
    const uint64_t series =
        queue_.taken.empty() ? mix(turn.incarnation(), turn.serial()) : queue_.taken.back().serial;
    turn.set_serial(turn.serial() | (series & kSeriesMask));
  }
  for (auto earlier = queue_.taken.rbegin(); earlier != queue_.taken.rend(); ++earlier) {
    if (turn.earlier_incarnations_size() == kMostEarlierIncarnations) return;
    if (earlier->incarnation != turn.incarnation() &&
        std::ranges::count(turn.earlier_incarnations(), earlier->incarnation) == 0) {
      turn.add_earlier_incarnations(earlier->incarnation);
    }
  }
}

void SendOrder::Position::note_taken(const files::Turn& turn, Instant now) {
  if (queue_.taken.size() == kMostTurnsKept) queue_.taken.pop_front();
  queue_.taken.push_back({turn.incarnation(), turn.serial()});
  queue_.last_call = std::max(queue_.last_call, called_at_);
  queue_.moved_at = now;
  stop_waiting();
}

void SendOrder::Position::stop_waiting() {
  wake_ |= is_next() && queue_.waiting.size() > 1;
  queue_.waiting.remove(this);
}

}  // namespace weft
