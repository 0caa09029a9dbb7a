#pragma once

#include <map>
#include <optional>

#include "core/files/receiver_layout.h"

namespace weft {

// What this incarnation knows of the renames of transfers that have no durable outcome yet. A
// journal that says "checked" leaves the rename open, and the entry that would settle it may fail
// to be written, or be damaged. A receiver that has run all the while need not be in doubt then.
class RenameMemory {
 public:
  enum class Rename { kNotDone, kSynced };

  void note(TransferKey key, Rename rename) {
    // To forget one only brings the doubt back.
    if (known_.size() >= kMost && !known_.contains(key)) known_.erase(known_.begin());
    known_[key] = rename;
  }

  void forget(TransferKey key) { known_.erase(key); }

  std::optional<Rename> recall(TransferKey key) const {
    const auto found = known_.find(key);
    return found == known_.end() ? std::nullopt : std::optional(found->second);
  }

 private:
  static constexpr size_t kMost = 4096;

  std::map<TransferKey, Rename> known_;
};

}  // namespace weft
