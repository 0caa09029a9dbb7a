#include "core/topology/labels.h"

#include <algorithm>
#include <atomic>
#include <cctype>
#include <memory>

#include "core/base/hash.h"

namespace weft {
namespace {

// A table is never changed or freed, so readers need no lock. A new one is made only when an
// operator's change of cabling brings a new name, and holds only what differs from the first.
struct NameTable {
  std::map<NodeId, std::string> names;
  std::map<std::string, NodeId, std::less<>> nodes;  // Some may have been renamed since.
  const NameTable* first = nullptr;
  const NameTable* earlier = nullptr;
};

std::atomic<const NameTable*> table_in_use;

int block_number_of(NodeId node) {
  return node.bits() >> 8;
}

}  // namespace

Labels::Iterator& Labels::Iterator::operator++() {
  if (++entry_ == block_->second->end() && ++block_ != end_) entry_ = block_->second->begin();
  return *this;
}

Labels::Iterator Labels::start_of(Blocks::const_iterator block) const {
  Iterator start;
  start.block_ = block;
  start.end_ = blocks_.end();
  if (block != blocks_.end()) start.entry_ = block->second->begin();
  return start;
}

Labels::Iterator Labels::find(NodeId node) const {
  Iterator found = start_of(blocks_.find(block_number_of(node)));
  if (found == end()) return found;
  found.entry_ = found.block_->second->find(node);
  return found.entry_ == found.block_->second->end() ? end() : found;
}

Labels::Block& Labels::own_block_of(NodeId node) {
  std::shared_ptr<Block>& block = blocks_[block_number_of(node)];
  if (block.use_count() != 1) block = std::make_shared<Block>(block ? *block : Block());
  return *block;
}

void Labels::erase(NodeId node) {
  Block& block = own_block_of(node);
  block.erase(node);
  if (block.empty()) blocks_.erase(block_number_of(node));
}

std::vector<Labels> Labels::split() const {
  std::vector<Labels> pieces;
  for (const auto& block : blocks_) pieces.emplace_back().blocks_.insert(block);
  return pieces;
}

void Labels::join(const Labels& piece) {
  for (const auto& [number, block] : piece.blocks_) blocks_[number] = block;
}

Labels Labels::unshared_with(const Labels& other) const {
  Labels rest;
  std::ranges::set_difference(blocks_, other.blocks_,
                              std::inserter(rest.blocks_, rest.blocks_.end()));
  return rest;
}

Labels Labels::changes_since(const Labels& before) const {
  if (before.empty()) return *this;
  Labels changes;
  for (const auto& [node, label] : unshared_with(before)) {
    const Iterator old = before.find(node);
    if (old == before.end() || old->second != label) changes[node] = label;
  }
  for (const auto& [node, label] : before.unshared_with(*this)) {
    if (find(node) == end()) changes[node] = {};
  }
  return changes;
}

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
    return entry.second.name.empty() || node_given_name(entry.second.name) == entry.first;
  };
  while (!std::ranges::all_of(labels, is_known)) {
    const NameTable* last = table_in_use;
    auto table = std::make_unique<NameTable>(
        last != nullptr && last->first != nullptr ? *last : NameTable{.first = last});
    table->earlier = last;
    for (const auto& entry : labels) {
      if (is_known(entry)) continue;
      table->names[entry.first] = entry.second.name;
      table->nodes[entry.second.name] = entry.first;
    }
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
  for (const NameTable* table = table_in_use; table != nullptr; table = table->first) {
    const auto found = table->names.find(node);
    if (found != table->names.end()) return &found->second;
  }
  return nullptr;
}

std::optional<NodeId> node_given_name(std::string_view name) {
  for (const NameTable* table = table_in_use; table != nullptr; table = table->first) {
    const auto found = table->nodes.find(name);
    if (found == table->nodes.end()) continue;
    return *given_name(found->second) == name ? std::optional(found->second) : std::nullopt;
  }
  return std::nullopt;
}

}  // namespace weft
