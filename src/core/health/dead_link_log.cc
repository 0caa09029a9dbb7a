#include "core/health/dead_link_log.h"

namespace weft {
namespace {

// Several times what an idle host takes to find a dead port.
constexpr Duration kRememberedFor = 10s;

// A dead switch brings many verdicts, and one pass over the table serves for all.
constexpr Duration kBeforeSaving = 100ms;

constexpr Duration kBetweenLooksForHealing = 1s;
constexpr size_t kMostLinks = 1024;

}  // namespace

DeadLinkLog::DeadLinkLog(RecordTable& table, Instant now)
    : table_(table), forget_at_(now + kRememberedFor) {
  for (const auto& [row, record] : table.read<Record>()) {
    rows_.emplace(record.link, row);
    recalled_.insert(record.link);
  }
}

std::vector<LinkState> DeadLinkLog::recall(std::span<const LinkState> known) const {
  std::set<Link> links = recalled_;
  for (const LinkState& state : known) links.erase(state.link);
  std::vector<LinkState> states;
  states.reserve(links.size());
  for (const Link link : links) {
    states.push_back({.link = link, .condition = Condition::kBlackholed});
  }
  return states;
}

void DeadLinkLog::note_change(Instant now) {
  save_at_ = std::min(save_at_, now + kBeforeSaving);
}

void DeadLinkLog::expire(std::span<const LinkState> known, Instant now) {
  if (now >= forget_at_) {
    forget_at_ = kNever;
    recalled_.clear();
  }
  std::set<Link> dead;
  for (const LinkState& state : known) {
    recalled_.erase(state.link);
    if (state.condition == Condition::kBlackholed) dead.insert(state.link);
  }
  std::erase_if(rows_, [&](const auto& each) {
    if (dead.contains(each.first) || recalled_.contains(each.first)) return false;
    table_.erase(each.second);
    return true;
  });
  for (const Link link : dead) {
    if (rows_.size() >= kMostLinks || rows_.contains(link)) continue;
    const RecordTable::Row row = table_.add(Record{link});
    if (row != RecordTable::kNoRow) rows_.emplace(link, row);
  }
  save_at_ = rows_.empty() ? kNever : now + kBetweenLooksForHealing;
}

}  // namespace weft
