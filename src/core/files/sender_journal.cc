#include "core/files/sender_journal.h"

#include <fmt/core.h>

#include "core/files/receiver_layout.h"

namespace weft {

bool may_be_same(uint64_t digest, uint64_t other) {
  return digest == 0 || other == 0 || digest == other;
}

void set_digest(files::SenderJournal& journal, Digest digest) {
  journal.mutable_manifest()->set_digest_low(digest.low);
  journal.mutable_manifest()->set_digest_high(digest.high);
  journal.set_is_hashed(true);
}

void set_place_of_source(files::SenderJournal& journal, const FileRequest& request) {
  journal.set_source(request.source);
  journal.set_source_device(request.source_device);
  if (request.user != kOperator) journal.set_source_inode(request.source_inode);
}

files::SenderJournal journal_of(const FileRequest& request) {
  files::SenderJournal journal;
  journal.set_id(request.id);
  journal.set_receiver(request.receiver);
  set_place_of_source(journal, request);
  journal.set_source_version(request.source_version);
  journal.set_timeout_ticks(request.timeout.count());
  journal.mutable_manifest()->set_name(full_name_of(request.user, request.name));
  if (request.source_digest != Digest()) {
    journal.mutable_manifest()->set_size(request.source_size);
    journal.set_source_digest(request.source_digest.low);
    set_digest(journal, request.source_digest);
  }
  return journal;
}

// A file loses its path when a folder above it is renamed, and may lose its device's number when
// the machine restarts. One of them must remain, since versions are unique only within a file
// system.
bool has_source_of(const files::SenderJournal& journal, const FileRequest& request) {
  const uint64_t digest =
      journal.is_hashed() ? journal.manifest().digest_low() : journal.source_digest();
  if (!may_be_same(request.source_digest.low, digest)) return false;
  const bool has_path = request.source == journal.source();
  if (request.source_version == 0) return has_path;
  const bool has_device =
      journal.has_source_device() && request.source_device == journal.source_device();
  return request.source_version == journal.source_version() && (has_path || has_device);
}

// In another fabric the receiver's name may be another machine's, and the turn means nothing.
bool is_of_another_fabric(const files::SenderJournal& journal, uint64_t fabric_id) {
  return fabric_id != 0 && journal.fabric_id() != 0 && journal.fabric_id() != fabric_id;
}

// A journal with a turn and no key is from a release in which keys were numbers.
std::optional<HostKey> receiver_key_in(const files::SenderJournal& journal) {
  if (journal.has_receiver_key()) return journal.receiver_key();
  return journal.has_turn() ? std::optional<HostKey>(journal.receiver()) : std::nullopt;
}

FailedSend failure_of(const files::SenderJournal& journal, Error error) {
  const auto [user, name] = split_full_name(journal.manifest().name());
  return {journal.id(),
          static_cast<HostId>(journal.receiver()),
          user,
          std::string(name),
          std::move(error),
          receiver_key_in(journal)};
}

std::string journal_name(TransferId id) {
  return fmt::format("{}/{:016x}", kSendingFolder, id);
}

}  // namespace weft
