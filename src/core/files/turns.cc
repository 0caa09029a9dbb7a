#include "core/files/turns.h"

#include <fmt/core.h>

#include <optional>

#include "core/base/hash.h"
#include "core/base/random.h"
#include "core/files/receiver_layout.h"

namespace weft {
namespace {

constexpr uint64_t kNoFile = 0;

// On disk: the latest turn that took a name.
struct Note {
  uint64_t incarnation = 0;
  uint64_t serial = 0;
  uint64_t placed = kNoFile;
  uint64_t replaced = kNoFile;  // It has the name again if a power cut undoes the rename.
  uint64_t checksum = 0;

  uint64_t expected_checksum() const {
    return mix(mix(mix(incarnation, serial), placed), replaced) | 1;
  }
};

// Unlike a file's version, this survives a rename and a change of mode.
uint64_t fingerprint_of(const FileFacts& facts) {
  return mix(mix(facts.inode, facts.size), facts.modified.time_since_epoch().count()) | 1;
}

Result<uint64_t> fingerprint_under(Directory& directory, const std::string& name) {
  const Result<std::optional<FileFacts>> facts = directory.look_up(received_path(name));
  if (!facts) return facts.error();
  return *facts ? fingerprint_of(**facts) : kNoFile;
}

std::string note_path(const std::string& name) {
  return fmt::format("{}/{:016x}", kTurnsFolder, hash_of(name));
}

std::optional<Note> read_note(Directory& directory, const std::string& name) {
  const Result<std::unique_ptr<File>> file = directory.open_to_read(note_path(name));
  Note note;
  if (!file || !(*file)->read(0, std::as_writable_bytes(std::span(&note, 1)))) return std::nullopt;
  return note.checksum == note.expected_checksum() ? std::optional(note) : std::nullopt;
}

void try_to_write_note(Directory& directory, const std::string& name, Note note) {
  note.checksum = note.expected_checksum();
  const Result<std::unique_ptr<File>> file = directory.open(note_path(name));
  if (file) std::ignore = (*file)->write(0, std::as_bytes(std::span(&note, 1)));
}

// The present incarnation comes after all others. Two past incarnations cannot be ordered without
// trusting the disk, which may be an old one.
bool allows(Directory& directory, const std::string& name, uint64_t present,
            const files::Turn& turn, uint64_t incarnation) {
  if (present != kNoFile && present == turn.found()) return true;
  const std::optional<Note> note = read_note(directory, name);
  if (!note) return present == kNoFile;
  const bool is_own = note->incarnation == turn.incarnation() && note->serial == turn.serial();
  if (is_own && present == note->placed) return false;  // It has been delivered already.
  const bool is_same_incarnation = note->incarnation == turn.incarnation();
  const bool is_earlier =
      is_same_incarnation ? turn.serial() < note->serial : note->incarnation == incarnation;
  const bool is_later = is_same_incarnation ? !is_earlier : turn.incarnation() == incarnation;
  // Even if an application has moved the later file away, an earlier send must not take the name.
  if (present == kNoFile) return !is_earlier;
  return is_later && (present == note->placed || present == note->replaced);
}

}  // namespace

files::Turn issue_turn(Directory& directory, const std::string& name, uint64_t incarnation,
                       uint64_t serial) {
  files::Turn turn;
  turn.set_incarnation(incarnation);
  turn.set_serial(serial);
  // If the disk cannot tell, the offer that follows meets the same error and reports it.
  if (const Result<uint64_t> present = fingerprint_under(directory, name)) turn.set_found(*present);
  return turn;
}

Result<bool> may_take_name(Directory& directory, const std::string& name, const files::Turn& turn,
                           uint64_t incarnation) {
  const Result<uint64_t> present = fingerprint_under(directory, name);
  if (!present) return present.error();
  return allows(directory, name, *present, turn, incarnation);
}

Result<PlaceResult> place_file(Directory& directory, const std::string& from,
                               const FileFacts& checked, const std::string& name,
                               const files::Turn& turn, uint64_t incarnation) {
  const Result<uint64_t> present = fingerprint_under(directory, name);
  if (!present) return present.error();
  if (!allows(directory, name, *present, turn, incarnation)) return PlaceResult::kSuperseded;
  try_to_write_note(directory, name,
                    {turn.incarnation(), turn.serial(), fingerprint_of(checked), *present});

  const Result<std::optional<FileFacts>> facts = directory.look_up(from);
  if (!facts) return facts.error();
  if (!*facts || (*facts)->version != checked.version) return PlaceResult::kLost;
  const Status renamed = directory.rename(from, received_path(name));
  if (!renamed) return renamed.error();

  // No system call renames a file by its descriptor, so look at what was renamed. If nothing is
  // there, a consumer has been quick.
  const Result<uint64_t> placed = fingerprint_under(directory, name);
  const bool is_ours = placed && (*placed == fingerprint_of(checked) || *placed == kNoFile);
  return is_ours ? PlaceResult::kPlaced : PlaceResult::kDisturbed;
}

}  // namespace weft
