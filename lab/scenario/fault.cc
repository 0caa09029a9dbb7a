#include "lab/scenario/fault.h"

namespace weft {

std::span<const std::string_view> fault_kind_names() {
  static constexpr std::string_view kNames[] = {
      "down",    "flap",       "blackhole", "loss",  "corrupt", "duplicate", "reorder",
      "degrade", "background", "kill",      "pause", "absent",  "stale",     "starve"};
  return kNames;
}

std::string_view name_of(FaultKind kind) {
  return fault_kind_names()[static_cast<size_t>(kind)];
}

std::vector<Link> Fault::directions(const Shape& shape) const {
  return node.is_switch() || node.is_plane() ? shape.links_at(node) : links;
}

std::string Fault::where() const {
  if (is_on_node()) return node.name();
  if (links.empty()) return starved_as_written;
  return links[0].from.name() + (links.size() == 1 ? ">" : "-") + links[0].to.name();
}

}  // namespace weft
