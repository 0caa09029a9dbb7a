#pragma once

#include <vector>

#include "core/topology/shape.h"

namespace weft {

// An entry for each host and switch.
template <typename Entry>
class NodeTable {
 public:
  explicit NodeTable(const Shape& shape)
      : shape_(shape), entries_(shape.all_leaves() + shape.all_spines() + shape.hosts()) {}

  Entry& operator[](NodeId node) { return entries_[index_of(node)]; }
  const Entry& operator[](NodeId node) const { return entries_[index_of(node)]; }

 private:
  size_t index_of(NodeId node) const {
    if (node.is_leaf()) return node.index();
    return shape_.all_leaves() + (node.is_host() ? shape_.all_spines() : 0) + node.index();
  }

  Shape shape_;
  std::vector<Entry> entries_;
};

}  // namespace weft
