#pragma once

#include <memory>
#include <optional>

#include "config/cluster.h"

namespace weft {

// One thread's view of the fabric's keys, which follows the key file through a rotation. While the
// file is missing or damaged, or has a key that this node knows to be retired, the last keys stay.
//
// All the watches of a process share one reader of the file. So once refreshed, none is behind what
// another has shown, and any one can speak for the process.
class KeyWatch {
 public:
  // A node's first watch names that node, and fails unless the keys are durable and not retired.
  static Result<KeyWatch> start(const Cluster& cluster, std::optional<NodeId> node = {});

  // Returns whether the keys have changed since the last call. That takes one load if they have
  // not.
  bool refresh();

  // Also hands them on, if they have.
  template <typename Codec>
  void refresh(Codec& codec) {
    if (refresh()) codec.set_keys(keys_);
  }

  const KeyRing& keys() const { return keys_; }

 private:
  class Reader;

  std::shared_ptr<Reader> reader_;
  uint64_t changes_seen_ = 0;
  KeyRing keys_;
};

}  // namespace weft
