#include "core/wire/packet.h"

#include <algorithm>

namespace weft {

void Packet::pad_to(uint16_t payload_bytes) {
  if (length >= payload_bytes) return;
  if (length == 0) {
    // Probes are frequent and mostly have no body, so they all share these.
    static const std::array<std::byte, UINT16_MAX> kZeros{};
    payload = Payload::borrow(kZeros.data());
  } else {
    std::byte* bytes = nullptr;
    Payload padded = Payload::allocate(payload_bytes, bytes);
    std::fill(std::copy_n(payload.data(), length, bytes), bytes + payload_bytes, std::byte{0});
    payload = std::move(padded);
  }
  length = payload_bytes;
}

}  // namespace weft
