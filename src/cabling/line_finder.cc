#include "cabling/line_finder.h"

#include <algorithm>

namespace weft::cabling {

LineFinder::LineFinder(std::span<const Token> tokens) {
  for (const Token& token : tokens) lines_of_[std::string(token.name())].insert(token.line);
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
