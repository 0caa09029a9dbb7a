#pragma once

#include <span>
#include <string>

#include "cabling/drawing.h"
#include "cabling/tokens.h"

// Graphviz reads some files otherwise than their writers meant, and says nothing. Of others it says
// only "syntax error".
namespace weft::cabling {

// Names the cause of each such mistake.
void check_syntax(std::span<const Token> tokens, Mistakes& mistakes);

bool is_strict(std::span<const Token> tokens);

// The text without `strict` and edges' `key`, by which Graphviz would make one cable of two.
// `tokens` must point into it.
std::string without_merging(const std::string& text, std::span<const Token> tokens);

// Such as " (it has the character U+2013)", which may look like a dash or like nothing. Empty if
// the name is all ASCII.
std::string note_on_characters(std::string_view name);

}  // namespace weft::cabling
