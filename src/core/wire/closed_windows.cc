#include "core/wire/closed_windows.h"

#include <algorithm>

namespace weft {
namespace {

// A sender draws its first session from 2^60, and adds one whenever a counter runs out. So two that
// are this close are of one start, and the lower is the older.
constexpr uint64_t kLongestGap = 1 << 12;

}  // namespace

void ClosedWindows::add(NodeId source, uint64_t session, uint32_t highest_counter) {
  if (const std::optional<uint32_t> known = this->highest_counter(source, session)) {
    const auto last = by_last_session_.find({source, session});
    if (last != by_last_session_.end()) {
      last->second.highest_counter = std::max(*known, highest_counter);
    }
    return;
  }
  const auto added = by_last_session_.insert({{source, session}, {session, highest_counter}}).first;
  if (added == by_last_session_.begin()) return;
  const auto before = std::prev(added);
  if (before->first.first != source || session - before->first.second > kLongestGap) return;
  added->second.first_session = before->second.first_session;
  by_last_session_.erase(before);
}

std::optional<uint32_t> ClosedWindows::highest_counter(NodeId source, uint64_t session) const {
  const auto found = by_last_session_.lower_bound({source, session});
  if (found == by_last_session_.end()) return std::nullopt;
  const auto& [its_source, last_session] = found->first;
  if (its_source != source || session < found->second.first_session) return std::nullopt;
  return session == last_session ? found->second.highest_counter : UINT32_MAX;
}

}  // namespace weft
