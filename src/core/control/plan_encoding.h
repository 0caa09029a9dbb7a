#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "core/topology/path_plan.h"

// A plan as bytes. It is made of compressed *parts*: one for the cables, and one for the names of
// each 256 nodes. A change of cabling leaves most as they were, so those are neither sent nor read
// again.

namespace weft {

// Compressed or not. It is twice what the most nodes take with the longest names.
inline constexpr size_t kLargestPlan = 12 << 20;

std::string write_plan(const PathPlan& plan, const Shape& shape);
bool is_too_large(std::string_view plan);  // As that wrote it.

// With its squares spelt out. Nothing if it is malformed, or does not fit the shape.
std::optional<PathPlan> read_plan(std::string_view bytes, const Shape& shape);

// Tell a plan's parts apart.
std::vector<uint64_t> part_digests_of(std::string_view plan);

// A *patch* is a plan without the parts that its receiver holds already.
std::string make_patch(std::string_view plan, std::span<const uint64_t> held_parts);
std::optional<std::string> apply_patch(std::string_view patch, std::string_view held_plan);

// A plan as a host holds it.
struct HeldPlan {
  // Null where read_plan() gives nothing. What it has in common with `earlier` is shared. So is all
  // of it among the hosts that one thread runs, as in a simulation.
  static std::shared_ptr<const HeldPlan> read(std::string bytes, const Shape& shape,
                                              const HeldPlan& earlier);

  bool has_host(HostId host) const { return host < hosts.size() && hosts[host]; }

  uint64_t digest = 0;
  std::string bytes;
  PathPlan table;
  std::vector<std::shared_ptr<const PlaneMap>> planes;
  Bitmap hosts;

  // For each part.
  std::vector<uint64_t> part_digests;
  std::vector<Labels> part_labels;
};

}  // namespace weft
