#pragma once

#include <future>

#include "config/disk_claim.h"
#include "core/wire/control_message.h"

namespace weft {

// Tells a host's disk when the rest of the fabric has borne out this machine's `salt` and `id`.
class Joining {
 public:
  explicit Joining(const Cluster& cluster);

  // To be called once. The result is for the disk's thread, and gives false once this object has
  // gone.
  AwaitFabric waiter();

  void note_message(const ControlMessage& message);

  // Those of the host's path set. Returns whether the wait is over, after which it must not be
  // called. This machine's plan may list hosts that the cabling in force no longer has.
  bool note_members(const Bitmap& members, const std::function<bool(HostId)>& is_cabled);

 private:
  Bitmap awaited_hosts_;
  uint64_t fabric_id_;
  bool awaits_controller_;
  std::promise<void> joined_;
};

}  // namespace weft
