#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "core/base/disk.h"
#include "core/files/buffer_budget.h"

namespace weft {

// An application's file that is being sent, in the one version that the request names. Every read
// fails if the version has changed by the time it is done. A change that leaves the version as it
// is fails the receiver's check of the digest.
class SourceFile {
 public:
  // As in a FileRequest.
  struct Origin {
    std::string path;
    uint64_t version = 0;
    UserId user = kOperator;
    std::shared_ptr<File> opened;
    bool must_prove_version = false;  // Only that ties the send's digest to its call.

    // Of the file that its user has passed to a daemon. The inode is 0 if that is not known.
    uint64_t device = 0;
    uint64_t inode = 0;
  };

  // Nothing if it is not open yet, and only its application may open it.
  static DiskTaskOf<std::optional<SourceFile>> open(Disk& disk, const Origin& origin, Instant now);

  uint64_t size() const { return facts_.size; }
  uint64_t version() const { return facts_.version; }

  // `offset` is that of a chunk. The last chunk of the file may be filled only in part.
  DiskTaskOf<std::vector<Chunk>> read(uint64_t offset, uint64_t chunks, Instant now) const;

  // The digest counts only if a later confirm() succeeds.
  DigestTask digest(Instant now) const { return file_->digest(now); }
  DiskTaskOf<std::monostate> confirm(Instant now) const;

  // The error for a change that the version does not show.
  Error change() const;

 private:
  SourceFile(Disk& disk, std::string path, std::shared_ptr<File> file, FileFacts facts)
      : disk_(&disk), path_(std::move(path)), file_(std::move(file)), facts_(facts) {}

  Status check_unchanged() const;

  Disk* disk_;
  std::string path_;
  std::shared_ptr<File> file_;
  FileFacts facts_;
};

}  // namespace weft
