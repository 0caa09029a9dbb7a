#pragma once

#include <string_view>
#include <vector>

namespace weft::cabling {

// A name or a sign in a DOT file. Graphviz parses the file, but keeps neither lines nor spellings.
struct Token {
  std::string_view text;  // With its quotes, if it has any.
  int line = 0;

  bool is_quoted() const { return text.starts_with('"') || text.starts_with('<'); }
  std::string_view name() const { return is_quoted() ? text.substr(1, text.size() - 2) : text; }
};

// Leaves out spaces and comments. A word such as gpu-1 is one token, as its writer meant it, though
// Graphviz makes two of it.
std::vector<Token> tokens_of(std::string_view text);

}  // namespace weft::cabling
