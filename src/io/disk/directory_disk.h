#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "core/base/disk.h"
#include "io/descriptor.h"

namespace weft {

// A node's real state directory. Its work runs on threads that start when first needed.
// Tasks carry their own deadlines, so it needs no place in the event loop.
//
// Its first job calls `prepare` and opens the directory. A node must start even if that hangs, so
// it is waited for only a moment. If it fails later than that, every job does.
// A long `prepare` calls its argument whenever it gets a piece of work done.
using PrepareDisk = std::function<Status(const std::function<void()>& note_progress)>;
Result<std::unique_ptr<Disk>> open_directory_disk(const std::filesystem::path& directory,
                                                  PrepareDisk prepare = {});

// The source of a transfer, from a descriptor that a client has passed: the proof that it may read
// the file. Refuses anything but a regular file that was opened for reading. It may block.
struct ProvenSource {
  std::string path;
  uint64_t device = 0;
  uint64_t inode = 0;
  std::shared_ptr<File> file;  // Reads through the descriptor.
};
Result<ProvenSource> prove_source(const std::shared_ptr<Descriptor>& file);

}  // namespace weft
