#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "core/base/disk.h"

namespace weft {

// Lets one transfer at a time go from its announcement to its rename, for each name: see turns.h.
// Names are known by their hashes.
class NameLocks {
 public:
  // One transfer's hold on its name, which ends with it at the latest.
  class Hold {
   public:
    // `wake` is set when a name comes free that another transfer waits for.
    Hold(NameLocks& locks, bool& wake) : locks_(locks), wake_(wake) {}
    Hold(const Hold&) = delete;
    ~Hold() { release(); }

    // Returns whether it has the name now.
    bool acquire(uint64_t name) {
      if (name_) return true;
      const auto [entry, is_free] = locks_.held_.try_emplace(name);
      (is_free ? name_ : awaited_) = name;
      entry->second.is_awaited = !is_free;
      return is_free;
    }

    void release() {
      if (name_) wake_ |= locks_.held_.extract(*name_).mapped().is_awaited;
      name_.reset();
      awaited_.reset();
    }

    // The holder's progress is also that of the transfers that wait for its name.
    Instant share_progress(Instant own) {
      if (name_) locks_.held_.at(*name_).last_progress = own;
      const auto lock = awaited_ ? locks_.held_.find(*awaited_) : locks_.held_.end();
      return lock == locks_.held_.end() ? own : std::max(own, lock->second.last_progress);
    }

   private:
    NameLocks& locks_;
    bool& wake_;
    std::optional<uint64_t> name_;
    std::optional<uint64_t> awaited_;
  };

 private:
  struct Lock {
    bool is_awaited = false;
    Instant last_progress = kNoProgress;
  };

  std::map<uint64_t, Lock> held_;
};

}  // namespace weft
