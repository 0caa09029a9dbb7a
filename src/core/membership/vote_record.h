#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "core/collective/roster.h"
#include "core/membership/agreement.h"
#include "core/membership/encoding.h"

namespace weft::membership {

struct SavedVote {
  Heading heading;
  Vote vote;
};

// For how long something had been unreachable, and as of when.
struct Wait {
  Duration lasted{};
  Instant at;
};

// A view of the memory in which a rank keeps its host's vote in one group. It is all zeros when the
// rank joins, and lasts as long as the rank is a member. What is read may have been overwritten.
class VoteRecord {
 public:
  static size_t words_for(const Roster& roster);

  VoteRecord(std::span<uint64_t> words, const Roster& roster);

  // A vote is written beside the one in force, and one store then puts it in force. So a daemon
  // that dies meanwhile leaves one of the two, whole.
  void save(const SavedVote& vote);
  std::optional<SavedVote> load() const;
  std::optional<Successor> decision() const;

  // The vote that made this group, if one did. Hosts that missed it can still learn it from here.
  void keep_parents(const SavedVote& vote);
  std::optional<SavedVote> parents() const;

  // One more than the parent's. A first group draws it from its id, so a host that has missed any
  // number of votes can be told so from this one word.
  void keep_generation(uint64_t generation);
  uint64_t generation(GroupId own) const;

  // Both of those, for a newcomer's record.
  static size_t bytes_of_admission(const Roster& roster);
  std::string admission() const;
  void keep_admission(std::string_view admission);

  // For the next daemon. `subject` is a rank or one of these, and only the latest few are kept.
  // One without a date is none.
  static constexpr int kAllSenders = -2;
  static constexpr int kNewcomers = -3;
  void keep_wait(int subject, const Wait& wait);
  std::optional<Wait> wait_for(int subject, Instant now) const;

  // Returns the first number that it was ever given.
  uint64_t fix_held(uint64_t held);
  std::optional<uint64_t> held() const;

  void note_joined_successor();
  bool has_joined_successor() const;

  // Another process has held this rank under the same id, and has taken its votes with it.
  void note_replacement();
  bool is_replacement() const;

 private:
  std::span<uint64_t> slot(uint64_t index) const;
  std::span<uint64_t> place_of_wait(int subject) const;

  std::span<uint64_t> words_;
  const Roster& roster_;
};

}  // namespace weft::membership
