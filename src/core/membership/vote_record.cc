#include "core/membership/vote_record.h"

#include <algorithm>
#include <atomic>
#include <vector>

#include "core/base/random.h"
#include "core/membership/succession.h"

namespace weft::membership {
namespace {

// Each is two words: its subject above its milliseconds, and its date.
constexpr size_t kMostRecordedWaits = 15;
constexpr int kSubjectShift = 32;
constexpr uint64_t kMillisecondsMask = (uint64_t{1} << kSubjectShift) - 1;

// An older wait is taken to have ended, and not to have been cut short by a restart.
constexpr Duration kLongestRestart = 5min;

// The bit above these marks a word as a generation.
constexpr int kGenerationBits = 62;

uint64_t key_of(int subject) {
  return static_cast<uint64_t>(subject + 1) << kSubjectShift;
}

// Three slots follow these words: two for this group's vote, in turn, and one for its parent's.
enum Word : size_t {
  kVotesSaved,
  kHasHeld,
  kHeld,
  kFlags,
  kGeneration,
  kFirstWait,
  kFirstSlot = kFirstWait + 2 * kMostRecordedWaits
};
enum Flag : uint64_t { kHasJoinedSuccessor = 1, kIsReplacement = 2 };
constexpr uint64_t kParentsSlot = 2;

// The encoded successor follows. While there is an absence, it holds those members instead.
struct SlotHeader {
  BigEndian<uint64_t> group;
  BigEndian<uint64_t> roll;
  EncodedBallot promised;
  EncodedBallot accepted;
  BigEndian<uint32_t> absent_rounds;
  uint8_t is_absence_silent = 0;
  uint8_t is_decided = 0;
  BigEndian<uint16_t> length;
};

// At least half of the parent's hosts have stayed.
size_t words_in_slot(const Roster& roster) {
  const size_t bytes =
      sizeof(SlotHeader) + most_encoded_bytes(2 * roster.members(), most_newcomers(roster));
  return bytes / sizeof(uint64_t) + 1;
}

void write_slot(const SavedVote& saved, std::span<uint64_t> slot) {
  const Absence& absence = saved.vote.absence;
  const std::string value =
      absence.exists() ? encode({.lost = absence.members}) : encode(saved.vote.accepted.successor);
  WEFT_CHECK(sizeof(SlotHeader) + value.size() <= slot.size_bytes());
  std::byte* bytes = std::as_writable_bytes(slot).data();
  store(SlotHeader{saved.heading.group, saved.heading.roll, EncodedBallot::of(saved.vote.promised),
                   EncodedBallot::of(saved.vote.accepted.ballot), absence.rounds,
                   uint8_t{absence.is_silent}, uint8_t{saved.vote.decided},
                   static_cast<uint16_t>(value.size())},
        bytes);
  ByteWriter(bytes + sizeof(SlotHeader)).put_text(value);
}

std::optional<SavedVote> read_slot(std::span<const uint64_t> slot) {
  ByteReader reader(std::as_bytes(slot));
  const auto header = load<SlotHeader>(reader.get_bytes(sizeof(SlotHeader)).data());
  std::optional<Successor> successor =
      decode_successor(reader.get_rest_as_text().substr(0, header.length));
  if (!successor) return std::nullopt;
  if (header.absent_rounds > 0) {
    return SavedVote{{header.group, header.roll},
                     {.promised = header.promised.get(),
                      .absence = {std::move(successor->lost), header.absent_rounds,
                                  header.is_absence_silent != 0}}};
  }
  return SavedVote{{header.group, header.roll},
                   {header.promised.get(),
                    {header.accepted.get(), std::move(*successor)},
                    header.is_decided != 0}};
}

}  // namespace

size_t VoteRecord::words_for(const Roster& roster) {
  return kFirstSlot + (kParentsSlot + 1) * words_in_slot(roster);
}

VoteRecord::VoteRecord(std::span<uint64_t> words, const Roster& roster)
    : words_(words), roster_(roster) {
  WEFT_CHECK(words.size() >= words_for(roster));
}

std::span<uint64_t> VoteRecord::slot(uint64_t index) const {
  return words_.subspan(kFirstSlot + index * words_in_slot(roster_), words_in_slot(roster_));
}

void VoteRecord::save(const SavedVote& vote) {
  const uint64_t next = std::atomic_ref(words_[kVotesSaved]) + 1;
  write_slot(vote, slot(next % 2));
  std::atomic_ref(words_[kVotesSaved]).store(next);
}

std::optional<SavedVote> VoteRecord::load() const {
  const uint64_t count = std::atomic_ref(words_[kVotesSaved]);
  std::optional<SavedVote> saved = count > 0 ? read_slot(slot(count % 2)) : std::nullopt;
  if (!saved || !saved->vote.absence.is_among(roster_.members())) return std::nullopt;
  return can_follow(saved->vote.accepted.successor, roster_) ? saved : std::nullopt;
}

std::optional<Successor> VoteRecord::decision() const {
  const std::optional<SavedVote> saved = load();
  if (!saved || !saved->vote.decided) return std::nullopt;
  return saved->vote.accepted.successor;
}

void VoteRecord::keep_parents(const SavedVote& vote) {
  write_slot(vote, slot(kParentsSlot));
}

std::optional<SavedVote> VoteRecord::parents() const {
  return read_slot(slot(kParentsSlot));
}

void VoteRecord::keep_generation(uint64_t generation) {
  words_[kGeneration] = generation;
}

uint64_t VoteRecord::generation(GroupId own) const {
  const uint64_t kept = words_[kGeneration];
  return kept >> kGenerationBits == 1 ? kept : uint64_t{1} << kGenerationBits | mix(own) >> 3;
}

size_t VoteRecord::bytes_of_admission(const Roster& roster) {
  return (words_in_slot(roster) + 1) * sizeof(uint64_t);
}

std::string VoteRecord::admission() const {
  std::vector<uint64_t> words(slot(kParentsSlot).begin(), slot(kParentsSlot).end());
  words.push_back(words_[kGeneration]);
  return {reinterpret_cast<const char*>(words.data()), bytes_of_admission(roster_)};
}

void VoteRecord::keep_admission(std::string_view admission) {
  std::vector<uint64_t> words(words_in_slot(roster_) + 1);
  admission.copy(reinterpret_cast<char*>(words.data()), bytes_of_admission(roster_));
  std::copy(words.begin(), words.end() - 1, slot(kParentsSlot).begin());
  keep_generation(words.back());
}

// Its own, or else the oldest.
std::span<uint64_t> VoteRecord::place_of_wait(int subject) const {
  std::span<uint64_t> oldest = words_.subspan(kFirstWait, 2);
  for (size_t word = kFirstWait; word < kFirstSlot; word += 2) {
    const std::span<uint64_t> place = words_.subspan(word, 2);
    if ((place[0] & ~kMillisecondsMask) == key_of(subject)) return place;
    if (place[1] < oldest[1]) oldest = place;
  }
  return oldest;
}

// It has no date while it is half written.
void VoteRecord::keep_wait(int subject, const Wait& wait) {
  const std::span<uint64_t> place = place_of_wait(subject);
  std::atomic_ref(place[1]).store(0);
  std::atomic_ref(place[0]).store(key_of(subject) |
                                  std::min<uint64_t>(wait.lasted / 1ms, kMillisecondsMask));
  std::atomic_ref(place[1]).store(wait.at.time_since_epoch().count());
}

std::optional<Wait> VoteRecord::wait_for(int subject, Instant now) const {
  const std::span<uint64_t> place = place_of_wait(subject);
  const uint64_t word = place[0];
  const Instant at{Duration(static_cast<int64_t>(place[1]))};
  if ((word & ~kMillisecondsMask) != key_of(subject) || at == Instant() || at > now ||
      at < now - kLongestRestart) {
    return std::nullopt;
  }
  return Wait{static_cast<int64_t>(word & kMillisecondsMask) * 1ms, at};
}

std::optional<uint64_t> VoteRecord::held() const {
  return std::atomic_ref(words_[kHasHeld]) != 0 ? std::optional(words_[kHeld]) : std::nullopt;
}

uint64_t VoteRecord::fix_held(uint64_t held) {
  if (const std::optional<uint64_t> fixed = this->held()) return *fixed;
  words_[kHeld] = held;
  std::atomic_ref(words_[kHasHeld]).store(1);
  return held;
}

void VoteRecord::note_joined_successor() {
  words_[kFlags] |= kHasJoinedSuccessor;
}

bool VoteRecord::has_joined_successor() const {
  return (words_[kFlags] & kHasJoinedSuccessor) != 0;
}

void VoteRecord::note_replacement() {
  words_[kFlags] |= kIsReplacement;
}

bool VoteRecord::is_replacement() const {
  return (words_[kFlags] & kIsReplacement) != 0;
}

}  // namespace weft::membership
