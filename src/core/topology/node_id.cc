#include "core/topology/node_id.h"

#include "core/base/text.h"
#include "core/topology/labels.h"

namespace weft {
namespace {

std::optional<int> number_after(std::string_view prefix, std::string_view name, int bound) {
  const std::optional<int> number = take_number(name, prefix);
  return number && name.empty() && *number < bound ? number : std::nullopt;
}

}  // namespace

std::optional<NodeId> NodeId::parse(std::string_view name) {
  if (const std::optional<NodeId> named = node_given_name(name)) return named;
  const std::optional<NodeId> node = parse_numbered(name);
  if (!node || node->is_controller()) return node;
  // With a plan, host03 or a host3 that has left it must not be taken for whoever has the number 3.
  return node->name() == name ? node : std::nullopt;
}

std::string NodeId::name() const {
  const std::string* given = given_name(*this);
  return given != nullptr ? *given : numbered_name();
}

std::optional<NodeId> NodeId::parse_numbered(std::string_view name) {
  if (name == "controller") return controller();
  if (auto index = number_after("host", name, kMostHosts)) return host(*index);
  if (auto index = number_after("leaf", name, kMostSwitchesPerTier)) return leaf(*index);
  if (auto index = number_after("spine", name, kMostSwitchesPerTier)) return spine(*index);
  if (auto index = number_after("plane", name, kMostSwitchesPerTier)) return plane(*index);
  if (auto index = number_after("controller", name, kMostSwitchesPerTier)) {
    return controller(*index);
  }
  return std::nullopt;
}

std::string NodeId::numbered_name() const {
  const std::string number = std::to_string(index());
  if (is_host()) return "host" + number;
  if (is_leaf()) return "leaf" + number;
  if (is_spine()) return "spine" + number;
  if (is_plane()) return "plane" + number;
  if (is_controller()) return index() == 0 ? "controller" : "controller" + number;
  return "nowhere";
}

}  // namespace weft
