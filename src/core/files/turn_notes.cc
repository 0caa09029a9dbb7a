#include "core/files/turn_notes.h"

#include <fmt/core.h>

#include <algorithm>
#include <vector>

#include "core/base/random.h"
#include "core/files/archive.h"
#include "core/files/entry_file.h"

namespace weft {
namespace {

// A note's file is a ring of this many entries, so that a torn write spares the earlier ones.
constexpr uint64_t kEntries = 16;

struct TurnEntry {
  TurnNote note;
  uint64_t number = 0;  // Counts the file's entries.
  uint64_t checksum = 0;

  uint64_t expected_checksum() const {
    return mix(mix(mix(note.turn_hash(), note.placed), note.replaced), number) | 1;
  }
};

// All that release 0.1.0 kept in a note's file.
struct SingleEntry {
  TurnNote note;
  uint64_t checksum = 0;

  uint64_t expected_checksum() const {
    return mix(mix(mix(note.incarnation, note.serial), note.placed), note.replaced) | 1;
  }
};

std::string note_path(uint64_t name_hash) {
  return fmt::format("{}/{:016x}", kTurnsFolder, name_hash);
}

Result<std::optional<TurnEntry>> latest_entry(Directory& directory, uint64_t name_hash) {
  std::optional<TurnEntry> latest;
  const Result<std::vector<TurnEntry>> entries =
      read_entries<TurnEntry>(directory, note_path(name_hash));
  if (!entries) return entries.error();
  for (const TurnEntry& entry : *entries) {
    if (!latest || entry.number > latest->number) latest = entry;
  }
  if (latest) return latest;
  // It counts as the ring's first entry, so the next one is written behind it.
  const Result<std::vector<SingleEntry>> single =
      read_entries<SingleEntry>(directory, note_path(name_hash));
  if (!single) return single.error();
  return single->empty() ? latest : TurnEntry{single->front().note};
}

}  // namespace

uint64_t TurnNote::turn_hash() const {
  return mix(incarnation, serial) | 1;
}

Result<std::optional<TurnNote>> read_note(Directory& directory, uint64_t name_hash) {
  const Result<std::optional<TurnEntry>> entry = latest_entry(directory, name_hash);
  if (!entry) return entry.error();
  return *entry ? std::optional((*entry)->note) : find_turn_in_archive(directory, name_hash);
}

Result<bool> was_announced_since(Directory& directory, uint64_t name_hash, uint64_t turn_hash,
                                 uint64_t fingerprint) {
  Result<std::vector<TurnEntry>> entries = read_entries<TurnEntry>(directory, note_path(name_hash));
  if (!entries) return entries.error();
  std::ranges::sort(*entries, std::greater(), &TurnEntry::number);
  for (const TurnEntry& entry : *entries) {
    if (entry.note.turn_hash() == turn_hash) break;
    if (entry.note.placed == fingerprint) return true;
  }
  return false;
}

Status write_note(Directory& directory, uint64_t name_hash, const TurnNote& note) {
  const Result<std::optional<TurnEntry>> latest = latest_entry(directory, name_hash);
  if (!latest) return latest.error();
  TurnEntry entry{note, *latest ? (*latest)->number + 1 : 0};
  entry.checksum = entry.expected_checksum();
  const Result<std::unique_ptr<File>> file = directory.open(note_path(name_hash));
  if (!file) return file.error();
  return (*file)->write(entry.number % kEntries * sizeof(TurnEntry),
                        std::as_bytes(std::span(&entry, 1)));
}

Status archive_note(Directory& directory, uint64_t name_hash) {
  const Result<std::optional<TurnEntry>> entry = latest_entry(directory, name_hash);
  if (!entry) return entry.error();
  return *entry ? add_turn_to_archive(directory, name_hash, (*entry)->note) : Status();
}

Result<bool> is_note_archived(Directory& directory, uint64_t name_hash) {
  const Result<std::optional<TurnEntry>> entry = latest_entry(directory, name_hash);
  if (!entry) return entry.error();
  const Result<std::optional<TurnNote>> archived = find_turn_in_archive(directory, name_hash);
  if (!archived) return archived.error();
  return !*entry || *archived == (*entry)->note;
}

Status remove_note_if_archived(Directory& directory, uint64_t name_hash) {
  // Another send may have taken the name since the note was archived.
  const Result<bool> is_archived = is_note_archived(directory, name_hash);
  if (!is_archived) return is_archived.error();
  return *is_archived ? directory.remove(note_path(name_hash)) : Status();
}

}  // namespace weft
