#pragma once

#include <filesystem>
#include <map>
#include <unordered_set>

#include "core/base/users.h"
#include "io/descriptor.h"

namespace weft {

// A file also has journals, a note, and perhaps folders of its own.
inline constexpr uint64_t kBytesBesideFile = 16 << 10;

// Follows tenants' files until their inodes are gone. A file that has lost its last name keeps its
// blocks while a mount or a descriptor made with O_PATH refers to it, and only inotify tells a
// process without privilege when that ends.
//
// The kernel reports the end as soon as any name of an inode that has no links left is let go of.
// So a file can be watched only once its second name in HeldFiles is gone. Until then it is pinned:
// a descriptor keeps a way to it, by the one name that its tenant can move, remove and hold.
//
// It blocks, and is for one thread at a time.
class LiveInodes {
 public:
  struct File {
    UserId tenant = kOperator;
    UserId share = kOperator;
    uint64_t inode = 0;
    uint64_t size = 0;
    std::filesystem::path first_name;  // Which it has until it has arrived.
    std::filesystem::path second_name;
  };

  LiveInodes();

  // Each file will need one of the watches that the system allows this user.
  bool has_room_for(UserId share);

  // If that takes too many descriptors, it loses its second name and is watched instead. That must
  // not happen once it has arrived: its ctime would move, and a reader would take it for changed.
  void pin(File file);

  // Removes a second name, and watches its file if that was pinned. Returns whether it is gone.
  bool unlink_and_watch(const std::filesystem::path& second_name, uint64_t inode);

  // Lets go of files whose second names somebody else has removed.
  void unpin_nameless();

  // Of the files that have no second name any more, and still exist.
  bool is_watched(uint64_t inode);
  uint64_t bytes_watched(UserId tenant);
  void list_watched(UserId tenant, std::unordered_set<uint64_t>& inodes);

 private:
  struct Share {
    size_t files = 0;
    size_t pins = 0;
  };
  struct Pinned {
    File file;
    Descriptor place;
  };
  struct Watched {
    UserId tenant = kOperator;
    UserId share = kOperator;
    uint64_t inode = 0;
  };
  using Watches = std::map<int, Watched>;

  bool may_stay_pinned(const File& file, const Descriptor& place) const;
  void watch(uint64_t inode);
  void read_events();
  void forget_lost_watches();
  Watches::iterator forget(Watches::iterator watch);

  size_t most_watches_;
  size_t most_pins_;
  Descriptor inotify_;
  std::map<UserId, Share> shares_;
  std::map<uint64_t, Pinned> pinned_;
  Watches watches_;
  std::map<UserId, std::map<uint64_t, uint64_t>> watched_bytes_;  // By tenant and inode.
  std::unordered_set<uint64_t> watched_inodes_;
};

}  // namespace weft
