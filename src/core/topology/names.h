#pragma once

#include <string_view>
#include <vector>

#include "core/base/result.h"
#include "core/topology/shape.h"

// Nodes and links as people write them, in files and on the command line.
namespace weft {

// A node of this fabric, or a controller.
Result<NodeId> parse_node(std::string_view text, const Shape& shape);
Result<HostId> parse_host(std::string_view text, const Shape& shape);

// For a numbered name that is malformed, or beyond the shape.
Error no_such_number(std::string_view text, const Shape& shape);

// "leaf3>spine7" is one direction, "leaf3-spine7" is both.
Result<std::vector<Link>> parse_link(std::string_view text, const Shape& shape);
bool names_a_link(std::string_view text);

// Names, or ranges of numbers with optional strides: "gpu7,0-63,128-255/2". Each host once, in
// rising order.
Result<std::vector<HostId>> parse_hosts(std::string_view text, const Shape& shape);

}  // namespace weft
