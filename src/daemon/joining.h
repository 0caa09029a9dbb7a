#pragma once

#include <atomic>
#include <future>
#include <memory>

#include "config/disk_claim.h"

namespace weft {

class Host;

// Tells a host's disk when the rest of the fabric has borne out this machine's `salt` and `id`.
class Joining {
 public:
  // To be called once. The result is for the disk's thread, and gives false once this object has
  // gone. `read_cabling` gives the one on that disk.
  AwaitFabric waiter(std::function<CablingVersion()> read_cabling);

  bool is_awaited() const { return question_->is_asked; }

  // Returns whether the disk has asked and been answered, after which it must not be called.
  bool advance(Host& host, Instant now);

 private:
  struct Question {
    std::atomic<bool> is_asked = false;
    CablingVersion stored;  // Written before that is set.
  };

  std::shared_ptr<Question> question_ = std::make_shared<Question>();
  bool has_asked_ = false;
  std::promise<void> joined_;
};

}  // namespace weft
