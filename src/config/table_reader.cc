#include "config/table_reader.h"

namespace weft {
namespace {

Error located(std::string_view file_name, uint32_t line, std::string_view message) {
  if (file_name.empty()) return {ErrorCode::kInvalid, std::string(message)};
  return {ErrorCode::kInvalid, fmt::format("{}:{}: {}", file_name, std::max(line, 1u), message)};
}

}  // namespace

Result<toml::table> TableReader::parse(std::string_view text, std::string_view file_name) {
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    return located(file_name, error.source().begin.line,
                   fmt::format("this is not TOML ({}); write key = value, with quotes around "
                               "names and quantities",
                               error.description()));
  }
}

void TableReader::require(std::string_view key, std::string_view example) {
  if (table_.contains(key) || missing_) return;
  missing_ = error_at(
      table_,
      spell_ != nullptr
          ? fmt::format("{} needs {}, such as {}", title_, spell_(key), example)
          : fmt::format("{0} has no {1}; add one, such as {1} = {2}", title_, key, example));
}

void TableReader::number(std::string_view key, double& target, double least, double most) {
  const toml::node* node = find(key);
  if (node == nullptr) return;
  const std::optional<double> value = node->is_number() ? node->value<double>() : std::nullopt;
  if (!value || !(*value >= least && *value <= most)) {
    return fail(key, fmt::format("write a number from {} to {}{}", least, most,
                                 node->is_string() ? ", without quotes" : ""));
  }
  target = *value;
}

void TableReader::boolean(std::string_view key, bool& target) {
  const toml::node* node = find(key);
  if (node == nullptr) return;
  if (!node->is_boolean()) return fail(key, "write true or false, without quotes");
  target = node->as_boolean()->get();
}

std::optional<std::string> TableReader::text(std::string_view key) {
  const toml::node* node = find(key);
  if (node == nullptr) return std::nullopt;
  if (node->is_string()) return node->as_string()->get();
  fail(key, "write it in quotes, with its unit if it has one");
  return std::nullopt;
}

const toml::table* TableReader::table(std::string_view key) {
  const toml::node* node = find(key);
  if (node == nullptr) return nullptr;
  if (!node->is_table()) fail(key, fmt::format("write it as a table, [{}]", key));
  return node->as_table();
}

std::vector<const toml::table*> TableReader::tables(std::string_view key) {
  const toml::node* node = find(key);
  if (node == nullptr) return {};
  if (!node->is_array_of_tables()) {
    fail(key, fmt::format("start each one with [[{}]], in double brackets", key));
    return {};
  }
  std::vector<const toml::table*> all;
  for (const toml::node& element : *node->as_array()) all.push_back(element.as_table());
  return all;
}

void TableReader::fail(std::string_view key, std::string_view message) {
  if (error_) return;
  const toml::node* node = table_.get(key);
  if (node == nullptr && missing_) return;  // The cause is already known.
  error_ =
      error_at(node != nullptr ? *node : table_,
               fmt::format("{}: {}", spell_ != nullptr ? spell_(key) : std::string(key), message));
}

Status TableReader::finish() {
  if (error_) return *error_;
  // A misspelt key is both unknown and missing, and the first of these has the better line.
  for (const auto& [key, node] : table_) {
    if (std::find(known_keys_.begin(), known_keys_.end(), key.str()) != known_keys_.end()) continue;
    if (spell_ != nullptr) {
      return missing_.value_or(
          error_at(node, fmt::format("{} is not for {}; leave it out", spell_(key.str()), title_)));
    }
    const std::string also = missing_ ? " (" + missing_->message + ")" : "";
    return error_at(node, fmt::format("{} takes no key \"{}\"; remove it, or write one of {}{}",
                                      title_, key.str(), fmt::join(known_keys_, ", "), also));
  }
  if (missing_) return *missing_;
  return {};
}

const toml::node* TableReader::find(std::string_view key) {
  known_keys_.emplace_back(key);
  return table_.get(key);
}

std::optional<int64_t> TableReader::read_integer(std::string_view key, int64_t least,
                                                 int64_t most) {
  const toml::node* node = find(key);
  if (node == nullptr) return std::nullopt;
  const std::optional<int64_t> value = node->value_exact<int64_t>();
  if (value && *value >= least && *value <= most) return value;
  fail(key, fmt::format("write a whole number from {} to {}, without quotes", least, most));
  return std::nullopt;
}

Error TableReader::error_at(const toml::node& node, std::string_view message) const {
  return located(file_name_, node.source().begin.line, message);
}

}  // namespace weft
