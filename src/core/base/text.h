#pragma once

#include <charconv>
#include <optional>
#include <string>
#include <string_view>

namespace weft {

inline std::string_view trimmed(std::string_view text) {
  while (text.starts_with(' ')) text.remove_prefix(1);
  while (text.ends_with(' ')) text.remove_suffix(1);
  return text;
}

// For others' words that are to reach a terminal or a log. Line breaks and control characters,
// those of UTF-8 too, become spaces, so that the words cannot pass for a line of ours.
inline std::string as_one_line(std::string_view text) {
  std::string line;
  for (const char letter : text) {
    const auto code = static_cast<unsigned char>(letter);
    if (code >= 0x80 && code < 0xa0 && line.ends_with('\xc2')) {
      line.back() = ' ';
    } else {
      line += code < 0x20 || code == 0x7f ? ' ' : letter;
    }
  }
  return line;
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
