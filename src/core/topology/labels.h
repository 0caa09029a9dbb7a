#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "core/topology/node_id.h"

namespace weft {

// What a cabling plan says of a node. The protocol knows nodes by their numbers alone, and only
// carries these for people and for drivers.
struct Label {
  std::string name;
  std::string address;  // A host's IP address on the management network, or empty.

  bool operator==(const Label&) const = default;
};
using Labels = std::map<NodeId, Label>;

// Names become directories, and words in scripts that root runs. So they are as plain as hostnames.
bool is_plain_name(std::string_view name);

// From now on NodeId::name() and NodeId::parse() use these names, throughout the process. Names are
// only ever shown or typed, and nearly every message has one, so they are not passed from hand to
// hand. Nodes that `labels` leaves out keep the names that they had. Any thread may call these.
void use_names(const Labels& labels);
bool has_given_names();
const std::string* given_name(NodeId node);  // Null if it has none.
std::optional<NodeId> node_given_name(std::string_view name);

}  // namespace weft
