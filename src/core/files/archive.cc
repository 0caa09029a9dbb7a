#include "core/files/archive.h"

#include <fmt/core.h>

#include <vector>

#include "core/base/hash.h"
#include "core/base/random.h"

namespace weft {
namespace {

// A search reads one bucket, which after ten million transfers holds 80 kB.
constexpr uint64_t kBuckets = 4096;

struct Entry {
  TransferId id = 0;
  uint64_t size = 0;
  uint64_t manifest_hash = 0;
  uint16_t sender = 0;
  uint16_t outcome = 0;
  uint32_t checksum = 0;

  uint32_t expected_checksum() const {
    return static_cast<uint32_t>(mix(mix(mix(id, size), manifest_hash), mix(sender, outcome))) | 1;
  }
};
static_assert(sizeof(Entry) == 32);

std::string bucket_path(TransferKey key) {
  return fmt::format("{}/{:03x}", kArchiveFolder, mix(key.id, key.sender) % kBuckets);
}

}  // namespace

uint64_t hash_of(const files::Manifest& manifest) {
  return hash_of(manifest.name(),
                 mix(mix(manifest.digest_low(), manifest.digest_high()), manifest.size()));
}

Result<std::optional<ArchivedTransfer>> find_in_archive(Directory& directory, TransferKey key) {
  using Found = std::optional<ArchivedTransfer>;
  const Result<std::optional<FileFacts>> facts = directory.look_up(bucket_path(key));
  if (!facts) return facts.error();
  if (!*facts) return Found();
  const Result<std::unique_ptr<File>> file = directory.open_to_read(bucket_path(key));
  if (!file) return file.error();
  std::vector<Entry> entries((*facts)->size / sizeof(Entry));
  const Status read = (*file)->read(0, std::as_writable_bytes(std::span(entries)));
  if (!read) return read.error();
  for (const Entry& entry : entries) {
    if (entry.id != key.id || entry.sender != key.sender) continue;
    if (entry.checksum != entry.expected_checksum()) continue;
    return Found({static_cast<files::ReceiverJournal::Outcome>(entry.outcome), entry.size,
                  entry.manifest_hash});
  }
  return Found();
}

Status add_to_archive(Directory& directory, TransferKey key, const files::ReceiverJournal& record) {
  Entry entry{key.id, record.manifest().size(), hash_of(record.manifest()), key.sender,
              static_cast<uint16_t>(record.outcome())};
  entry.checksum = entry.expected_checksum();
  const Result<std::unique_ptr<File>> file = directory.open(bucket_path(key));
  if (!file) return file.error();
  const Result<FileFacts> facts = (*file)->facts();
  if (!facts) return facts.error();
  // A last entry that a power cut tore is overwritten. Its record is still there.
  const uint64_t end = facts->size / sizeof(Entry) * sizeof(Entry);
  return (*file)->write(end, std::as_bytes(std::span(&entry, 1)));
}

}  // namespace weft
