#pragma once

#include <condition_variable>
#include <mutex>
#include <string>
#include <thread>

#include "config/cluster.h"

namespace weft::cli {

// Keeps apart rotations from different copies of the fabric's directory: one whose copying is slow
// would bring back the key that another has retired. The leading controller grants the turn, and
// this asks for it again and again for as long as it lives, so that a new leader learns of it too.
class RotationTurn {
 public:
  explicit RotationTurn(const Cluster& cluster);
  ~RotationTurn();

  // Fails unless a controller grants it. It waits a few seconds for one to serve.
  Status take() const;

  // Fails only if another has it: while no controller serves, no other rotation can begin.
  Status renew() const;

 private:
  Status check_holder(const std::string& holder) const;
  void keep();

  const Cluster& cluster_;
  const std::string name_;
  std::mutex mutex_;
  std::condition_variable ending_;
  bool is_ending_ = false;
  std::thread keeper_;
};

}  // namespace weft::cli
