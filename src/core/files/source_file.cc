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

}  // namespace

DiskTaskOf<SourceFile> SourceFile::open(Disk& disk, const std::string& path, uint64_t version,
                                        Instant now) {
  return disk.run_on_sources(now,
                             [disk = &disk, path, version](Sources& sources) -> Result<SourceFile> {
                               Result<std::unique_ptr<File>> file = sources.open_source(path);
                               if (!file) return file.error();
                               const Result<FileFacts> facts = (*file)->facts();
                               if (!facts) return facts.error();
                               if (version != 0 && version != facts->version) return changed(path);
                               return SourceFile(*disk, path, std::move(*file), *facts);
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

Status SourceFile::check_unchanged() const {
  const Result<FileFacts> facts = file_->facts();
  if (!facts) return facts.error();
  return facts->version == version() ? Status() : changed(path_);
}

}  // namespace weft
