#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "cabling/tokens.h"

namespace weft::cabling {

// Finds the line of a DOT file on which something was written. Graphviz's parser does not keep
// that.
class LineFinder {
 public:
  explicit LineFinder(std::span<const Token> tokens);

  // The first line that has all these names outside comments, or else the first that has the first.
  // Asked the same again, it gives the next such line, since a cable may be listed twice.
  int find(const std::vector<std::string>& names);

 private:
  std::map<std::string, std::set<int>> lines_of_;
  std::map<std::set<std::string>, int> last_found_;
};

}  // namespace weft::cabling
