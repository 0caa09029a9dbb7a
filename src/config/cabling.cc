#include "config/cabling.h"

#include <algorithm>
#include <array>
#include <cctype>
#include <regex>
#include <sstream>

#include "config/table_reader.h"
#include "core/base/hash.h"
#include "core/base/invalid.h"
#include "core/base/random.h"
#include "core/base/text.h"

namespace weft {
namespace {

NodeId read_number(TableReader& table, std::string_view key, const Shape& shape) {
  NodeId node;
  table.require(key, "\"leaf0\"");
  table.parsed(key, node, [&](const std::string& text) -> Result<NodeId> {
    const std::optional<NodeId> parsed = NodeId::parse_numbered(text);
    if (parsed && shape.contains(*parsed)) return *parsed;
    return invalid("cluster.toml has no room for {}; copy both files from one fabric", text);
  });
  return node;
}

void read_node(TableReader& table, const Shape& shape, Cabling& cabling) {
  const NodeId node = read_number(table, "number", shape);
  Label label{table.text("name").value_or(""), table.text("address").value_or(""),
              table.text("formerly").value_or("")};
  if (!is_plain_name(label.name)) table.fail("name", "write a name such as a hostname");
  if (!label.first_name.empty() && !is_plain_name(label.first_name)) {
    table.fail("formerly", "write a name such as a hostname");
  }
  if (!cabling.topology.contains(node)) table.fail("number", "it has no cable; remove it");
  cabling.topology.set_label(node, std::move(label));
}

void read_past_name(TableReader& table, const Shape&, Cabling& cabling) {
  const auto name = [&](std::string_view key) {
    std::string text = table.text(key).value_or("");
    if (!is_plain_name(text)) table.fail(key, "write a name such as a hostname");
    return text;
  };
  cabling.past_names[name("name")] = name("formerly");
}

// As releases up to 0.3 wrote it.
void read_cable(TableReader& table, const Shape& shape, Cabling& cabling) {
  const Link link{read_number(table, "from", shape), read_number(table, "to", shape)};
  if (!shape.contains(link)) return table.fail("to", "no cable can join nodes of these numbers");
  cabling.topology.add_cable(link.from, link.to);
  for (const auto& [key, end] : {std::pair("from_port", link), {"to_port", link.reversed()}}) {
    const std::optional<std::string> port = table.text(key);
    if (port && !is_plain_port(*port)) table.fail(key, "write an interface's name, such as swp1");
    if (port) cabling.ports[end] = *port;
  }
}

// Such as "leaf0:swp1 host0:eth1". A table for each of 130,000 cables took a second to read.
bool read_cable_line(std::string_view line, const Shape& shape, Cabling& cabling) {
  const size_t gap = std::min(line.find(' '), line.size());
  const std::array ends = {line.substr(0, gap), trimmed(line.substr(gap))};
  const auto node_at = [](std::string_view end) {
    return NodeId::parse_numbered(end.substr(0, end.find(':'))).value_or(NodeId());
  };
  Link link{node_at(ends[0]), node_at(ends[1])};
  if (!shape.contains(link)) return false;
  cabling.topology.add_cable(link.from, link.to);
  for (const std::string_view end : ends) {
    if (const size_t colon = end.find(':'); colon != std::string_view::npos) {
      if (!is_plain_port(end.substr(colon + 1))) return false;
      cabling.ports[link] = end.substr(colon + 1);
    }
    link = link.reversed();
  }
  return true;
}

void read_cable_lines(TableReader& top, const Shape& shape, Cabling& cabling) {
  std::istringstream lines(top.text("cables").value_or(""));
  for (std::string line; top.ok() && std::getline(lines, line);) {
    if (trimmed(line).empty() || read_cable_line(trimmed(line), shape, cabling)) continue;
    top.fail("cables", fmt::format("\"{}\" is no cable that cluster.toml has room for, such as "
                                   "\"leaf0:swp1 host0:eth1\"; copy both files from one fabric",
                                   as_one_line(line)));
  }
}

uint64_t fingerprint_of(const Topology& topology) {
  std::string text;
  for (const Link cable : topology.cables()) text += fmt::format("{}\n", cable.bits());
  for (const auto& [node, label] : topology.labels()) {
    text += fmt::format("{} {} {} {}\n", node.bits(), label.name, label.address, label.first_name);
  }
  return hash_of(text);
}

// To TOML it is a comment, as in the files that earlier releases have written.
std::string format_ancestor(uint32_t number, uint64_t fingerprint) {
  return fmt::format("# follows version {} {:016x}", number, fingerprint);
}

std::map<uint32_t, uint64_t> read_ancestors(std::string_view text) {
  static const std::regex kLine(R"(# follows version (\d{1,9}) ([0-9a-f]{16})\s{0,80})");
  std::map<uint32_t, uint64_t> ancestors;
  std::istringstream lines{std::string(text)};
  for (std::string line; std::getline(lines, line);) {
    std::smatch parts;
    if (!line.starts_with('#') || !std::regex_match(line, parts, kLine)) continue;
    ancestors[std::stoul(parts[1])] = std::stoull(parts[2], nullptr, 16);
  }
  return ancestors;
}

// What `one` has and `other` lacks.
void list_extras(const char* verb, const Topology& one, const Topology& other,
                 std::vector<std::string>& changes) {
  for (const std::vector<NodeId>& nodes : {one.switches(), one.hosts()}) {
    for (const NodeId node : nodes) {
      if (other.has_same_node(one, node)) continue;
      changes.push_back(
          fmt::format("{} {} (number {})", verb, one.label_of(node).name, node.index()));
    }
  }
  for (const auto [leaf, far] : one.cables()) {
    if (!other.has_cable(leaf, far) && other.has_same_node(one, leaf) &&
        other.has_same_node(one, far)) {
      changes.push_back(fmt::format("{} the cable between {} and {}", verb, one.label_of(leaf).name,
                                    one.label_of(far).name));
    }
  }
}

}  // namespace

std::vector<std::string> describe_changes(const Topology& before, const Topology& after) {
  std::vector<std::string> changes;
  list_extras("remove", before, after, changes);
  list_extras("add", after, before, changes);
  for (const auto& [node, label] : after.labels()) {
    if (!before.has_same_node(after, node)) continue;
    if (before.label_of(node).name != label.name) {
      changes.push_back(fmt::format("rename {} to {}", before.label_of(node).name, label.name));
    }
    if (before.label_of(node).address != label.address) {
      changes.push_back(fmt::format("reach {} at {}", label.name, label.address));
    }
  }
  return changes;
}

void Cabling::succeed(const Cabling& before) {
  const CablingVersion last = before.topology.version();
  topology.set_version({last.origin, last.number + 1});
  ancestors = before.ancestors;
  fabric = before.fabric;
  if (before.is_planned()) ancestors[last.number] = fingerprint_of(before.topology);
}

Status Cabling::check_descends_from(const Topology& in_force) const {
  const uint32_t number = in_force.version().number;
  const auto ancestor = ancestors.find(number);
  if (ancestor == ancestors.end()) {
    // Either there is nothing to undo, or the numbers alone show that this version comes too late.
    if (number == 0 || !topology.version().is_after(in_force.version())) return {};
    return Error{ErrorCode::kRefused,
                 fmt::format("this cabling.toml does not say which version {} it was updated from, "
                             "as when release 0.2.0 wrote it. Update with this release from the "
                             "cabling.toml that was applied last. Or, if you know that this one "
                             "follows that, add the line `{}`",
                             number, format_ancestor(number, fingerprint_of(in_force)))};
  }
  if (ancestor->second == fingerprint_of(in_force)) return {};
  return Error{ErrorCode::kRefused,
               fmt::format("this cabling.toml was updated from another version {} than the one in "
                           "force, and would undo what that changed. Update from the cabling.toml "
                           "that was applied last. Only if that is lost, and this one is right, "
                           "mend its line to read `{}`",
                           number, format_ancestor(number, fingerprint_of(in_force)))};
}

// Without the ancestors, which an operator may have mended on the controller's machine alone.
uint64_t Cabling::digest() const {
  uint64_t digest = hash_of(fabric, mix(fingerprint_of(topology), topology.version().bits()));
  for (const auto& [link, port] : ports) digest = hash_of(port, mix(digest, link.bits()));
  for (const auto& [name, first] : past_names) digest = hash_of(first, hash_of(name, digest));
  return digest;
}

std::string Cabling::end_of(Link link) const {
  const auto port = ports.find(link);
  return topology.label_of(link.from).name + (port == ports.end() ? "" : ":" + port->second);
}

bool is_plain_port(std::string_view name) {
  return !name.empty() && std::ranges::all_of(name, [](unsigned char letter) {
    return std::isalnum(letter) != 0 || std::string_view("._-/").find(letter) != std::string::npos;
  });
}

std::string format_drawing(const Cabling& cabling) {
  const Topology& topology = cabling.topology;
  std::string text = fmt::format("// Version {}\ngraph weft {{\n", topology.version().number);
  for (const auto& [function, nodes] : {std::pair("spine", topology.spines()),
                                        {"leaf", topology.leaves()},
                                        {"host", topology.hosts()}}) {
    for (const NodeId node : nodes) {
      const Label label = topology.label_of(node);
      text += fmt::format("  \"{}\" [function=\"{}\" number={}{}{}]\n", label.name, function,
                          node.index(),
                          label.address.empty() ? "" : " mgmt_ip=\"" + label.address + "\"",
                          label.first_name.empty() ? "" : " formerly=\"" + label.first_name + "\"");
    }
  }
  const auto end = [&](Link link) {
    const auto port = cabling.ports.find(link);
    return fmt::format("\"{}\"{}", topology.label_of(link.from).name,
                       port == cabling.ports.end() ? "" : ":\"" + port->second + "\"");
  };
  for (const Link cable : topology.cables()) {
    text += fmt::format("  {} -- {}\n", end(cable), end(cable.reversed()));
  }
  return text + "}\n";
}

std::string read_fabric_id(TableReader& table, std::string_view key) {
  const std::optional<std::string> id = table.text(key);
  if (id && !is_plain_name(*id)) table.fail(key, "write it as `weft init` did");
  return id.value_or("");
}

Result<Cabling> parse_cabling_file(std::string_view text, std::string_view file_name,
                                   const Shape& shape, CablingDetail detail) {
  if (detail == CablingDetail::kVersion) text = text.substr(0, text.find("\nnodes = ["));
  const Result<toml::table> document = TableReader::parse(text, file_name);
  if (!document) return document.error();
  TableReader top(*document, file_name, "the file");
  CablingVersion version;
  top.require("version", "1");
  top.integer("version", version.number, 1, UINT32_MAX);
  top.integer("origin", version.origin, 0, UINT32_MAX);
  const std::string fabric = read_fabric_id(top, "fabric");
  Cabling cabling{.ancestors = read_ancestors(text), .fabric = fabric};
  cabling.topology.set_version(version);
  std::vector<const toml::table*> cables;
  if ((*document)["cables"].is_string()) {
    read_cable_lines(top, shape, cabling);
  } else {
    cables = top.tables("cables");
  }
  const auto parts = {std::pair(cables, &read_cable),
                      {top.tables("nodes"), &read_node},
                      {top.tables("past_names"), &read_past_name}};
  if (const Status status = top.finish(); !status) return status.error();

  for (const auto& [entries, read] : parts) {
    for (const toml::table* entry : entries) {
      TableReader table(*entry, file_name, "this entry");
      read(table, shape, cabling);
      if (const Status status = table.finish(); !status) return status.error();
    }
  }
  return cabling;
}

std::string format_cabling_file(const Cabling& cabling) {
  const Topology& topology = cabling.topology;
  std::string text = fmt::format(
      "# How a Weft fabric is cabled. To change it, use `weft cabling update`.\n"
      "version = {}\norigin = {}\n",
      topology.version().number, topology.version().origin);
  if (!cabling.fabric.empty()) text += fmt::format("fabric = \"{}\"\n", cabling.fabric);
  text += "\nnodes = [\n";
  for (const auto& [node, label] : topology.labels()) {
    text += fmt::format(R"(  {{number = "{}", name = "{}")", node.numbered_name(), label.name);
    if (!label.address.empty()) text += fmt::format(R"(, address = "{}")", label.address);
    if (!label.first_name.empty()) text += fmt::format(R"(, formerly = "{}")", label.first_name);
    text += "},\n";
  }
  const auto end = [&](Link link) {
    const auto port = cabling.ports.find(link);
    return link.from.numbered_name() + (port == cabling.ports.end() ? "" : ":" + port->second);
  };
  text += "]\n\ncables = '''\n";
  for (const Link cable : topology.cables()) {
    text += fmt::format("{} {}\n", end(cable), end(cable.reversed()));
  }
  text += "'''\n";
  if (!cabling.past_names.empty()) {
    text += "\npast_names = [\n";
    for (const auto& [name, first_name] : cabling.past_names) {
      text += fmt::format("  {{name = \"{}\", formerly = \"{}\"}},\n", name, first_name);
    }
    text += "]\n";
  }
  if (!cabling.ancestors.empty()) text += "\n# `weft cabling apply` reads these lines.\n";
  for (const auto& [number, fingerprint] : cabling.ancestors) {
    text += format_ancestor(number, fingerprint) + "\n";
  }
  return text;
}

}  // namespace weft
