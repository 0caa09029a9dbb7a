#include "core/files/callers.h"

#include <algorithm>
#include <utility>

namespace weft {

void Callers::add(const FileRequest& request, Instant now) {
  calls_[request.caller] = {request.timeout, now,
                            request.caller == kNoCaller ? nullptr : request.note_headway,
                            request.is_let_go};
}

void Callers::tell(const Headway& headway, Instant now) const {
  for (const auto& [caller, call] : calls_) {
    if (call.watcher) call.watcher(headway, now);
  }
}

void Callers::leave(CallerId caller) {
  const auto left = calls_.extract(caller);
  if (left.empty()) return;
  Call& unawaited = calls_[kNoCaller];
  unawaited.is_let_go = [] { return true; };
  unawaited.timeout = std::max(unawaited.timeout, left.mapped().timeout);
  unawaited.made_at = std::max(unawaited.made_at, left.mapped().made_at);
}

bool Callers::is_awaited() const {
  return std::ranges::any_of(calls_, [](const auto& entry) { return entry.second.is_awaited(); });
}

Instant Callers::deadline_of(const Call& call, Instant last_progress) const {
  return std::max(call.made_at, last_progress) +
         (call.is_awaited() ? call.timeout : std::max(call.timeout, patience_));
}

std::optional<Callers::Lapse> Callers::take_lapse(Instant last_progress, Instant now) {
  const auto over = std::ranges::find_if(
      calls_, [&](const auto& entry) { return now >= deadline_of(entry.second, last_progress); });
  if (over == calls_.end()) return std::nullopt;
  const Lapse lapse{over->first, over->second.timeout};
  calls_.erase(over);
  calls_.erase(kNoCaller);
  if (!is_awaited()) calls_.clear();
  return lapse;
}

Instant Callers::deadline(Instant last_progress) const {
  Instant first = kNever;
  for (const auto& [caller, call] : calls_) {
    first = std::min(first, deadline_of(call, last_progress));
  }
  return first;
}

Duration Callers::shortest_timeout() const {
  const bool does_anyone_wait = is_awaited();
  Duration shortest = Duration::max();
  for (const auto& [caller, call] : calls_) {
    if (!does_anyone_wait || call.is_awaited()) shortest = std::min(shortest, call.timeout);
  }
  return shortest;
}

Duration Callers::longest_timeout() const {
  Duration longest{};
  for (const auto& [caller, call] : calls_) longest = std::max(longest, call.timeout);
  return longest;
}

}  // namespace weft
