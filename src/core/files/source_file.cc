#include "core/files/source_file.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace weft {
namespace {

Error changed(const std::string& path) {
  return {ErrorCode::kStorage,
          fmt::format("{} changed while it was being sent; send it under a new identity", path)};
}

// The version rules out another file that has come by the inode, and a change of who may read it.
bool was_passed(const FileFacts& facts, const SourceFile::Origin& origin) {
  return origin.inode != 0 && facts.inode == origin.inode && facts.device == origin.device &&
         facts.version == origin.version;
}

// Null if only the application may. The path is a tenant's to redirect, say to the fabric's key,
// and a version can be forged. So the daemon opens for a tenant only what that tenant owns or has
// shown that it may read, and does not even say why it could not.
Result<std::shared_ptr<File>> open_by_path(Sources& sources, const SourceFile::Origin& origin) {
  Result<std::unique_ptr<File>> file = sources.open_source(origin.path);
  if (origin.user != kOperator) {
    const Result<FileFacts> facts = file ? (*file)->facts() : file.error();
    if (!facts || (facts->owner != origin.user && !was_passed(*facts, origin))) {
      return std::shared_ptr<File>();
    }
  }
  if (file) return std::shared_ptr<File>(std::move(*file));
  if (file.error().code == ErrorCode::kUnavailable) return std::shared_ptr<File>();
  return file.error();
}

}  // namespace

DiskTaskOf<std::optional<SourceFile>> SourceFile::open(Disk& disk, const Origin& origin,
                                                       Instant now) {
  using Opened = std::optional<SourceFile>;
  return disk.run_on_sources(now, [disk = &disk, origin](Sources& sources) -> Result<Opened> {
    const Result<std::shared_ptr<File>> file =
        origin.opened ? origin.opened : open_by_path(sources, origin);
    if (!file) return file.error();
    if (!*file) return Opened();
    const Result<FileFacts> facts = (*file)->facts();
    if (!facts) return facts.error();
    if (origin.version != 0 && origin.version != facts->version) return changed(origin.path);
    if (origin.must_prove_version && !(*file)->stamps_every_write()) {
      return Error{ErrorCode::kUnavailable,
                   "an earlier release hashed it only after the call, and its file system does not "
                   "show whether it had changed by then; send it again"};
    }
    return Opened(SourceFile(*disk, origin.path, *file, *facts));
  });
}

DiskTaskOf<std::vector<Chunk>> SourceFile::read(uint64_t offset, uint64_t chunks,
                                                Instant now) const {
  const uint64_t end = std::min(offset + chunks * kChunkBytes, size());
  auto job = [source = *this, offset, end](Sources&) -> Result<std::vector<Chunk>> {
    std::vector<Chunk> filled;
    Status read;
    for (uint64_t at = offset; at < end && read; at += kChunkBytes) {
      filled.push_back(make_chunk());
      read = source.file_->read(at, {filled.back()->data(), std::min(kChunkBytes, end - at)});
    }
    // A changed file is checked for first, because it explains a short read better than the read's
    // own error.
    if (Status unchanged = source.check_unchanged(); !unchanged) return unchanged.error();
    if (!read) return read.error();
    return filled;
  };
  return disk_->run_on_sources(now, std::move(job), end - offset);
}

DiskTaskOf<std::monostate> SourceFile::confirm(Instant now) const {
  return disk_->run_on_sources(now,
                               [source = *this](Sources&) { return source.check_unchanged(); });
}

Error SourceFile::change() const {
  return changed(path_);
}

Status SourceFile::check_unchanged() const {
  const Result<FileFacts> facts = file_->facts();
  if (!facts) return facts.error();
  return facts->version == version() ? Status() : changed(path_);
}

}  // namespace weft
