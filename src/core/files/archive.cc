#include "core/files/archive.h"

#include <fmt/core.h>

#include <array>
#include <map>
#include <utility>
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

// So is the date that comes just before a delivery's entry. Unlike a turn, it has an outcome.
constexpr uint16_t kDate = 1;

struct Entry {
  TransferId id = 0;  // For a turn, the hash of its name.

  // A transfer's size and the hash of its manifest, a turn's incarnation and serial, the
  // fingerprints of its note, or a delivery's time and the hash of its name.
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

TransferId id_of_date(Key key) {
  return mix(key.id, key.sender);
}

bool is_date_of(const Entry& entry, Key key) {
  return entry.sender == kTurns && entry.outcome != 0 && entry.id == id_of_date(key);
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

// To the bucket of the last.
Status append(Directory& directory, std::vector<Entry> entries) {
  for (Entry& entry : entries) entry.checksum = entry.expected_checksum();
  const Result<std::unique_ptr<File>> file =
      directory.open(bucket_path({entries.back().sender, entries.back().id}));
  if (!file) return file.error();
  const Result<FileFacts> facts = (*file)->facts();
  if (!facts) return facts.error();
  // A last entry that a power cut tore is overwritten. What it was copied from is still there.
  const uint64_t end = facts->size / sizeof(Entry) * sizeof(Entry);
  return (*file)->write(end, std::as_bytes(std::span(entries)));
}

Status append(Directory& directory, const Entry& entry) {
  return append(directory, std::vector{entry});
}

}  // namespace

uint64_t hash_of(const files::Manifest& manifest) {
  return hash_of_manifest(manifest.name(), manifest.size(),
                          {manifest.digest_low(), manifest.digest_high()});
}

uint64_t hash_of_manifest(const std::string& full_name, uint64_t size, Digest digest) {
  return hash_of(full_name, mix(mix(digest.low, digest.high), size));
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
  const files::Manifest& manifest = record.manifest();
  const Entry entry{filed.id,
                    {manifest.size(), hash_of(manifest)},
                    filed.sender,
                    static_cast<uint16_t>(record.outcome())};
  if (record.outcome() != files::ReceiverJournal::SAVED || record.saved_at() == 0) {
    return append(directory, entry);
  }
  const Entry date{id_of_date(filed),
                   {static_cast<uint64_t>(record.saved_at()), hash_of_name(manifest.name())},
                   kTurns,
                   kDate};
  return append(directory, std::vector{date, entry});
}

Status rewrite_in_archive(Directory& directory, TransferKey key) {
  const Key filed = key_of(key);
  const Result<std::vector<Entry>> entries = read_all_entries<Entry>(directory, bucket_path(filed));
  if (!entries) return entries.error();
  const Result<std::unique_ptr<File>> file = directory.open(bucket_path(filed));
  if (!file) return file.error();
  for (size_t index = 0; index < entries->size(); ++index) {
    const Entry& entry = (*entries)[index];
    const bool is_its_own = entry.id == filed.id && entry.sender == filed.sender;
    if (!is_its_own && !is_date_of(entry, filed)) continue;
    Status written = (*file)->write(index * sizeof(Entry), std::as_bytes(std::span(&entry, 1)));
    if (!written) return written;
  }
  return {};
}

DatedReceipt receipt_in(TransferKey key, const files::ReceiverJournal& record) {
  const Key filed = key_of(key);
  const files::Manifest& manifest = record.manifest();
  return {filed.sender,
          filed.id,
          manifest.size(),
          hash_of(manifest),
          hash_of_name(manifest.name()),
          CalendarTime(std::chrono::nanoseconds(record.saved_at()))};
}

std::vector<DatedReceipt> find_dated_receipts(Directory& directory) {
  std::vector<DatedReceipt> found;
  for (const std::string& bucket : directory.browse(kArchiveFolder)(2 * kBuckets)) {
    const Result<std::vector<Entry>> entries =
        read_entries<Entry>(directory, fmt::format("{}/{}", kArchiveFolder, bucket));
    if (!entries) continue;  // It confirms nothing.
    std::map<std::pair<uint16_t, TransferId>, DatedReceipt> latest;
    Entry before;
    for (const Entry& entry : *entries) {
      const Entry date = std::exchange(before, entry);
      latest.erase({entry.sender, entry.id});
      if (!is_date_of(date, {entry.sender, entry.id})) continue;
      const DatedReceipt receipt{
          entry.sender,   entry.id,      entry.words[0],
          entry.words[1], date.words[1], CalendarTime(std::chrono::nanoseconds(date.words[0]))};
      if (entry.outcome == files::ReceiverJournal::SAVED) {
        latest.emplace(std::pair(entry.sender, entry.id), receipt);
      }
    }
    for (const auto& [key, receipt] : latest) found.push_back(receipt);
  }
  return found;
}

Status doubt_in_archive(Directory& directory, const DatedReceipt& receipt) {
  return append(directory, Entry{receipt.id,
                                 {receipt.size, receipt.manifest_hash},
                                 receipt.sender,
                                 files::ReceiverJournal::IN_DOUBT});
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
  Status added = append(directory, Entry{id, {note.placed, note.replaced}, kTurns});
  if (!added) return added;
  return append(directory, Entry{name_hash, {note.incarnation, note.serial}, kTurns});
}

}  // namespace weft
