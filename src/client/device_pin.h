#pragma once

#include <cstddef>
#include <span>

#include "client/copiers.h"
#include "weft/weft.h"

namespace weft::clients {

// Shared memory that the application registers with a device. The device goes on using the pages
// that it was given, so none may be freed or moved while this lives.
class DevicePin {
 public:
  DevicePin(const weft_pinning& pinning, std::span<std::byte> memory)
      : pinning_(pinning), memory_(memory) {}
  DevicePin(const DevicePin&) = delete;
  ~DevicePin();

  // Slow the first time, so it is left to the thread that copies.
  void make(Copiers::Team team);

 private:
  const weft_pinning pinning_;
  const std::span<std::byte> memory_;
  bool is_made_ = false;
};

}  // namespace weft::clients
