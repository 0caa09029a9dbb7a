#include "core/control/call_key.h"

#include <fmt/core.h>

#include <charconv>

namespace weft {

std::string CallKey::name() const {
  return fmt::format("{:016x}:{}", group, sequence);
}

std::optional<CallKey> CallKey::parse(std::string_view name) {
  const auto read = [](std::string_view digits, int base, uint64_t& number) {
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number, base);
    return error == std::errc() && end == digits.end();
  };
  const size_t colon = name.find(':');
  CallKey key;
  const bool is_read = colon != std::string_view::npos &&
                       read(name.substr(0, colon), 16, key.group) &&
                       read(name.substr(colon + 1), 10, key.sequence);
  return is_read ? std::optional(key) : std::nullopt;
}

}  // namespace weft
