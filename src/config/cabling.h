#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "core/base/result.h"
#include "core/topology/topology.h"

namespace weft {

// A cabling plan whose nodes have been given numbers. docs/cabling.md describes it.
struct Cabling {
  Topology topology;

  // By link: the interface that it leaves by. A full grid has none.
  std::map<Link, std::string> ports;

  // Names that renamed hosts have had and no host has now, each with that host's first name. A host
  // that returns under one is the same host again.
  //
  // A first name that only a `formerly` has given is listed with itself. It may be that of a host
  // that left the plan, or a typing mistake, so another `formerly` may overrule it.
  std::map<std::string, std::string> past_names;

  // The versions that it was updated from, by number, each with the fingerprint of its topology.
  // Numbers alone cannot tell the cabling in force from another that a stale copy has led to.
  std::map<uint32_t, uint64_t> ancestors;

  std::string fabric;  // The ClusterPlan::id of the fabric that it was made for.

  // Makes it the version after `before`.
  void succeed(const Cabling& before);

  // Fails if it is known not to have been updated from the cabling in force.
  Status check_descends_from(const Topology& in_force) const;

  // If not, it is the full grid of its fabric's shape.
  bool is_planned() const { return topology.version().number > 0; }

  // "leaf-a:swp7", or only the node's name if the port has none.
  std::string end_of(Link link) const;

  uint64_t digest() const;

  bool operator==(const Cabling&) const = default;
};

// What differs, in words, such as "add leaf-c". A new node's cables are not listed apart.
std::vector<std::string> describe_changes(const Topology& before, const Topology& after);

// Interfaces' names end up in scripts that root runs.
bool is_plain_port(std::string_view name);

// A plan in Graphviz DOT, which reads back as the same cabling.
std::string format_drawing(const Cabling& cabling);

class TableReader;

// A fabric's id, as both of its files give it. Empty if the key is missing.
std::string read_fabric_id(TableReader& table, std::string_view key);

// A large plan takes longer to read than a controller takes to answer. So a command that only asks
// one reads no nodes and no cables.
enum class CablingDetail : uint8_t { kWhole, kVersion };

// The text of cabling.toml.
Result<Cabling> parse_cabling_file(std::string_view text, std::string_view file_name,
                                   const Shape& shape,
                                   CablingDetail detail = CablingDetail::kWhole);
std::string format_cabling_file(const Cabling& cabling);

}  // namespace weft
