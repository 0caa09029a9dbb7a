#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"

namespace weft {

// XXH3's 128 bits. It guards against accidents; the fabric's key guards against malice.
struct Digest {
  uint64_t low = 0;
  uint64_t high = 0;

  bool operator==(const Digest&) const = default;
};

// Slow work that a disk does while its node goes on. Dropping a task only stops the waiting.
template <typename Value>
class DiskTask {
 public:
  virtual ~DiskTask() = default;

  // When to poll next.
  virtual Instant deadline() const = 0;

  // Nothing until the work is over. Not to be called again after that.
  virtual std::optional<Result<Value>> poll(Instant now) = 0;
};

using SyncTask = std::unique_ptr<DiskTask<std::monostate>>;
using DigestTask = std::unique_ptr<DiskTask<Digest>>;

// By the clock that a disk stamps its files with. It goes on across restarts, but may be set wrong.
using CalendarTime = std::chrono::sys_time<std::chrono::nanoseconds>;

struct FileFacts {
  uint64_t size = 0;
  uint64_t version = 0;   // Differs if the file was replaced or changed. Never 0.
  uint64_t inode = 0;     // No two files that exist at once share it. A rename keeps it.
  CalendarTime modified;  // When its bytes last changed.
};

// An open file, which must not outlive its disk.
class File {
 public:
  virtual ~File() = default;

  // All of the bytes, or an error.
  virtual Status read(uint64_t offset, std::span<std::byte> bytes) = 0;
  virtual Status write(uint64_t offset, std::span<const std::byte> bytes) = 0;

  virtual Status resize(uint64_t size) = 0;
  virtual Result<FileFacts> facts() = 0;
  virtual DigestTask digest(Instant now) = 0;
};

// A node's state directory, as the code that is free of I/O sees it.
//
// A change is visible at once and survives the death of the process. A power cut may undo any
// change, or any part of a write, unless a sync that began after it has succeeded. Only a rename
// is never half done.
//
// Names are relative, such as "received/step9/weights", and never lead out of the directory, not
// through symbolic links either. Folders come into being as they are needed.
class Disk {
 public:
  virtual ~Disk() = default;

  // For reading and writing. Makes an empty file if there is none.
  virtual Result<std::unique_ptr<File>> open(const std::string& name) = 0;

  // Fails if there is no such file.
  virtual Result<std::unique_ptr<File>> open_to_read(const std::string& name) = 0;

  // An application's file anywhere on the machine, for reading only.
  virtual Result<std::unique_ptr<File>> open_source(const std::string& path) = 0;

  // An error means that the disk cannot tell.
  virtual Result<bool> exists(const std::string& name) = 0;

  // Nothing unless a regular file has that name.
  virtual Result<std::optional<FileFacts>> look_up(const std::string& name) = 0;

  virtual CalendarTime calendar_time(Instant now) = 0;

  // Replaces any file called `to`.
  virtual Status rename(const std::string& from, const std::string& to) = 0;

  // Succeeds if there is no such file.
  virtual Status remove(const std::string& name) = 0;

  // The files directly inside a folder, sorted, without the folder's name.
  virtual Result<std::vector<std::string>> list(const std::string& folder) = 0;

  // Makes every change so far durable. Once one has failed, all do until the node restarts: the
  // kernel reports a lost write only once, and perhaps to the wrong task.
  virtual SyncTask sync(Instant now) = 0;
};

// Whether a name keeps to its directory: no empty part, no "." or "..", no control character.
bool is_contained_name(const std::string& name);

}  // namespace weft
