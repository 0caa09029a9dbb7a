#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "device.h"

namespace weft::nccl {

using Segments = std::vector<Segment>;

// NCCL gathers and scatters piece by piece. Each is a window on all nodes' parts, end to end.
struct Window {
  size_t bytes_per_node;
  size_t offset;
  size_t bytes;

  size_t start_of(size_t node) const {
    return std::clamp(node * bytes_per_node, offset, offset + bytes) - offset;
  }

  size_t bytes_of(size_t node) const { return start_of(node + 1) - start_of(node); }

  std::vector<size_t> counts(std::span<const int> nodes, size_t element_bytes) const {
    if ((bytes_per_node | offset | bytes) % element_bytes != 0) {
      throw Failure(WEFT_INVALID, "a collective's window cuts through an element");
    }
    std::vector<size_t> counts;
    for (const int node : nodes) counts.push_back(bytes_of(node) / element_bytes);
    return counts;
  }

  // The memory of the `whole` window, with its parts in the order of `nodes`.
  Segments reorder(std::span<const Segment> whole, std::span<const int> nodes) const {
    Segments parts;
    for (const int node : nodes) {
      size_t before = 0;
      for (const Segment& segment : whole) {
        const size_t first = std::max(start_of(node), before);
        const size_t end = std::min(start_of(node + 1), before + segment.bytes);
        if (first < end) {
          parts.push_back(
              {nullptr, static_cast<std::byte*>(segment.data) + (first - before), end - first});
        }
        before += segment.bytes;
      }
    }
    return parts;
  }
};

}  // namespace weft::nccl
