#pragma once

#include "cabling/drawing.h"

// Gives a drawing's nodes their numbers, from which their SRv6 addresses follow.
namespace weft::cabling {

// A shape in which the plan can double in each of its three dimensions, where numbers allow.
// It has as many planes as the plan.
Shape room_for(const Drawing& drawing);

// The version that follows `before`. A node that `before` has by the same name, or by its former
// one, keeps its number, unless the drawing gives it another, or it is a host and has changed its
// leaf.
//
// With `has_addresses`, each host gets the address of its `mgmt_ip`, or else of its name.
Result<Cabling> number_nodes(const Drawing& drawing, const Shape& room, const Cabling& before,
                             bool has_addresses);

}  // namespace weft::cabling
