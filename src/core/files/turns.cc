#include "core/files/turns.h"

#include <algorithm>

#include "core/base/random.h"
#include "core/files/receiver_layout.h"

namespace weft {
namespace {

constexpr uint64_t kNoFile = 0;

// Unlike a file's version, this survives a rename and a change of mode.
uint64_t fingerprint_of(const FileFacts& facts) {
  return mix(mix(facts.inode, facts.size), facts.modified.time_since_epoch().count()) | 1;
}

uint64_t size_and_time_of(const std::optional<FileFacts>& facts) {
  if (!facts || facts->modified.time_since_epoch() % 1ms == 0ns) return kNoFile;
  return mix(facts->size, facts->modified.time_since_epoch().count()) | 1;
}

Result<uint64_t> fingerprint_under(Directory& directory, const std::string& name) {
  const Result<std::optional<FileFacts>> facts = directory.look_up(received_path(name));
  if (!facts) return facts.error();
  return *facts ? fingerprint_of(**facts) : kNoFile;
}

// The present incarnation comes after all others. Two past incarnations cannot be ordered without
// trusting the disk, which may be an old one, so a turn of one is later only than what it saw, or
// what its sender knew.
bool is_no_earlier(const files::Turn& turn, const TurnNote& note, uint64_t incarnation) {
  if (note.incarnation == turn.incarnation()) return turn.serial() >= note.serial;
  return turn.incarnation() == incarnation || turn.follows() == note.turn_hash() ||
         std::ranges::count(turn.earlier_incarnations(), note.incarnation) > 0;
}

// The note is heard first. Where time stamps are coarse and inodes are used again, a later file can
// have the fingerprint of an earlier one.
Result<bool> allows(Directory& directory, const std::string& name, uint64_t present,
                    const files::Turn& turn, uint64_t incarnation) {
  const Result<std::optional<TurnNote>> noted = read_note(directory, hash_of_name(name));
  if (!noted) return noted.error();
  const std::optional<TurnNote>& note = *noted;
  const bool is_no_newer = present == kNoFile || (present == turn.found() && !turn.is_late());
  if (!note) return is_no_newer;
  if (!is_no_earlier(turn, *note, incarnation)) {
    // Even if an application has moved the later file away, an earlier send must not take the name.
    const bool is_surely_earlier =
        note->incarnation == turn.incarnation() || note->incarnation == incarnation;
    if (is_surely_earlier || !is_no_newer || present == kNoFile || present != note->replaced) {
      return false;
    }
    // Their order is unknown, and the other never renamed. Nor has any, unless that file is a twin.
    const Result<bool> is_twin =
        was_announced_since(directory, hash_of_name(name), turn.follows(), present);
    return is_twin ? Result<bool>(!*is_twin) : is_twin;
  }
  if (turn.is_late() && ((note->serial ^ turn.serial()) & kSeriesMask) != 0) return false;
  if (present == kNoFile) return true;
  const bool is_own = note->incarnation == turn.incarnation() && note->serial == turn.serial();
  if (is_own && present == note->placed) return false;  // It has been delivered already.
  return is_no_newer || present == note->placed || present == note->replaced;
}

}  // namespace

files::Turn issue_turn(Directory& directory, const std::string& name, uint64_t incarnation,
                       uint64_t count) {
  files::Turn turn;
  turn.set_incarnation(incarnation);
  turn.set_serial(count * (kSeriesMask + 1));
  // If the disk cannot tell, the offer that follows meets the same error and reports it.
  if (const Result<uint64_t> present = fingerprint_under(directory, name)) turn.set_found(*present);
  if (const auto note = read_note(directory, hash_of_name(name)); note && *note) {
    turn.set_follows((*note)->turn_hash());
  }
  return turn;
}

Result<bool> may_take_name(Directory& directory, const std::string& name, const files::Turn& turn,
                           uint64_t incarnation) {
  const Result<uint64_t> present = fingerprint_under(directory, name);
  if (!present) return present.error();
  return allows(directory, name, *present, turn, incarnation);
}

uint64_t describe_replaceable(Directory& directory, const std::string& name,
                              const files::Turn& turn) {
  const Result<std::optional<FileFacts>> facts = directory.look_up(received_path(name));
  const bool was_found = facts && *facts && fingerprint_of(**facts) == turn.found();
  return was_found ? size_and_time_of(*facts) : kNoFile;
}

// Under a running daemon nothing is restored, so another inode is then another program's file.
files::Turn turn_after_restore(Directory& directory, const files::ReceiverJournal& journal,
                               uint64_t incarnation) {
  files::Turn turn = journal.turn();
  if (journal.replaceable() == kNoFile || turn.incarnation() == incarnation) return turn;
  const auto facts = directory.look_up(received_path(journal.manifest().name()));
  if (facts && size_and_time_of(*facts) == journal.replaceable()) {
    turn.set_found(fingerprint_of(**facts));
  }
  return turn;
}

Result<std::optional<TurnNote>> announce_turn(Directory& directory, const FileFacts& checked,
                                              const std::string& name, const files::Turn& turn,
                                              uint64_t incarnation) {
  const Result<uint64_t> present = fingerprint_under(directory, name);
  if (!present) return present.error();
  const Result<bool> is_allowed = allows(directory, name, *present, turn, incarnation);
  if (!is_allowed) return is_allowed.error();
  if (!*is_allowed) return std::optional<TurnNote>();
  const TurnNote note{turn.incarnation(), turn.serial(), fingerprint_of(checked), *present};
  if (Status noted = write_note(directory, hash_of_name(name), note); !noted) return noted.error();
  return std::optional(note);
}

Result<bool> adopt_equal_file(Directory& directory, const std::string& name,
                              const files::Turn& turn, uint64_t incarnation, bool was_announced) {
  const Result<std::optional<TurnNote>> noted = read_note(directory, hash_of_name(name));
  if (!noted) return noted.error();
  const std::optional<TurnNote>& note = *noted;
  if (note && note->incarnation == turn.incarnation() && note->serial >= turn.serial()) return true;
  if (!note || is_no_earlier(turn, *note, incarnation)) {
    const Status written =
        write_note(directory, hash_of_name(name), {turn.incarnation(), turn.serial()});
    return written ? Result<bool>(true) : written.error();
  }
  // Unless the note's turn is known to be later, a send between the two might still take the name.
  return note->incarnation == incarnation || was_announced;
}

Result<PlaceResult> place_file(Directory& directory, const std::string& from,
                               const FileFacts& checked, const std::string& name,
                               const TurnNote& announced) {
  // No other send can have taken the name since the announcement, but another program can.
  const Result<uint64_t> present = fingerprint_under(directory, name);
  if (!present) return present.error();
  if (*present != kNoFile && *present != announced.replaced) return PlaceResult::kSuperseded;

  const Result<Directory::Renamed> renamed =
      directory.rename_if_unchanged(from, checked.version, received_path(name));
  if (!renamed) return renamed.error();
  if (*renamed == Directory::Renamed::kNo) return PlaceResult::kLost;
  if (*renamed == Directory::Renamed::kUnchanged) return PlaceResult::kPlaced;

  // No system call renames a file by its descriptor, so look at what was renamed. If nothing is
  // there, a consumer has been quick.
  const Result<uint64_t> placed = fingerprint_under(directory, name);
  const bool is_ours = placed && (*placed == fingerprint_of(checked) || *placed == kNoFile);
  return is_ours ? PlaceResult::kPlaced : PlaceResult::kDisturbed;
}

}  // namespace weft
