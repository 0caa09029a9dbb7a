#pragma once

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "core/base/result.h"

namespace weft {

// Reads the keys of one TOML table, and keeps the first error so that its caller need not check
// each. A key that is missing leaves its target as it was; one that nobody asked for is an error.
class TableReader {
 public:
  // `title` names the table in errors, such as "[fabric]". An empty `file_name` leaves out where.
  TableReader(const toml::table& table, std::string_view file_name, std::string title)
      : table_(table), file_name_(file_name), title_(std::move(title)) {}

  static Result<toml::table> parse(std::string_view text, std::string_view file_name);

  // For a table that stands for a command line. Errors then name each key's option, as `spell`
  // gives it, and say nothing of TOML.
  using Spelling = std::string (*)(std::string_view key);
  void speak_of_options(Spelling spell) { spell_ = spell; }

  void set_title(std::string title) { title_ = std::move(title); }

  // Fails if the key is missing. `example` is a value to suggest.
  void require(std::string_view key, std::string_view example);

  template <typename Integer>
  void integer(std::string_view key, Integer& target, int64_t least, int64_t most) {
    if (const auto value = read_integer(key, least, most)) target = static_cast<Integer>(*value);
  }
  void number(std::string_view key, double& target, double least, double most);
  void boolean(std::string_view key, bool& target);
  std::optional<std::string> text(std::string_view key);

  // A string that `parse` turns into a Result.
  template <typename Value, typename Parser>
  void parsed(std::string_view key, Value& target, Parser parse) {
    const std::optional<std::string> written = text(key);
    if (!written) return;
    auto value = parse(*written);
    if (!value) return fail(key, value.error().message);
    target = std::move(*value);
  }

  // One of `names`, which are in the order of the enumeration.
  template <typename Enumeration>
  void choice(std::string_view key, Enumeration& target, std::span<const std::string_view> names) {
    const std::optional<std::string> written = text(key);
    if (!written) return;
    const auto found = std::find(names.begin(), names.end(), *written);
    if (found == names.end()) {
      return fail(key, fmt::format("\"{}\" is not known; write one of {}", *written,
                                   fmt::join(names, ", ")));
    }
    target = static_cast<Enumeration>(found - names.begin());
  }

  const toml::table* table(std::string_view key);
  std::vector<const toml::table*> tables(std::string_view key);

  // Blames the key's line, or the table's if the key is missing.
  void fail(std::string_view key, std::string_view message);

  bool ok() const { return !error_; }

  // The first error.
  Status finish();

 private:
  const toml::node* find(std::string_view key);
  std::optional<int64_t> read_integer(std::string_view key, int64_t least, int64_t most);
  Error error_at(const toml::node& node, std::string_view message) const;

  const toml::table& table_;
  std::string_view file_name_;
  std::string title_;
  Spelling spell_ = nullptr;
  std::vector<std::string> known_keys_;
  std::optional<Error> error_;
  std::optional<Error> missing_;
};

}  // namespace weft
