#pragma once

#include <charconv>
#include <optional>
#include <string_view>

namespace weft {

inline std::string_view trimmed(std::string_view text) {
  while (text.starts_with(' ')) text.remove_prefix(1);
  while (text.ends_with(' ')) text.remove_suffix(1);
  return text;
}

// Takes a number, with `prefix` before it, off the front of `text`.
inline std::optional<int> take_number(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return std::nullopt;
  int number = 0;
  const char* end = text.data() + text.size();
  const auto [stop, error] = std::from_chars(text.data() + prefix.size(), end, number);
  if (error != std::errc() || number < 0) return std::nullopt;
  text = {stop, end};
  return number;
}

}  // namespace weft
