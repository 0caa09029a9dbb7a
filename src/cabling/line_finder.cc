#include "cabling/line_finder.h"

#include <algorithm>
#include <cctype>

namespace weft::cabling {
namespace {

bool is_in_word(unsigned char letter) {
  return std::isalnum(letter) != 0 || letter == '_' || letter == '.';
}

// Of the comment, quoted name, bare name or other character that `text` starts with.
size_t length_of_token(std::string_view text) {
  const auto through = [&](std::string_view closer, size_t from) {
    return std::min(text.find(closer, from), text.size() - closer.size()) + closer.size();
  };
  if (text.starts_with("/*")) return through("*/", 2);
  if (text.starts_with("//") || text.starts_with('#')) return through("\n", 1);
  if (text.starts_with('"')) return through("\"", 1);
  return std::max<size_t>(std::ranges::find_if_not(text, is_in_word) - text.begin(), 1);
}

}  // namespace

LineFinder::LineFinder(const std::string& text) {
  int line = 1;
  for (std::string_view rest = text; !rest.empty();) {
    const std::string_view token = rest.substr(0, length_of_token(rest));
    rest.remove_prefix(token.size());
    const std::string_view name =
        token.starts_with('"') ? token.substr(1, token.size() - 2) : token;
    lines_of_[std::string(name)].insert(line);
    line += static_cast<int>(std::ranges::count(token, '\n'));
  }
}

int LineFinder::find(const std::vector<std::string>& names) {
  const std::set<int>& lines = lines_of_[names.front()];
  int& last = last_found_[{names.begin(), names.end()}];
  const auto has_all = [&](int line) {
    return line > last && std::ranges::all_of(names, [&](const std::string& name) {
             return name.empty() || lines_of_[name].contains(line);
           });
  };
  if (const auto found = std::ranges::find_if(lines, has_all); found != lines.end()) last = *found;
  return last > 0 || lines.empty() ? last : *lines.begin();
}

}  // namespace weft::cabling
