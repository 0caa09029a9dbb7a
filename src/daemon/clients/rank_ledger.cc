#include "daemon/clients/rank_ledger.h"

#include "core/base/random.h"
#include "io/process.h"

namespace weft::clients {
namespace {

// The first look waits too, so that the ranks which live on have said by then what had succeeded.
constexpr Duration kBetweenLooks = 500ms;

// However many ranks are present, the ledger grows rather than keep fewer that have gone. It keeps
// no more than the larger number, since every later daemon must read them.
constexpr size_t kFewestGone = Departures::kMost;
constexpr size_t kMostGone = 1 << 16;

constexpr int kVolumesReadAtStart = 4;
constexpr size_t kNotesBetweenTries = 1024;

}  // namespace

RankLedger::RankLedger(OpenVolume open_volume, std::unique_ptr<PresenceWatch> presences,
                       HostId self, Instant now)
    : open_volume_(std::move(open_volume)),
      presences_(std::move(presences)),
      self_(self),
      pid_namespace_(own_pid_namespace()),
      next_look_(now + kBetweenLooks) {
  is_reading_ = add_volume(/*may_be_new=*/true);
  for (int step = 1; step < kVolumesReadAtStart && is_reading_; ++step) catch_up();
  test_locks();
}

// A large ledger takes seconds to read, in which clients would give up on the daemon. So that is
// done in steps, and so is the writing of what was noted meanwhile.
void RankLedger::catch_up() {
  if (is_reading_) {
    is_reading_ = add_volume(/*may_be_new=*/false);
    return;
  }
  for (size_t left = kPlacesInVolume; left > 0 && !unwritten_.empty(); --left) {
    record(unwritten_.pop());
  }
}

Instant RankLedger::deadline() const {
  if (is_behind()) return next_look_ - kBetweenLooks;
  return unclaimed_.empty() ? kNever : next_look_;
}

bool RankLedger::add_volume(bool may_be_new) {
  const std::span<uint64_t> words = open_volume_(volumes_.size(), may_be_new);
  if (words.empty()) return false;
  const size_t first = volumes_.size() * kPlacesInVolume;
  volumes_.push_back(words);
  for (size_t place = first; place < first + kPlacesInVolume; ++place) {
    const std::optional<Entry> entry = read(place);
    if (entry && places_.try_emplace(entry->rank, place).second) {
      unclaimed_[entry->rank] = *entry;
      if (entry->process == kGone) list_as_gone(place);
    } else {
      write(place, {});
      empty_.push(place);
    }
  }
  return true;
}

std::optional<size_t> RankLedger::take_place() {
  if (empty_.empty() && gone_.size() < kFewestGone && open_volume_) {
    if (notes_before_growing_ > 0) {
      --notes_before_growing_;
    } else if (!add_volume(/*may_be_new=*/true)) {
      notes_before_growing_ = kNotesBetweenTries;
    }
  }
  if (empty_.empty() && !gone_.empty()) erase_oldest_gone();
  return empty_.try_pop();
}

void RankLedger::list_as_gone(size_t place) {
  gone_.push(place);
  if (gone_.size() > kMostGone) erase_oldest_gone();
}

void RankLedger::erase_oldest_gone() {
  const size_t place = gone_.pop();
  if (const std::optional<Entry> oldest = read(place)) places_.erase(oldest->rank);
  write(place, {});
  empty_.push(place);
}

std::span<uint64_t> RankLedger::entry_words(size_t place) const {
  return volumes_[place / kPlacesInVolume].subspan(place % kPlacesInVolume * kEntryWords,
                                                   kEntryWords);
}

// They lie after all of a volume's entries.
std::span<uint64_t> RankLedger::lock_words(size_t place) const {
  return volumes_[place / kPlacesInVolume].subspan(
      kPlacesInVolume * kEntryWords + place % kPlacesInVolume * kLockWords, kLockWords);
}

void RankLedger::note_present(const GroupRank& rank, const Owner& owner) {
  const bool has_lock = presences_ != nullptr && owner.presence.file == presences_->identity();
  note({rank, owner.process > 0 ? owner.process : kUnseen, has_lock ? owner.presence.byte : 0});
}

void RankLedger::note_gone(const GroupRank& rank) {
  note({rank, kGone});
}

void RankLedger::note(const Entry& entry) {
  is_behind() ? unwritten_.push(entry) : record(entry);
}

void RankLedger::record(const Entry& entry) {
  unclaimed_.erase(entry.rank);
  auto known = places_.find(entry.rank);
  if (known == places_.end()) {
    const std::optional<size_t> place = take_place();
    if (!place) return;
    known = places_.emplace(entry.rank, *place).first;
  } else if (const std::optional<Entry> earlier = read(known->second);
             earlier && earlier->process == kGone) {
    return;
  }
  write(known->second, entry);
  if (entry.process == kGone) list_as_gone(known->second);
}

std::vector<GroupRank> RankLedger::take_gone(Instant now, const OnVanished& on_vanished) {
  std::vector<GroupRank> gone;
  if (now < deadline()) return gone;
  next_look_ = now + kBetweenLooks;
  if (is_behind()) {
    catch_up();
    return gone;
  }
  const std::set<uint64_t> unlocked = test_locks();
  std::set<GroupId> vanished;
  std::map<pid_t, bool> has_ended{{kGone, true}, {kUnseen, false}};
  for (const auto& [rank, entry] : unclaimed_) {
    const auto [verdict, is_new] = has_ended.try_emplace(entry.process);
    if (is_new) verdict->second = has_process_ended(entry.process);
    if (!verdict->second && !unlocked.contains(entry.locked_byte)) continue;
    gone.push_back(rank);
    if (entry.process != kGone) vanished.insert(rank.group);
  }
  if (on_vanished && !vanished.empty()) on_vanished(vanished);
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
  const std::span<const uint64_t> words = entry_words(place);
  const std::span<const uint64_t> lock = lock_words(place);
  const auto process = static_cast<pid_t>(words[1] & 0xffffffff);
  const bool knows_process = words[2] == checksum(words);
  const bool knows_lock = lock[0] != 0 && lock[1] == checksum_of_lock(words, lock[0]);
  if (process == 0 || !(knows_process || knows_lock)) return std::nullopt;
  return Entry{{words[0], static_cast<int>(words[1] >> 32)},
               knows_process ? process : kUnseen,
               knows_lock ? lock[0] : 0};
}

void RankLedger::write(size_t place, const Entry& entry) {
  const std::span<uint64_t> words = entry_words(place);
  const std::span<uint64_t> lock = lock_words(place);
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
