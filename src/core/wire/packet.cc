#include "core/wire/packet.h"

#include <algorithm>

namespace weft {

void Packet::pad_to(uint16_t payload_bytes) {
  if (length >= payload_bytes) return;
  if (length == 0) {
    // Probes are frequent and mostly have no body, so they all share these.
    static std::array<std::byte, UINT16_MAX> zeros;  // Not const, which would enlarge the program.
    payload = Payload::borrow(zeros.data());
  } else {
    std::byte* bytes = nullptr;
    Payload padded = Payload::allocate(payload_bytes, bytes);
    std::fill(std::copy_n(payload.data(), length, bytes), bytes + payload_bytes, std::byte{0});
    payload = std::move(padded);
  }
  length = payload_bytes;
}

}  // namespace weft
