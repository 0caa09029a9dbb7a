#include "cabling/dot_syntax.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/locale/utf.hpp>
#include <cctype>

namespace weft::cabling {
namespace {

constexpr std::string_view kAttributes[] = {"function", "mgmt_ip", "number", "formerly"};

template <typename Predicate>
std::optional<uint32_t> find_character(std::string_view text, Predicate is_wanted) {
  for (const auto* next = text.begin(); next != text.end();) {
    const uint32_t code = boost::locale::utf::utf_traits<char>::decode(next, text.end());
    if (is_wanted(code)) return code;
  }
  return std::nullopt;
}

// The spaces, dashes and quotes of word processors and web pages, and the byte order mark.
bool is_typographic(uint32_t code) {
  return code == 0xa0 || (code >= 0x2000 && code <= 0x206f) || code == 0x2212 || code == 0x3000 ||
         code == 0xfeff;
}

// In lower case, and without anything but letters.
std::string letters_of(std::string_view name) {
  std::string letters;
  for (const unsigned char each : name) {
    if (std::isalnum(each) != 0) letters += static_cast<char>(std::tolower(each));
  }
  return letters;
}

bool needs_quotes(std::string_view word) {
  if (letters_of(word).empty()) return false;
  if (word.find_first_not_of("0123456789.") == std::string_view::npos) {
    return std::ranges::count(word, '.') > 1;
  }
  return word.find_first_of("-./") != std::string_view::npos ||
         std::isdigit(static_cast<unsigned char>(word.front())) != 0;
}

void check_spelling(const Token& token, Mistakes& mistakes) {
  if (token.is_quoted()) return;
  if (const auto code = find_character(token.text, is_typographic)) {
    mistakes.add(token.line, fmt::format("the character U+{:04X} is a typographic dash, quote or "
                                         "space; type a plain --, \" or space in its place",
                                         *code));
  } else if (needs_quotes(token.text)) {
    mistakes.add(token.line, fmt::format("{0} needs quotes; write \"{0}\"", token.text));
  } else if (token.text == "'") {
    mistakes.add(token.line, "DOT has no single quotes; write \" in their place");
  } else if (token.text == "/*") {
    mistakes.add(token.line, "this comment has no end; close it with */");
  }
}

void check_nothing_follows(std::span<const Token> tokens, Mistakes& mistakes) {
  int depth = 0;
  for (size_t at = 0; at + 1 < tokens.size(); ++at) {
    if (tokens[at].text == "{") ++depth;
    if (tokens[at].text != "}" || --depth > 0) continue;
    const auto rest = tokens.subspan(at + 1);
    const auto more = std::ranges::find_if(rest, [](Token each) { return each.text != ";"; });
    if (more == rest.end()) return;
    return mistakes.add(more->line, fmt::format("this follows the }} that ends the graph on line "
                                                "{}; put the whole plan inside one graph {{ }}",
                                                tokens[at].line));
  }
}

// The node that the list of attributes which opens at `at` is for. Empty for a cable's list.
std::string_view subject_of_list(std::span<const Token> tokens, size_t at) {
  size_t node = at - 1;
  while (node > 2 && tokens[node - 1].text == ":") node -= 2;
  const bool ends_cable =
      node > 0 && (tokens[node - 1].text == "--" || tokens[node - 1].text == "->");
  return ends_cable ? "" : tokens[node].name();
}

// Attributes that Weft does not know are ignored, and of two values Graphviz keeps the last.
void check_attributes(std::span<const Token> tokens, Mistakes& mistakes) {
  std::map<std::pair<std::string_view, std::string_view>, Token> values;
  std::string_view node;
  bool is_in_list = false;
  for (size_t at = 1; at + 1 < tokens.size(); ++at) {
    const Token& before = tokens[at - 1];
    if (tokens[at].text == "[" && before.text != "]") node = subject_of_list(tokens, at);
    is_in_list = tokens[at].text == "[" || (is_in_list && tokens[at].text != "]");
    if (tokens[at].text != "=") continue;
    const auto* known = std::ranges::find(kAttributes, letters_of(before.name()), letters_of);
    if (known == std::end(kAttributes)) continue;
    if (!is_in_list) {
      mistakes.add(before.line,
                   fmt::format("this gives {0} to the graph; write \"NODE\" [{0}=...]", *known));
    } else if (node.empty()) {
      if (*known != "mgmt_ip" && *known != "formerly") continue;  // A cable may have a number.
      mistakes.add(before.line, fmt::format("this gives {0} to a cable; write \"HOST\" [{0}=...] "
                                            "on a line of its own",
                                            *known));
    } else if (before.name() != *known) {
      mistakes.add(before.line,
                   fmt::format("\"{}\" would be ignored; write {}", before.name(), *known));
    } else if (letters_of(node) != "node") {
      const Token& first = values.try_emplace({node, *known}, tokens[at + 1]).first->second;
      if (first.name() == tokens[at + 1].name()) continue;
      mistakes.add(before.line, fmt::format("{} already has {}={}, on line {}", node, *known,
                                            first.text, first.line));
    }
  }
}

// Graphviz takes a cable that lacks its -- for two mentions of nodes.
void check_ports_are_cabled(std::span<const Token> tokens, Mistakes& mistakes) {
  const auto is_cable = [&](size_t at) {
    return at < tokens.size() && (tokens[at].text == "--" || tokens[at].text == "->");
  };
  for (size_t at = 2; at < tokens.size(); ++at) {
    if (tokens[at].text != ":") continue;
    const size_t node = at - 1;
    while (at < tokens.size() && tokens[at].text == ":") at += 2;
    if (is_cable(node - 1) || is_cable(at) || at + 1 >= tokens.size()) continue;
    if (tokens[at + 1].text != ":" || tokens[at].line != tokens[node].line) continue;
    const auto opening = std::ranges::count(tokens.first(node), "{", &Token::text);
    if (opening - std::ranges::count(tokens.first(node), "}", &Token::text) > 1) {
      return;  // It may be a set of ends.
    }
    return mistakes.add(tokens[node].line, "these two ports need -- between them");
  }
}

}  // namespace

void check_syntax(std::span<const Token> tokens, Mistakes& mistakes) {
  const Token first = tokens.empty() ? Token{.line = 1} : tokens.front();
  const std::string keyword = letters_of(first.text);
  if (keyword != "graph" && keyword != "digraph" && keyword != "strict" &&
      !find_character(first.text, is_typographic)) {
    return mistakes.add(first.line,
                        "this does not begin with `graph`. A plan is Graphviz DOT, and not CSV or "
                        "a list: graph { \"leaf1\":\"swp1\" -- \"spine1\":\"swp1\" }");
  }
  for (const Token& token : tokens) check_spelling(token, mistakes);
  check_nothing_follows(tokens, mistakes);
  check_attributes(tokens, mistakes);
  check_ports_are_cabled(tokens, mistakes);
}

bool is_strict(std::span<const Token> tokens) {
  return !tokens.empty() && letters_of(tokens.front().text) == "strict";
}

std::string without_merging(const std::string& text, std::span<const Token> tokens) {
  std::string changed = text;
  const auto overwrite = [&](std::string_view part, char filler) {
    changed.replace(part.data() - text.data(), part.size(), part.size(), filler);
  };
  if (is_strict(tokens)) overwrite(tokens.front().text, ' ');
  for (size_t at = 0; at + 1 < tokens.size(); ++at) {
    if (tokens[at].name() == "key" && tokens[at + 1].text == "=") overwrite(tokens[at].name(), '_');
  }
  return changed;
}

std::string note_on_characters(std::string_view name) {
  const auto code = find_character(name, [](uint32_t each) { return each >= 0x80; });
  if (!code) return "";
  if (!boost::locale::utf::is_valid_codepoint(*code)) return " (it has a byte that is not ASCII)";
  return fmt::format(" (it has the character U+{:04X})", *code);
}

}  // namespace weft::cabling
