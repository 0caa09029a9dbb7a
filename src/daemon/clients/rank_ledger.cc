#include "daemon/clients/rank_ledger.h"

#include "core/base/random.h"
#include "io/process.h"

namespace weft::clients {
namespace {

// The first look waits too, so that the ranks which live on have said by then what had succeeded.
constexpr Duration kBetweenLooks = 500ms;

}  // namespace

RankLedger::RankLedger(std::span<uint64_t> words, HostId self, Instant now)
    : words_(words),
      self_(self),
      pid_namespace_(own_pid_namespace()),
      next_look_(now + kBetweenLooks) {
  for (size_t place = 0; place < words.size() / kEntryWords; ++place) {
    const std::optional<Entry> entry = read(place);
    if (entry && places_.try_emplace(entry->rank, place).second) {
      unclaimed_[entry->rank] = entry->process;
    } else {
      write(place, {});
      reusable_.push(place);
    }
  }
  for (const auto& [rank, process] : unclaimed_) {
    if (process == kGone) reusable_.push(places_[rank]);
  }
}

void RankLedger::note_present(const GroupRank& rank, pid_t process) {
  unclaimed_.erase(rank);
  if (process > 0) note({rank, process});
}

void RankLedger::note_gone(const GroupRank& rank) {
  unclaimed_.erase(rank);
  note({rank, kGone});
}

void RankLedger::note(const Entry& entry) {
  auto known = places_.find(entry.rank);
  if (known == places_.end()) {
    if (reusable_.empty()) return;
    const size_t place = reusable_.pop();
    if (const std::optional<Entry> oldest = read(place)) places_.erase(oldest->rank);
    known = places_.emplace(entry.rank, place).first;
  } else if (const std::optional<Entry> earlier = read(known->second);
             earlier && earlier->process == kGone) {
    return;
  }
  write(known->second, entry);
  if (entry.process == kGone) reusable_.push(known->second);
}

std::vector<GroupRank> RankLedger::take_gone(Instant now) {
  std::vector<GroupRank> gone;
  if (now < deadline()) return gone;
  next_look_ = now + kBetweenLooks;
  std::map<pid_t, bool> has_ended{{kGone, true}};
  for (const auto& [rank, process] : unclaimed_) {
    const auto [verdict, is_new] = has_ended.try_emplace(process);
    if (is_new) verdict->second = has_process_ended(process);
    if (verdict->second) gone.push_back(rank);
  }
  for (const GroupRank& rank : gone) note_gone(rank);
  return gone;
}

// Nothing for a place that is empty, that a crash has torn, or that was written for another host.
std::optional<RankLedger::Entry> RankLedger::read(size_t place) const {
  const std::span<const uint64_t> words = words_.subspan(place * kEntryWords, kEntryWords);
  const auto process = static_cast<pid_t>(words[1] & 0xffffffff);
  if (process == 0 || words[2] != checksum(words)) return std::nullopt;
  return Entry{{words[0], static_cast<int>(words[1] >> 32)}, process};
}

void RankLedger::write(size_t place, const Entry& entry) {
  const std::span<uint64_t> words = words_.subspan(place * kEntryWords, kEntryWords);
  words[0] = entry.rank.group;
  words[1] = static_cast<uint64_t>(entry.rank.rank) << 32 | static_cast<uint32_t>(entry.process);
  words[2] = checksum(words);
}

// A process id that was noted in another namespace would make a living rank look dead.
uint64_t RankLedger::checksum(std::span<const uint64_t> words) const {
  const bool names_process = static_cast<pid_t>(words[1] & 0xffffffff) != kGone;
  return mix(mix(words[0], words[1]), mix(self_, names_process ? pid_namespace_ : 0));
}

}  // namespace weft::clients
