#include "client_protocol/message_ring.h"

#include <cstring>

namespace weft::clients {

bool MessageRing::push(std::string_view message) {
  const uint64_t written = written_;
  if (read_ == written) first_ = written;
  const uint64_t at = written - first_;
  const auto length = static_cast<Length>(message.size());
  if (at + sizeof length + length > bytes_.size()) return false;
  std::memcpy(bytes_.data() + at, &length, sizeof length);
  std::memcpy(bytes_.data() + at + sizeof length, message.data(), length);
  written_ = written + sizeof length + length;
  return true;
}

void MessageRing::clear() {
  read_ = written_.load();
  stop_watching();
}

std::optional<std::string_view> MessageRing::pop(std::span<char> buffer,
                                                 std::span<const char>* touched) {
  const uint64_t read = read_;
  if (read == written_) return std::nullopt;
  Length length = 0;
  const uint64_t at = read - first_;
  if (at > bytes_.size() - sizeof length) return "";
  std::memcpy(&length, bytes_.data() + at, sizeof length);
  std::atomic_signal_fence(std::memory_order_seq_cst);  // The compiler must not read it again.
  const bool fits = length <= buffer.size() && length <= bytes_.size() - sizeof length - at;
  if (touched != nullptr) *touched = {bytes_.data() + at, sizeof length + (fits ? length : 0)};
  if (!fits) return "";
  std::memcpy(buffer.data(), bytes_.data() + at + sizeof length, length);
  read_ = read + sizeof length + length;
  return std::string_view(buffer.data(), length);
}

}  // namespace weft::clients
