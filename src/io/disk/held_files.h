#pragma once

#include <atomic>
#include <condition_variable>
#include <filesystem>
#include <mutex>
#include <thread>
#include <unordered_set>
#include <vector>

#include "core/base/result.h"
#include "core/base/users.h"
#include "io/disk/live_inodes.h"
#include "io/disk/retired_inodes.h"

namespace weft {

// Knows which of the files that tenants were sent still take up the disk. A tenant may move them
// where the daemon cannot look, so each has a second name here, a hard link, out of its reach.
// When that is a file's last name and nobody has it open, it is removed. The file then counts until
// LiveInodes sees its end.
//
// Until a file is whole, its link is a symbolic one. A backup tool reads an inode with several
// names only once, and would give the saved file the bytes that it had read while that was on its
// way.
class HeldFiles {
 public:
  // `delivered` has a folder for each tenant, to which its files are moved when they have arrived.
  HeldFiles(std::filesystem::path folder, std::filesystem::path delivered);
  ~HeldFiles();

  // These block, and are for one thread. `size` is what the file is to grow to.
  bool has(UserId tenant, uint64_t inode, uint64_t size);
  Status add(UserId tenant, UserId share, uint64_t inode, uint64_t size,
             const std::filesystem::path& file);

  // For a file that it has, which an earlier daemon may have added.
  void resume(UserId tenant, UserId share, uint64_t inode, uint64_t size,
              const std::filesystem::path& file);

  // For a file that it has, and that has grown to its size. This must come before it is moved.
  Status note_whole(UserId tenant, uint64_t inode, uint64_t size,
                    const std::filesystem::path& file);

  // Every user who has been sent a file.
  std::vector<UserId> tenants() const;

  // Adds the inodes of those that count although they have no second name.
  void list_unlinked(UserId tenant, std::unordered_set<uint64_t>& inodes);

  // Frees what the tenant has let go of, and returns how much of the disk the rest takes or will.
  uint64_t count(UserId tenant);

  const RetiredInodes& retired() const { return retired_; }

 private:
  std::filesystem::path link_of(UserId tenant, uint64_t inode, uint64_t size) const;
  uint64_t sweep(const std::filesystem::path& links);
  bool free_if_unused(const std::filesystem::path& link);
  void find_missing();
  void start_sweeping();
  void sweep_until_stopped();

  std::filesystem::path folder_;
  std::filesystem::path delivered_;
  RetiredInodes retired_;
  std::mutex freeing_;  // Two threads that had one file open would each take it to be in use.
  LiveInodes inodes_;   // Under that lock too.
  std::mutex mutex_;
  std::condition_variable changed_;
  std::atomic<bool> has_new_file_ = false;  // If its signal is missed, the period ends the wait.
  bool is_stopping_ = false;
  std::thread sweeper_;  // So that a removed file's space comes back even if no other file arrives.
};

}  // namespace weft
