#include "lab/scenario/starvation.h"

#include <algorithm>

#include "core/base/invalid.h"
#include "core/base/random.h"
#include "core/base/text.h"
#include "core/topology/names.h"

namespace weft {
namespace {

constexpr std::string_view kRackPrefix = "rack";

StarvedMachine machine_of_rack(const Shape& shape, int rack) {
  StarvedMachine machine;
  for (int position = 0; position < shape.hosts_per_leaf; ++position) {
    machine.push_back(NodeId::host(shape.host_at(rack, position)));
  }
  for (int plane = 0; plane < shape.planes; ++plane) {
    machine.push_back(NodeId::leaf(shape.leaf_at(plane, rack)));
  }
  return machine;
}

Status add_machines(std::string_view item, const Shape& shape, std::vector<StarvedMachine>& all) {
  if (!NodeId::parse(item) && item.starts_with(kRackPrefix)) {
    // Racks are numbered as the hosts of a fabric with one on each leaf would be.
    Shape of_racks = shape;
    of_racks.hosts_per_leaf = 1;
    const auto racks = parse_hosts(item.substr(kRackPrefix.size()), of_racks);
    if (!racks) {
      return invalid("there is no \"{}\"; name one rack or a range, within rack0-{}", item,
                     shape.leaves - 1);
    }
    for (const int rack : *racks) all.push_back(machine_of_rack(shape, rack));
  } else if (!NodeId::parse(item) && item.find_first_of("0123456789") == 0) {
    const auto hosts = parse_hosts(item, shape);
    if (!hosts) return hosts.error();
    for (const HostId host : *hosts) all.push_back({NodeId::host(host)});
  } else {
    const Result<NodeId> node = parse_node(item, shape);
    if (!node) return node.error();
    for (const NodeId each : shape.switches_of(*node)) all.push_back({each});
  }
  return {};
}

}  // namespace

Result<std::vector<StarvedMachine>> parse_starved(std::string_view text, const Shape& shape) {
  std::vector<StarvedMachine> machines;
  for (size_t begin = 0; begin <= text.size();) {
    const size_t end = std::min(text.find(',', begin), text.size());
    const Status added = add_machines(trimmed(text.substr(begin, end - begin)), shape, machines);
    if (!added) return added.error();
    begin = end + 1;
  }
  return machines;
}

Fault starvation_of(const Fault& fault, const StarvedMachine& machine) {
  return {.kind = fault.kind,
          .at = fault.at,
          .until = fault.until,
          .share = fault.share,
          .freeze = fault.freeze,
          .starved = {machine}};
}

// Time is cut into periods that each hold one longest freeze, split in two at random.
Spell spell_at(const Fault& fault, uint64_t seed, Duration elapsed) {
  seed = mix(seed, fault.starved.front().front().bits());
  const Duration period = scaled(fault.freeze, 1 / (1 - fault.share));
  const Duration phase = scaled(period, Random(seed).unit());
  const int64_t number = (elapsed + phase) / period;
  const Duration start = number * period - phase;
  const double split = Random(mix(seed, number + 1)).unit();
  const Duration first_freeze = scaled(fault.freeze, split);
  const Duration second_start = start + scaled(period, split);
  const Spell spells[] = {{true, start + first_freeze},
                          {false, second_start},
                          {true, second_start + fault.freeze - first_freeze}};
  for (const Spell& spell : spells) {
    if (elapsed < spell.end) return spell;
  }
  return {false, start + period};
}

}  // namespace weft
