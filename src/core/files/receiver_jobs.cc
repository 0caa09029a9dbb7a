#include "core/files/receiver_jobs.h"

#include <utility>

namespace weft {
namespace {

Result<std::shared_ptr<File>> shared(Result<std::unique_ptr<File>> opened) {
  if (!opened) return opened.error();
  return std::shared_ptr<File>(std::move(*opened));
}

Status assign_to_user(Directory& directory, TransferKey key, const files::Manifest& manifest) {
  const UserId user = split_full_name(manifest.name()).first;
  if (user == kOperator) return {};
  return directory.assign(partial_path(key), user, folder_of(user), manifest.size());
}

Result<std::shared_ptr<File>> open_partial_file(Directory& directory, TransferKey key,
                                                const files::Manifest& manifest) {
  Result<std::shared_ptr<File>> file = shared(directory.open(partial_path(key)));
  if (!file) return file;
  const Status assigned = assign_to_user(directory, key, manifest);
  return assigned ? file : assigned.error();
}

// A record is removed only after its entry in the archive has been synced. While it is still there,
// that sync may have failed, so it speaks for itself if it can.
Result<StoredTransfer> confirm_archived(Directory& directory, TransferKey key,
                                        const ArchivedTransfer& archived) {
  const Result<bool> is_recorded = DurableValue::exists(directory, record_path(key));
  if (!is_recorded) return is_recorded.error();
  if (*is_recorded) {
    const Result<DurableValue::Found> record = DurableValue::read(directory, record_path(key));
    files::ReceiverJournal journal;
    if (record && record->value && journal.ParseFromString(*record->value) &&
        journal.outcome() == archived.outcome) {
      return StoredTransfer{.record = *record};
    }
  }
  if (Status written = *is_recorded ? rewrite_in_archive(directory, key) : Status(); !written) {
    return written.error();
  }
  return StoredTransfer{.archived = archived, .needs_sync = *is_recorded};
}

}  // namespace

Result<StoredTransfer> load_transfer(Directory& directory, TransferKey key) {
  // The archive is read first, because a record that was being removed at a crash may have only its
  // older copy left.
  const Result<std::optional<ArchivedTransfer>> archived = find_in_archive(directory, key);
  if (!archived) return archived.error();
  if (*archived) return confirm_archived(directory, key, **archived);
  const Result<DurableValue::Found> record = DurableValue::read(directory, record_path(key));
  if (!record) return record.error();
  return StoredTransfer{.record = *record};
}

Result<std::shared_ptr<File>> reopen_partial_file(Directory& directory, TransferKey key,
                                                  const files::Manifest& manifest, uint64_t least) {
  const Result<std::optional<FileFacts>> facts = directory.look_up(partial_path(key));
  if (!facts) return facts.error();
  if (!*facts || (*facts)->size < least) return std::shared_ptr<File>();
  return open_partial_file(directory, key, manifest);
}

Result<std::shared_ptr<File>> make_partial_file(Directory& directory, TransferKey key,
                                                const files::Manifest& manifest) {
  if (Status removed = directory.remove(partial_path(key)); !removed) return removed.error();
  Result<std::shared_ptr<File>> file = open_partial_file(directory, key, manifest);
  // No share counts a file that was refused, and even an empty one takes an inode.
  if (!file && split_full_name(manifest.name()).first != kOperator) {
    std::ignore = directory.remove(partial_path(key));
  }
  return file;
}

Result<bool> is_still_partial(Directory& directory, TransferKey key, File& file) {
  const Result<std::optional<FileFacts>> named = directory.look_up(partial_path(key));
  if (!named) return named.error();
  const Result<FileFacts> held = file.facts();
  if (!held) return held.error();
  return *named && (*named)->inode == held->inode;
}

// A file that has lost its name is sent again, so that is no error here.
Result<FileFacts> examine_whole_file(Directory& directory, TransferKey key,
                                     const files::Manifest& manifest, File& file) {
  if (split_full_name(manifest.name()).first != kOperator) {
    const Result<bool> is_apart = is_still_partial(directory, key, file);
    if (!is_apart) return is_apart.error();
    const Status assigned = *is_apart ? assign_to_user(directory, key, manifest) : Status();
    if (!assigned) return assigned.error();
  }
  return file.facts();
}

Result<std::shared_ptr<File>> open_under_name(Directory& directory,
                                              const files::Manifest& manifest) {
  const std::string path = received_path(manifest.name());
  const Result<std::optional<FileFacts>> facts = directory.look_up(path);
  if (!facts) return facts.error();
  if (!*facts || (*facts)->size != manifest.size()) return std::shared_ptr<File>();
  Result<std::shared_ptr<File>> file = shared(directory.open_to_read(path));
  if (file) (*file)->include_in_next_sync();
  return file;
}

}  // namespace weft
