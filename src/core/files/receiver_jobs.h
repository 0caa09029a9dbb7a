#pragma once

#include <memory>
#include <optional>

#include "core/base/durable_value.h"
#include "core/files/archive.h"

// The blocking parts of a PartialFile's steps. Each runs as one job on the disk's thread.
namespace weft {

struct StoredTransfer {
  std::optional<ArchivedTransfer> archived;
  bool needs_sync = false;     // Before `archived` may be relied on.
  DurableValue::Found record;  // Only if it is not archived.
};
Result<StoredTransfer> load_transfer(Directory& directory, TransferKey key);

// Both give the partial file, the first only if it is there and holds `least` bytes. The
// error is kUnavailable while the disk has yet to count what the file's tenant holds.
Result<std::shared_ptr<File>> reopen_partial_file(Directory& directory, TransferKey key,
                                                  const files::Manifest& manifest, uint64_t least);
Result<std::shared_ptr<File>> make_partial_file(Directory& directory, TransferKey key,
                                                const files::Manifest& manifest);

// Whether `file` still has the partial file's name.
Result<bool> is_still_partial(Directory& directory, TransferKey key, File& file);

// For a partial file that has all its bytes. A tenant's is first assigned once more, by which the
// disk learns that it is whole. That changes its version.
Result<FileFacts> examine_whole_file(Directory& directory, TransferKey key,
                                     const files::Manifest& manifest, File& file);

// The file that has the manifest's name. Null unless there is one, of the manifest's size. The
// next sync covers it, whoever wrote it.
Result<std::shared_ptr<File>> open_under_name(Directory& directory,
                                              const files::Manifest& manifest);

}  // namespace weft
