#include "cabling/tokens.h"

#include <algorithm>
#include <cctype>

namespace weft::cabling {
namespace {

bool is_in_word(unsigned char letter) {
  return std::isalnum(letter) != 0 || letter == '_' || letter == '.' || letter >= 0x80;
}

size_t length_of_word(std::string_view text) {
  size_t end = 1;
  for (; end < text.size(); ++end) {
    const bool joins = (text[end] == '-' || text[end] == '/') && end + 1 < text.size();
    if (!is_in_word(text[joins ? end + 1 : end])) break;
  }
  return end;
}

size_t length_of_string(std::string_view text) {
  size_t end = 1;
  while (end < text.size() && text[end] != '"') end += text[end] == '\\' ? 2 : 1;
  return end + 1;
}

size_t length_of_html(std::string_view text) {
  size_t end = 1;
  for (int depth = 1; end < text.size() && depth > 0; ++end) {
    depth += int{text[end] == '<'} - int{text[end] == '>'};
  }
  return end;
}

size_t length_of_token(std::string_view text) {
  if (text.starts_with('"')) return length_of_string(text);
  if (text.starts_with('<')) return length_of_html(text);
  if (text.starts_with("--") || text.starts_with("->") || text.starts_with("/*")) return 2;
  return is_in_word(text.front()) ? length_of_word(text) : 1;
}

// Of the space or the whole comment that `text` starts with, if any.
size_t length_of_gap(std::string_view text) {
  if (text.starts_with("//") || text.starts_with('#')) return text.find('\n');
  if (text.starts_with("/*")) {
    const size_t end = text.find("*/", 2);
    return end == std::string_view::npos ? 0 : end + 2;
  }
  return std::isspace(static_cast<unsigned char>(text.front())) != 0 ? 1 : 0;
}

}  // namespace

std::vector<Token> tokens_of(std::string_view text) {
  std::vector<Token> tokens;
  for (int line = 1; !text.empty();) {
    const size_t gap = length_of_gap(text);
    const std::string_view part = text.substr(0, gap > 0 ? gap : length_of_token(text));
    if (gap == 0) tokens.push_back({part, line});
    line += static_cast<int>(std::ranges::count(part, '\n'));
    text.remove_prefix(part.size());
  }
  return tokens;
}

}  // namespace weft::cabling
