#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "core/collective/roster.h"
#include "core/membership/agreement.h"
#include "core/membership/encoding.h"

namespace weft::membership {

struct SavedVote {
  Heading heading;
  Vote vote;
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

  // The same as it lies here, for a newcomer's record.
  static size_t bytes_of_vote(const Roster& roster);
  std::span<char> encoded_parents() const;

  // Digests of the headings of the votes before that one, latest first, for as many as fit.
  void keep_ancestors(std::span<const uint64_t> digests);
  std::vector<uint64_t> ancestors() const;

  // Returns the first number that it was ever given.
  uint64_t fix_held(uint64_t held);
  std::optional<uint64_t> held() const;

  void note_joined_successor();
  bool has_joined_successor() const;

 private:
  std::span<uint64_t> slot(uint64_t index) const;

  std::span<uint64_t> words_;
  const Roster& roster_;
};

}  // namespace weft::membership
