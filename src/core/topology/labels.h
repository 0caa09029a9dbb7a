#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/topology/node_id.h"

namespace weft {

// Stands for one host for good, whereas its number changes when it moves, and may then go to
// another. Whatever outlives a daemon must know other hosts by this.
//
// It follows from the host's first name, and not from anything on its disk, which may be lost. The
// name hostN gives N, so in a fabric without a plan it is the host's number.
using HostKey = uint64_t;

// What a cabling plan says of a node. Packets know nodes by their numbers alone.
struct Label {
  std::string name;
  std::string address;     // A host's IP address on the management network, or empty.
  std::string first_name;  // Of a host that has been renamed, or empty.

  HostKey key() const;

  bool operator==(const Label&) const = default;
};

// A map from nodes to labels. It is kept in blocks of neighbouring numbers, which copies share. So
// a cabling that names 16,000 hosts is cheap to copy, and to compare with the one before it.
class Labels {
  using Block = std::map<NodeId, Label>;  // Never empty.
  using Blocks = std::map<int, std::shared_ptr<Block>>;

 public:
  class Iterator {
   public:
    using value_type = Block::value_type;
    using difference_type = std::ptrdiff_t;

    const value_type& operator*() const { return *entry_; }
    const value_type* operator->() const { return &*entry_; }
    Iterator& operator++();
    void operator++(int) { ++*this; }
    bool operator==(const Iterator& other) const {
      return block_ == other.block_ && (block_ == end_ || entry_ == other.entry_);
    }

   private:
    friend Labels;
    Blocks::const_iterator block_;
    Blocks::const_iterator end_;
    Block::const_iterator entry_;
  };

  Iterator begin() const { return start_of(blocks_.begin()); }
  Iterator end() const { return start_of(blocks_.end()); }
  Iterator find(NodeId node) const;
  bool empty() const { return blocks_.empty(); }

  Label& operator[](NodeId node) { return own_block_of(node)[node]; }
  void erase(NodeId node);

  // One for each block. join() puts such pieces together again, in place of any blocks that it had.
  std::vector<Labels> split() const;
  void join(const Labels& piece);

  // Those that are new or differ. One that has gone is there too, and is empty.
  Labels changes_since(const Labels& before) const;

  bool operator==(const Labels& other) const { return changes_since(other).empty(); }

 private:
  Iterator start_of(Blocks::const_iterator block) const;
  Block& own_block_of(NodeId node);
  Labels unshared_with(const Labels& other) const;

  Blocks blocks_;
};

inline constexpr size_t kLongestName = 63;

// Names become directories, and words in scripts that root runs. So they are as plain as hostnames.
bool is_plain_name(std::string_view name);

// From now on NodeId::name() and NodeId::parse() use these names, throughout the process. Names are
// only ever shown or typed, and nearly every message has one, so they are not passed from hand to
// hand. Nodes that it does not name keep the names that they had. Any thread may call these.
void use_names(const Labels& labels);
bool has_given_names();
const std::string* given_name(NodeId node);  // Null if it has none.
std::optional<NodeId> node_given_name(std::string_view name);

}  // namespace weft
