#pragma once

#include <cstdint>
#include <map>
#include <optional>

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
      const auto [entry, is_free] = locks_.is_awaited_.try_emplace(name, false);
      if (is_free) name_ = name;
      entry->second = !is_free;
      return is_free;
    }

    void release() {
      if (name_) wake_ |= locks_.is_awaited_.extract(*name_).mapped();
      name_.reset();
    }

   private:
    NameLocks& locks_;
    bool& wake_;
    std::optional<uint64_t> name_;
  };

 private:
  std::map<uint64_t, bool> is_awaited_;  // For each name that is held.
};

}  // namespace weft
