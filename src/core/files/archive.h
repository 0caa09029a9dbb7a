#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "core/base/disk.h"
#include "core/files/messages.pb.h"
#include "core/files/receiver_layout.h"
#include "core/files/turn_notes.h"

// How transfers ended long ago, in 64 bytes each, and which turn last took each name, in 64.
// Applications choose identities and may send under one again at any time, and a sender may come
// back after any time. So "never twice" and "the later send wins" need this much kept for good.
namespace weft {

struct ArchivedTransfer {
  files::ReceiverJournal::Outcome outcome = files::ReceiverJournal::NONE;
  uint64_t size = 0;
  uint64_t manifest_hash = 0;
};

uint64_t hash_of(const files::Manifest& manifest);
uint64_t hash_of_manifest(const std::string& full_name, uint64_t size, Digest digest);

Result<std::optional<ArchivedTransfer>> find_in_archive(Directory& directory, TransferKey key);

// The caller syncs the disk before it removes the record.
Status add_to_archive(Directory& directory, TransferKey key, const files::ReceiverJournal& record);

// Writes a transfer's entry again where it is, so that the next sync covers it.
Status rewrite_in_archive(Directory& directory, TransferKey key);

// What lets a restored copy check an archived delivery. Releases up to 0.4.0 kept none.
struct DatedReceipt {
  uint16_t sender = 0;  // These two are as the archive files it.
  TransferId id = 0;
  uint64_t size = 0;
  uint64_t manifest_hash = 0;
  uint64_t name_hash = 0;
  CalendarTime saved_at;
};
DatedReceipt receipt_in(TransferKey key, const files::ReceiverJournal& record);

// Of those that still say "saved". It reads the whole archive, but for what cannot be read.
std::vector<DatedReceipt> find_dated_receipts(Directory& directory);
Status doubt_in_archive(Directory& directory, const DatedReceipt& receipt);

Result<std::optional<TurnNote>> find_turn_in_archive(Directory& directory, uint64_t name_hash);
Status add_turn_to_archive(Directory& directory, uint64_t name_hash, const TurnNote& note);

}  // namespace weft
