#pragma once

#include <filesystem>
#include <map>
#include <unordered_set>

#include "core/base/users.h"
#include "io/descriptor.h"
#include "io/disk/inode_notes.h"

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
// Watches end with the daemon. The next one goes on counting their files, and watches those that it
// finds again. The others count until the machine restarts, but never for more than the disk holds.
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

  explicit LiveInodes(std::filesystem::path notes);

  // Each file will need one of the watches that the system allows this user.
  bool has_room_for(UserId share);

  // If that takes too many descriptors, it loses its second name and is watched instead. That must
  // not happen once it has arrived: its ctime would move, and a reader would take it for changed.
  void pin(File file);

  // Removes a second name, and watches its file. Returns whether that name is gone.
  bool unlink_and_watch(UserId tenant, const std::filesystem::path& second_name, uint64_t inode);

  // Lets go of files whose second names somebody else has removed.
  void unpin_nameless();

  // Of the files that have no second name any more, and still exist.
  bool is_watched(uint64_t inode);
  uint64_t bytes_watched(UserId tenant);
  void list_watched(UserId tenant, std::unordered_set<uint64_t>& inodes);

  // The files that an earlier daemon watched, and that have not been found again, by tenant.
  std::map<UserId, std::unordered_set<uint64_t>> list_missing();

  // A file has this number now. If that was a missing file's, it is that one, or that one is gone.
  // With a descriptor it is watched from now on.
  void note_found(uint64_t inode, Descriptor place = {});

  // Also forgets the notes of files that have ended, which the next daemon would go on counting.
  void read_events();

 private:
  struct Share {
    size_t files = 0;
    size_t pins = 0;
  };
  struct Pinned {
    File file;
    Descriptor place;
  };
  using Watched = InodeNotes::Note;
  using Watches = std::map<int, Watched>;

  bool may_stay_pinned(const File& file, const Descriptor& place) const;
  bool open_inotify();
  void watch(uint64_t inode);
  void start_watch(Watched file, Descriptor place);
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
  InodeNotes notes_;
  bool has_read_notes_ = false;
  std::map<uint64_t, Watched> missing_;
  uint64_t least_bytes_used_ = UINT64_MAX;  // Of the whole disk, while files were missing.
};

}  // namespace weft
