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
constexpr uint16_t kTurns = 0xffff;

struct Entry {
  TransferId id = 0;  // For a turn, the hash of its name.

  // A transfer's size and the hash of its manifest, a turn's incarnation and serial, or the
  // fingerprints of its note.
  std::array<uint64_t, 2> words{};

  uint16_t sender = 0;
  uint16_t outcome = 0;
  uint32_t checksum = 0;

  uint32_t expected_checksum() const {
    return static_cast<uint32_t>(mix(mix(mix(id, words[0]), words[1]), mix(sender, outcome))) | 1;
  }
};
static_assert(sizeof(Entry) == 32);

// What an entry is filed under.
struct Key {
  uint16_t sender = 0;
  TransferId id = 0;
};

// An entry has 16 bits for its sender. A key that is no host's number takes a value between those
// and kTurns, and the rest of it goes into the id. That leaves 79 bits to tell two senders apart.
Key key_of(TransferKey transfer) {
  constexpr HostKey kNumbers = NodeId::kMostHosts;
  if (transfer.sender < kNumbers) return {static_cast<uint16_t>(transfer.sender), transfer.id};
  return {static_cast<uint16_t>(kNumbers + transfer.sender % (kTurns - kNumbers)),
          transfer.id ^ mix(transfer.sender, 0)};
}

// A note's fingerprints have an entry of their own. Releases up to 0.3 wrote none.
TransferId id_of_fingerprints(uint64_t name_hash, const TurnNote& note) {
  return mix(name_hash, note.turn_hash());
}

std::string bucket_path(Key key) {
  return fmt::format("{}/{:03x}", kArchiveFolder, mix(key.id, key.sender) % kBuckets);
}

Result<std::optional<Entry>> find_latest(Directory& directory, Key key) {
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
  const Result<std::optional<Entry>> found = find_latest(directory, key_of(key));
  if (!found) return found.error();
  if (!*found) return Found();
  const Entry& entry = **found;
  return Found({static_cast<files::ReceiverJournal::Outcome>(entry.outcome), entry.words[0],
                entry.words[1]});
}

Status add_to_archive(Directory& directory, TransferKey key, const files::ReceiverJournal& record) {
  const Key filed = key_of(key);
  return append(directory, {filed.id,
                            {record.manifest().size(), hash_of(record.manifest())},
                            filed.sender,
                            static_cast<uint16_t>(record.outcome())});
}

Status rewrite_in_archive(Directory& directory, TransferKey key) {
  const Key filed = key_of(key);
  const Result<std::vector<Entry>> entries = read_all_entries<Entry>(directory, bucket_path(filed));
  if (!entries) return entries.error();
  const Result<std::unique_ptr<File>> file = directory.open(bucket_path(filed));
  if (!file) return file.error();
  for (size_t index = 0; index < entries->size(); ++index) {
    const Entry& entry = (*entries)[index];
    if (entry.id != filed.id || entry.sender != filed.sender) continue;
    Status written = (*file)->write(index * sizeof(Entry), std::as_bytes(std::span(&entry, 1)));
    if (!written) return written;
  }
  return {};
}

Result<std::optional<TurnNote>> find_turn_in_archive(Directory& directory, uint64_t name_hash) {
  using Found = std::optional<TurnNote>;
  const Result<std::optional<Entry>> found = find_latest(directory, {kTurns, name_hash});
  if (!found) return found.error();
  if (!*found) return Found();
  const TurnNote turn{(*found)->words[0], (*found)->words[1]};
  const Result<std::optional<Entry>> fingerprints =
      find_latest(directory, {kTurns, id_of_fingerprints(name_hash, turn)});
  if (!fingerprints) return fingerprints.error();
  const auto [placed, replaced] = fingerprints->value_or(Entry()).words;
  return Found({turn.incarnation, turn.serial, placed, replaced});
}

Status add_turn_to_archive(Directory& directory, uint64_t name_hash, const TurnNote& note) {
  const TransferId id = id_of_fingerprints(name_hash, note);
  Status added = append(directory, {id, {note.placed, note.replaced}, kTurns});
  if (!added) return added;
  return append(directory, {name_hash, {note.incarnation, note.serial}, kTurns});
}

}  // namespace weft
