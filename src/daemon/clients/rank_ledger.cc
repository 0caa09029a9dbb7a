#include "daemon/clients/rank_ledger.h"

#include "core/base/random.h"
#include "io/process.h"

namespace weft::clients {
namespace {

// The first look waits too, so that the ranks which live on have said by then what had succeeded.
constexpr Duration kBetweenLooks = 500ms;

}  // namespace

RankLedger::RankLedger(std::span<uint64_t> words, std::unique_ptr<PresenceWatch> presences,
                       HostId self, Instant now)
    : presences_(std::move(presences)),
      self_(self),
      pid_namespace_(own_pid_namespace()),
      next_look_(now + kBetweenLooks) {
  const size_t places = words.size() / words_for(1);
  entry_words_ = words.first(places * kEntryWords);
  lock_words_ = words.subspan(places * kEntryWords);
  for (size_t place = 0; place < places; ++place) {
    const std::optional<Entry> entry = read(place);
    if (entry && places_.try_emplace(entry->rank, place).second) {
      unclaimed_[entry->rank] = *entry;
    } else {
      write(place, {});
      reusable_.push(place);
    }
  }
  for (const auto& [rank, entry] : unclaimed_) {
    if (entry.process == kGone) reusable_.push(places_[rank]);
  }
  test_locks();
}

void RankLedger::note_present(const GroupRank& rank, const Owner& owner) {
  unclaimed_.erase(rank);
  const bool has_lock = presences_ != nullptr && owner.presence.file == presences_->identity();
  note({rank, owner.process > 0 ? owner.process : kUnseen, has_lock ? owner.presence.byte : 0});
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
  const std::set<uint64_t> unlocked = test_locks();
  std::map<pid_t, bool> has_ended{{kGone, true}, {kUnseen, false}};
  for (const auto& [rank, entry] : unclaimed_) {
    const auto [verdict, is_new] = has_ended.try_emplace(entry.process);
    if (is_new) verdict->second = has_process_ended(entry.process);
    if (verdict->second || unlocked.contains(entry.locked_byte)) gone.push_back(rank);
  }
  for (const GroupRank& rank : gone) note_gone(rank);
  return gone;
}

std::set<uint64_t> RankLedger::test_locks() {
  if (presences_ == nullptr) return {};
  std::set<uint64_t> bytes;
  for (const auto& [rank, entry] : unclaimed_) {
    if (entry.locked_byte != 0) bytes.insert(entry.locked_byte);
  }
  return presences_->test(std::move(bytes));
}

// Nothing for a place that is empty, that a crash has torn, or that was written for another host.
std::optional<RankLedger::Entry> RankLedger::read(size_t place) const {
  const std::span<const uint64_t> words = entry_words_.subspan(place * kEntryWords, kEntryWords);
  const std::span<const uint64_t> lock = lock_words_.subspan(place * kLockWords, kLockWords);
  const auto process = static_cast<pid_t>(words[1] & 0xffffffff);
  const bool knows_process = words[2] == checksum(words);
  const bool knows_lock = lock[0] != 0 && lock[1] == checksum_of_lock(words, lock[0]);
  if (process == 0 || !(knows_process || knows_lock)) return std::nullopt;
  return Entry{{words[0], static_cast<int>(words[1] >> 32)},
               knows_process ? process : kUnseen,
               knows_lock ? lock[0] : 0};
}

void RankLedger::write(size_t place, const Entry& entry) {
  const std::span<uint64_t> words = entry_words_.subspan(place * kEntryWords, kEntryWords);
  const std::span<uint64_t> lock = lock_words_.subspan(place * kLockWords, kLockWords);
  words[0] = entry.rank.group;
  words[1] = static_cast<uint64_t>(entry.rank.rank) << 32 | static_cast<uint32_t>(entry.process);
  words[2] = checksum(words);
  lock[0] = entry.locked_byte;
  lock[1] = checksum_of_lock(words, entry.locked_byte);
}

// A process id that was noted in another namespace would make a living rank look dead.
uint64_t RankLedger::checksum(std::span<const uint64_t> words) const {
  const bool names_process = static_cast<pid_t>(words[1] & 0xffffffff) != kGone;
  return mix(mix(words[0], words[1]), mix(self_, names_process ? pid_namespace_ : 0));
}

// So would a byte of a file that has since been replaced.
uint64_t RankLedger::checksum_of_lock(std::span<const uint64_t> words, uint64_t byte) const {
  const uint64_t file = presences_ != nullptr ? presences_->identity() : 0;
  return mix(mix(mix(words[0], words[1]), byte), mix(self_, file));
}

}  // namespace weft::clients
