#pragma once

#include <map>
#include <optional>
#include <string>

#include "core/base/disk.h"
#include "core/files/messages.pb.h"
#include "core/files/receiver_layout.h"

// A late send must not take a name while another host's send to it may be on its way, since that
// one would then be refused as the earlier (see turns.h). These tell a receiver of such rivals.
namespace weft {

// Those that this incarnation has heard from. It knows a name by its hash, and a turn by its count.
class RecentRivals {
 public:
  bool has_any(uint64_t name, HostKey sender) const;

  // Both are only for turns that are not late. A turn that is issued may never reach its sender, so
  // it puts earlier rivals behind it only once it is used.
  void note_issued(uint64_t name, HostKey sender, uint64_t turn);
  void note_used(uint64_t name, HostKey sender, uint64_t turn);

  static constexpr uint64_t kInheritedTurn = 0;  // Of an earlier incarnation.

 private:
  struct Senders {
    HostKey last = 0;
    std::optional<uint64_t> has_rival_until;  // It uses this turn, or a later one.
  };

  const Senders* find(uint64_t name) const;
  Senders& renew(uint64_t name, HostKey sender);

  // The older half is dropped when the newer is full.
  std::map<uint64_t, Senders> newer_;
  std::map<uint64_t, Senders> older_;
};

// Those whose partial files an earlier incarnation has left. Only for jobs on the disk.
class InheritedRivals {
 public:
  // True too if the disk cannot tell.
  bool has_any(Directory& directory, const std::string& name, HostKey sender, uint64_t incarnation);

 private:
  Status load(Directory& directory);

  std::multimap<std::string, TransferKey> by_name_;
  bool is_loaded_ = false;
};

}  // namespace weft
