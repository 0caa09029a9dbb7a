#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <utility>

#include "core/base/time.h"

namespace weft {

// The spans of the recent past in which one link carried nothing. A packet from a process that woke
// late would have crossed in them, so it still may. Each moment is given out once, and never to a
// packet that came after it, so the link keeps to its rate. See journal/a-leaf-that-keeps-up.md.
class IdleTime {
 public:
  // Spans must come in order.
  void add(Instant from, Instant to) {
    if (from < to) spans_.push_back({from, to});
  }

  void forget_before(Instant time) {
    while (!spans_.empty() && spans_.front().to <= time) spans_.pop_front();
  }

  // The first idle moment from `time` on.
  std::optional<Instant> first_from(Instant time) const {
    if (spans_.empty() || spans_.back().to <= time) return std::nullopt;
    return std::max(time, std::ranges::upper_bound(spans_, time, {}, &Span::to)->from);
  }

  // Takes `length` of idle time from `start` on, in as many pieces as it needs, and returns when
  // the last ends. If there is too little it takes all, so that no shorter packet can overtake.
  std::optional<Instant> take(Instant start, Duration length) {
    auto first = std::ranges::upper_bound(spans_, start, {}, &Span::to);
    if (first != spans_.end() && first->from < start) {
      const Span before{std::exchange(first->from, start), start};
      first = std::next(spans_.insert(first, before));
    }
    std::optional<Instant> end;
    auto span = first;
    while (!end && span != spans_.end()) {
      const Duration piece = std::min(length, span->to - span->from);
      span->from += piece;
      length -= piece;
      if (length == 0s) end = span->from;
      if (span->from == span->to) ++span;
    }
    spans_.erase(first, span);
    return end;
  }

 private:
  struct Span {
    Instant from;
    Instant to;
  };

  std::deque<Span> spans_;
};

}  // namespace weft
