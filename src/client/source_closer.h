#pragma once

#include <sys/types.h>

#include <memory>

#include "io/descriptor.h"

// Closes the descriptors of files that have been sent.
//
// To close any descriptor of a file releases all of the process's POSIX locks on it, on which a
// database may rely. So it is kept while the application has the file open, and is tried again at
// later closings.
namespace weft::clients {

struct FileIdentity {
  dev_t device = 0;
  ino_t inode = 0;

  bool operator==(const FileIdentity&) const = default;
};

// An empty descriptor. Whatever it holds in the end is closed by a side process, or kept.
std::shared_ptr<Descriptor> make_source_descriptor();

void mark_as_source(const Descriptor& file);

// Tries all those that were kept again, for when no later closing may come.
void close_unlocked_sources();

// A hash of the path that a descriptor has now. It neither allocates nor asks the file's server.
size_t hash_path_of(int descriptor);

// One that was kept, so that sending a locked file again and again takes no more. It may be empty.
// It must have the same path too, since a daemon that restarts opens the file by that.
Descriptor take_kept_source(FileIdentity file, size_t path_hash);

}  // namespace weft::clients
