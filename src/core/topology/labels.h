#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>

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
using Labels = std::map<NodeId, Label>;

inline constexpr size_t kLongestName = 63;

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
