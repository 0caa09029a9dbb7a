#include "core/topology/labels.h"

#include <algorithm>
#include <atomic>
#include <cctype>
#include <memory>

#include "core/base/hash.h"

namespace weft {
namespace {

// A table is never changed or freed, so readers need no lock. A new one is made only when an
// operator's change of cabling brings a new name.
struct NameTable {
  std::map<NodeId, std::string> names;
  std::map<std::string, NodeId, std::less<>> nodes;
  const NameTable* earlier = nullptr;
};

std::atomic<const NameTable*> table_in_use;

}  // namespace

HostKey Label::key() const {
  const std::string& text = first_name.empty() ? name : first_name;
  const std::optional<NodeId> node = NodeId::parse_numbered(text);
  if (node && node->is_host() && node->numbered_name() == text) return node->index();
  return hash_of(text) | HostKey{1} << 63;  // Above every number.
}

bool is_plain_name(std::string_view name) {
  const auto is_plain = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter == '-' || letter == '_' || letter == '.';
  };
  return !name.empty() && name.size() <= kLongestName && std::ranges::all_of(name, is_plain) &&
         std::isalnum(static_cast<unsigned char>(name.front())) != 0;
}

void use_names(const Labels& labels) {
  const auto is_known = [](const auto& entry) {
    const std::string* name = given_name(entry.first);
    return name != nullptr && *name == entry.second.name && node_given_name(*name) == entry.first;
  };
  while (!std::ranges::all_of(labels, is_known)) {
    const NameTable* last = table_in_use;
    auto table = std::make_unique<NameTable>(last != nullptr ? *last : NameTable());
    table->earlier = last;
    for (const auto& [node, label] : labels) {
      table->names[node] = label.name;
      table->nodes[label.name] = node;
    }
    std::erase_if(table->nodes,
                  [&](const auto& entry) { return table->names[entry.second] != entry.first; });
    if (table_in_use.compare_exchange_strong(last, table.get())) {
      std::ignore = table.release();
      return;
    }
  }
}

bool has_given_names() {
  return table_in_use != nullptr;
}

const std::string* given_name(NodeId node) {
  const NameTable* table = table_in_use;
  if (table == nullptr) return nullptr;
  const auto found = table->names.find(node);
  return found == table->names.end() ? nullptr : &found->second;
}

std::optional<NodeId> node_given_name(std::string_view name) {
  const NameTable* table = table_in_use;
  if (table == nullptr) return std::nullopt;
  const auto found = table->nodes.find(name);
  return found == table->nodes.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace weft
