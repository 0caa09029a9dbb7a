#include "core/files/archive.h"

#include <fmt/core.h>

#include <array>
#include <vector>

#include "core/base/hash.h"
#include "core/base/random.h"
#include "core/files/entry_file.h"

namespace weft {
namespace {

// A search reads one bucket, which after ten million transfers holds 80 kB.
constexpr uint64_t kBuckets = 4096;

// Turns are filed under this sender, which is no host's number.
constexpr HostId kTurns = 0xffff;

struct Entry {
  TransferId id = 0;  // For a turn, the hash of its name.

  // A transfer's size and the hash of its manifest, or a turn's incarnation and serial.
  std::array<uint64_t, 2> words{};

  uint16_t sender = 0;
  uint16_t outcome = 0;
  uint32_t checksum = 0;

  uint32_t expected_checksum() const {
    return static_cast<uint32_t>(mix(mix(mix(id, words[0]), words[1]), mix(sender, outcome))) | 1;
  }
};
static_assert(sizeof(Entry) == 32);

std::string bucket_path(TransferKey key) {
  return fmt::format("{}/{:03x}", kArchiveFolder, mix(key.id, key.sender) % kBuckets);
}

Result<std::optional<Entry>> find_latest(Directory& directory, TransferKey key) {
  const Result<std::vector<Entry>> entries = read_entries<Entry>(directory, bucket_path(key));
  if (!entries) return entries.error();
  std::optional<Entry> latest;
  for (const Entry& entry : *entries) {
    if (entry.id == key.id && entry.sender == key.sender) latest = entry;
  }
  return latest;
}

Status append(Directory& directory, Entry entry) {
  entry.checksum = entry.expected_checksum();
  const Result<std::unique_ptr<File>> file = directory.open(bucket_path({entry.sender, entry.id}));
  if (!file) return file.error();
  const Result<FileFacts> facts = (*file)->facts();
  if (!facts) return facts.error();
  // A last entry that a power cut tore is overwritten. What it was copied from is still there.
  const uint64_t end = facts->size / sizeof(Entry) * sizeof(Entry);
  return (*file)->write(end, std::as_bytes(std::span(&entry, 1)));
}

}  // namespace

uint64_t hash_of(const files::Manifest& manifest) {
  return hash_of(manifest.name(),
                 mix(mix(manifest.digest_low(), manifest.digest_high()), manifest.size()));
}

Result<std::optional<ArchivedTransfer>> find_in_archive(Directory& directory, TransferKey key) {
  using Found = std::optional<ArchivedTransfer>;
  const Result<std::optional<Entry>> found = find_latest(directory, key);
  if (!found) return found.error();
  if (!*found) return Found();
  const Entry& entry = **found;
  return Found({static_cast<files::ReceiverJournal::Outcome>(entry.outcome), entry.words[0],
                entry.words[1]});
}

Status add_to_archive(Directory& directory, TransferKey key, const files::ReceiverJournal& record) {
  return append(directory, {key.id,
                            {record.manifest().size(), hash_of(record.manifest())},
                            key.sender,
                            static_cast<uint16_t>(record.outcome())});
}

Result<std::optional<TurnNote>> find_turn_in_archive(Directory& directory, uint64_t name_hash) {
  using Found = std::optional<TurnNote>;
  const Result<std::optional<Entry>> found = find_latest(directory, {kTurns, name_hash});
  if (!found) return found.error();
  return *found ? Found({(*found)->words[0], (*found)->words[1]}) : Found();
}

Status add_turn_to_archive(Directory& directory, uint64_t name_hash, const TurnNote& note) {
  return append(directory, {name_hash, {note.incarnation, note.serial}, kTurns});
}

}  // namespace weft
