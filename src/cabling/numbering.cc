#include "cabling/numbering.h"

#include <fmt/core.h>

#include <algorithm>

#include "cabling/dot_syntax.h"
#include "core/base/invalid.h"
#include "core/topology/switches_in_use.h"
#include "io/address.h"

namespace weft::cabling {
namespace {

constexpr int kLeastRoom = 8;

// The numbers from which a node takes one: those of its tier or, for a host, of its leaf.
struct Range {
  NodeId first;
  int count = 0;
  const char* option = "";  // Of `weft init`, which sets the count in each plane.

  NodeId at(int offset) const { return NodeId::from_bits(first.bits() + offset); }
  bool contains(NodeId node) const { return node >= first && node <= at(count - 1); }
};

// Gives the planes of a drawing their numbers, or its racks. No two get the same.
class Claims {
 public:
  bool has(int group) const { return numbers_.contains(group); }
  bool allows(int group, int number) const {
    return has(group) ? numbers_.at(group) == number : !taken_.contains(number);
  }
  void claim(int group, int number, bool is_exclusive) {
    numbers_[group] = number;
    if (is_exclusive) taken_.insert(number);
  }

 private:
  std::map<int, int> numbers_;
  std::set<int> taken_;
};

class Numberer {
 public:
  Numberer(const Drawing& drawing, const std::vector<std::string>& first_names, const Shape& room,
           const Topology& before)
      : nodes_(drawing.nodes),
        first_names_(first_names),
        planes_with_hosts_(drawing.planes),
        room_(room),
        before_(before),
        mistakes_(drawing.file_name),
        numbers_(nodes_.size()) {
    for (const std::vector<NodeId>& nodes : {before.switches(), before.hosts()}) {
      for (const NodeId node : nodes) {
        const Label label = before.label_of(node);
        earlier_[label.first_name.empty() ? label.name : label.first_name] = node;
      }
    }
  }

  // Switches come first, since a host's number follows from its leaf's.
  Result<std::vector<NodeId>> run() {
    for (const bool hosts : {false, true}) {
      for (const auto step : {&Numberer::take_own, &Numberer::take_earlier,
                              &Numberer::take_from_name, &Numberer::take_free}) {
        if (!hosts && step == &Numberer::take_earlier) claim_earlier_planes();
        for (size_t index = 0; index < nodes_.size(); ++index) {
          if ((nodes_[index].role == Role::kHost) == hosts && numbers_[index].is_none()) {
            (this->*step)(index);
          }
        }
        if (const Status status = mistakes_.status(); !status) return status.error();
      }
    }
    return numbers_;
  }

 private:
  Range range_of(size_t index) const {
    const Drawing::Node& node = nodes_[index];
    if (node.role == Role::kLeaf) return {NodeId::leaf(0), room_.all_leaves(), "--leaves"};
    if (node.role == Role::kSpine) return {NodeId::spine(0), room_.all_spines(), "--spines"};
    return {NodeId::host(room_.host_at(room_.rack_under(numbers_[node.leaf]), 0)),
            room_.hosts_per_leaf, "--hosts-per-leaf"};
  }

  // A switch's number tells its plane and its rack, so the first of each to be numbered decides for
  // the others. Switches that no host can reach may lie in any plane.
  bool suits_others(const Drawing::Node& node, NodeId number) const {
    const bool is_free = node.plane >= planes_with_hosts_ && !planes_.has(node.plane);
    return (is_free || planes_.allows(node.plane, room_.plane_of(number))) &&
           (!node.rack || racks_.allows(*node.rack, room_.rack_under(number)));
  }

  // Whether a leaf would get a rack's number that a leaf of another plane has.
  bool would_intrude(const Drawing::Node& node, NodeId number) const {
    return number.is_leaf() && !(node.rack && racks_.has(*node.rack)) &&
           racks_in_use_.contains(room_.rack_under(number));
  }

  bool take(size_t index, NodeId number) {
    const Drawing::Node& node = nodes_[index];
    if (!range_of(index).contains(number) || (number.is_switch() && !suits_others(node, number)) ||
        !taken_.insert(number).second) {
      return false;
    }
    numbers_[index] = number;
    if (number.is_switch()) {
      planes_.claim(node.plane, room_.plane_of(number), node.plane < planes_with_hosts_);
    }
    if (number.is_leaf()) racks_in_use_.insert(room_.rack_under(number));
    if (node.rack) racks_.claim(*node.rack, room_.rack_under(number), true);
    return true;
  }

  void take_own(size_t index) {
    const Drawing::Node& node = nodes_[index];
    if (!node.number) return;
    const Range range = range_of(index);
    const int offset = *node.number - range.first.index();
    if (offset >= 0 && offset < range.count && take(index, range.at(offset))) return;
    mistakes_.add(
        node.line,
        fmt::format("{} cannot have the number {}; give it a free one from {} to {}, or none",
                    node.name, *node.number, range.first.index(),
                    range.at(range.count - 1).index()));
  }

  // A plane keeps the number that most of its switches had, so that one which has moved to it from
  // another renumbers none of the rest. Switches that were not in use only break ties.
  void claim_earlier_planes() {
    using Votes = std::pair<int, int>;  // Of switches that were in use, and of the others.
    const std::set<NodeId> in_use = switches_in_use(before_);
    std::map<std::pair<int, int>, Votes> switches;  // By their plane now, and its number before.
    for (const Drawing::Node& node : nodes_) {
      const auto found = earlier_.find(node.name);
      if (node.role == Role::kHost || node.plane >= planes_with_hosts_ || found == earlier_.end() ||
          found->second.is_host()) {
        continue;
      }
      Votes& votes = switches[{node.plane, room_.plane_of(found->second)}];
      ++(in_use.contains(found->second) ? votes.first : votes.second);
    }
    std::multimap<Votes, std::pair<int, int>, std::greater<>> by_count;
    for (const auto& [pairing, count] : switches) by_count.emplace(count, pairing);
    for (const auto& [count, pairing] : by_count) {
      const auto [plane, number] = pairing;
      if (planes_.allows(plane, number)) planes_.claim(plane, number, true);
    }
  }

  void take_earlier(size_t index) {
    const std::string& first = first_names_[index];
    const auto found = earlier_.find(first.empty() ? nodes_[index].name : first);
    if (found != earlier_.end()) take(index, found->second);
  }

  // A switch called spine3 is best given the number 3.
  void take_from_name(size_t index) {
    const std::optional<NodeId> number = NodeId::parse_numbered(nodes_[index].name);
    if (number && number->numbered_name() == nodes_[index].name && !before_.contains(*number)) {
      take(index, *number);
    }
  }

  // The number of a node that is just leaving comes last: packets for that one may still be about.
  void take_free(size_t index) {
    const Range range = range_of(index);
    for (const bool may_be_leaving : {false, true}) {
      for (int offset = 0; offset < range.count; ++offset) {
        const NodeId number = range.at(offset);
        if (!may_be_leaving && would_intrude(nodes_[index], number)) continue;
        if ((may_be_leaving || !before_.contains(number)) && take(index, number)) return;
      }
    }
    mistakes_.add(
        nodes_[index].line,
        fmt::format("there is no room for {}: the fabric was made with {} {}. More room needs a "
                    "new fabric, from `weft init`",
                    nodes_[index].name, range.option,
                    range.count / (range.first.is_host() ? 1 : room_.planes)));
  }

  const std::vector<Drawing::Node>& nodes_;
  const std::vector<std::string>& first_names_;
  const int planes_with_hosts_;
  const Shape room_;
  const Topology& before_;
  Mistakes mistakes_;
  std::map<std::string, NodeId> earlier_;  // By first name.
  std::set<NodeId> taken_;
  Claims planes_;
  Claims racks_;
  std::set<int> racks_in_use_;
  std::vector<NodeId> numbers_;
};

// By node. Empty for switches.
Result<std::vector<std::string>> find_addresses(const Drawing& drawing) {
  Mistakes mistakes(drawing.file_name);
  std::vector<std::string> addresses;
  std::map<std::string, std::string> owners;
  const Drawing::Node* local = nullptr;  // Debian gives a machine's own name a loopback address.
  bool has_real_addresses = false;
  for (const Drawing::Node& node : drawing.nodes) {
    std::string& ip = addresses.emplace_back();
    if (node.role != Role::kHost) continue;
    const std::string written = node.address.empty() ? node.name : node.address;
    const Result<Address> address = Address::resolve(written.substr(0, written.find('/')));
    if (!address) {
      mistakes.add(node.line,
                   fmt::format("{}, as in \"{}\" [mgmt_ip=\"10.0.0.7\"]{}", address.error().message,
                               node.name, note_on_characters(written)));
      continue;
    }
    ip = address->ip();
    has_real_addresses |= !address->is_loopback();
    if (address->is_loopback() && written != ip) local = &node;
    if (const auto [owner, is_new] = owners.try_emplace(ip, node.name); !is_new) {
      mistakes.add(node.line,
                   fmt::format("{} and {} both have the address {}", owner->second, node.name, ip));
    }
  }
  if (local != nullptr && has_real_addresses) {
    mistakes.add(local->line, fmt::format("{} has a loopback address here, which other hosts "
                                          "cannot reach; give its real one as mgmt_ip",
                                          local->name));
  }
  if (const Status status = mistakes.status(); !status) return status.error();
  return addresses;
}

// Every name that a renamed host has or has had, with that host's first name.
std::map<std::string, std::string> names_of_renamed_hosts(const Cabling& cabling) {
  std::map<std::string, std::string> names = cabling.past_names;
  for (const auto& [node, label] : cabling.topology.labels()) {
    if (!label.first_name.empty()) names[label.name] = label.first_name;
  }
  return names;
}

std::set<std::string> known_host_names(const Cabling& cabling) {
  std::set<std::string> names;
  for (const NodeId host : cabling.topology.hosts()) {
    names.insert(cabling.topology.label_of(host).name);
  }
  for (const auto& [name, first] : names_of_renamed_hosts(cabling)) names.insert({name, first});
  return names;
}

bool is_known_only_by_formerly(const std::string& name, const Cabling& cabling) {
  const auto found = cabling.past_names.find(name);
  return found != cabling.past_names.end() && found->second == name;
}

// By node. Empty for one that has never had another name. A plan need say `formerly` only once,
// and may give any later name in place of the first.
Result<std::vector<std::string>> find_first_names(const Drawing& drawing, const Cabling& before) {
  const std::map<std::string, std::string> renamed = names_of_renamed_hosts(before);
  const auto first_of = [&](const std::string& name) {
    return renamed.contains(name) ? renamed.at(name) : name;
  };
  Mistakes mistakes(drawing.file_name);
  std::vector<std::string> first_names;
  std::map<std::string, std::string> owners;
  for (const Drawing::Node& node : drawing.nodes) {
    std::string first = node.role == Role::kHost ? first_of(node.name) : node.name;
    // `weft cabling show` writes the first name, which then needs no looking up.
    if (!node.former_name.empty() && node.former_name != first) {
      if (renamed.contains(node.name) && first_of(node.former_name) != first &&
          !is_known_only_by_formerly(first, before)) {
        mistakes.add(node.line,
                     fmt::format("{} is a name of the host that was first called {}, so {} cannot "
                                 "take it; give that one a name that no host has had",
                                 node.name, first, node.former_name));
      }
      first = first_of(node.former_name);
    }
    if (const auto [owner, is_new] = owners.try_emplace(first, node.name); !is_new) {
      mistakes.add(
          node.line,
          fmt::format("{} and {} would both be the host that was first called {}; give the "
                      "new one a name that no host has had",
                      owner->second, node.name, first));
    }
    first_names.push_back(first == node.name ? "" : first);
  }
  if (const Status status = mistakes.status(); !status) return status.error();
  return first_names;
}

// If a renamed host's first name became another's, `formerly` could mean either of them.
Status check_first_names_stay_taken(const Drawing& drawing, const Cabling& before,
                                    const std::vector<std::string>& first_names) {
  const std::map<std::string, std::string> renamed = names_of_renamed_hosts(before);
  std::set<std::string> taken(first_names.begin(), first_names.end());
  for (const auto& [name, first] : renamed) taken.insert(first);
  Mistakes mistakes(drawing.file_name);
  for (size_t index = 0; index < drawing.nodes.size(); ++index) {
    const Drawing::Node& node = drawing.nodes[index];
    if (first_names[index].empty() || renamed.contains(node.name) || !taken.contains(node.name)) {
      continue;
    }
    mistakes.add(node.line, fmt::format("{} was the first name of another host, so {} cannot take "
                                        "it; give that one a name that no host has had",
                                        node.name, node.former_name));
  }
  return mistakes.status();
}

// The host that was meant would leave the plan, and its machine would return without its records.
Status check_no_former_name_is_mistyped(const Drawing& drawing, const Cabling& before,
                                        const Topology& after, const Shape& room,
                                        const std::vector<NodeId>& numbers) {
  std::set<HostKey> staying;
  for (const NodeId host : after.hosts()) staying.insert(after.label_of(host).key());
  std::map<int, std::set<std::string>> leaving;  // By rack.
  for (const NodeId host : before.topology.hosts()) {
    const Label label = before.topology.label_of(host);
    if (staying.contains(label.key())) continue;
    leaving[host.index() / room.hosts_per_leaf].insert(label.name);
  }
  const std::set<std::string> known = known_host_names(before);
  Mistakes mistakes(drawing.file_name);
  for (size_t index = 0; index < drawing.nodes.size(); ++index) {
    const Drawing::Node& node = drawing.nodes[index];
    if (node.former_name.empty() || known.contains(node.former_name)) continue;
    const auto meant = leaving.find(numbers[index].index() / room.hosts_per_leaf);
    if (meant == leaving.end() || meant->second.contains(node.name)) continue;
    mistakes.add(node.line,
                 fmt::format("no host is called {0}, and {1} would be removed; write "
                             "formerly=\"{1}\" to rename that one. If {0} left the plan earlier, "
                             "remove {1} in an update of its own first",
                             node.former_name, *meant->second.rbegin()));
  }
  return mistakes.status();
}

std::map<std::string, std::string> find_past_names(const Cabling& before, const Topology& after) {
  std::map<std::string, std::string> names = before.past_names;
  for (const auto& [node, label] : before.topology.labels()) {
    if (node.is_host() && !label.first_name.empty()) names[label.name] = label.first_name;
  }
  const std::set<std::string> known = known_host_names(before);
  for (const auto& [node, label] : after.labels()) {
    const std::string& first = label.first_name;
    if (!first.empty() && !known.contains(first)) names[first] = first;
  }
  for (const NodeId host : after.hosts()) names.erase(after.label_of(host).name);
  return names;
}

}  // namespace

Shape room_for(const Drawing& drawing) {
  Shape used;
  std::map<std::optional<int>, int> hosts_in;  // By rack.
  std::map<int, int> spines_in;                // By plane.
  for (const Drawing::Node& node : drawing.nodes) {
    used.leaves += node.role == Role::kLeaf && !node.rack;
    if (node.role == Role::kSpine) {
      used.spines =
          std::max(used.spines, ++spines_in[node.plane < drawing.planes ? node.plane : 0]);
    }
    if (node.role == Role::kHost) {
      used.hosts_per_leaf =
          std::max(used.hosts_per_leaf, ++hosts_in[drawing.nodes[node.leaf].rack]);
    }
  }
  used.leaves += static_cast<int>(hosts_in.size());
  const auto doubled = [&](int count) {
    return std::clamp(2 * count, kLeastRoom, NodeId::kMostSwitchesPerTier / drawing.planes);
  };
  Shape room{doubled(used.leaves), doubled(used.spines), doubled(used.hosts_per_leaf),
             drawing.planes};
  if (room.hosts() > NodeId::kMostHosts) {
    room.hosts_per_leaf = used.hosts_per_leaf;
    room.leaves = std::min(room.leaves, NodeId::kMostHosts / room.hosts_per_leaf);
  }
  return room;
}

Result<Cabling> number_nodes(const Drawing& drawing, const Shape& room, const Cabling& before,
                             bool has_addresses) {
  if (drawing.planes > room.planes) {
    return invalid(
        "{} has {} planes, and the fabric has room for {}; raise --planes, or `planes` in every "
        "cluster.toml",
        drawing.file_name, drawing.planes, room.planes);
  }
  const Result<std::vector<std::string>> first_names = find_first_names(drawing, before);
  if (!first_names) return first_names.error();
  if (const Status kept = check_first_names_stay_taken(drawing, before, *first_names); !kept) {
    return kept.error();
  }
  const Result<std::vector<NodeId>> numbers =
      Numberer(drawing, *first_names, room, before.topology).run();
  if (!numbers) return numbers.error();
  const Result<std::vector<std::string>> addresses =
      has_addresses ? find_addresses(drawing) : std::vector<std::string>(drawing.nodes.size());
  if (!addresses) return addresses.error();

  Cabling cabling;
  cabling.succeed(before);
  for (size_t index = 0; index < drawing.nodes.size(); ++index) {
    cabling.topology.set_label(
        (*numbers)[index], {drawing.nodes[index].name, (*addresses)[index], (*first_names)[index]});
  }
  for (const auto& [one, other, line] : drawing.cables) {
    const Link link{(*numbers)[one.node], (*numbers)[other.node]};
    cabling.topology.add_cable(link.from, link.to);
    if (!one.port.empty()) cabling.ports[link] = one.port;
    if (!other.port.empty()) cabling.ports[link.reversed()] = other.port;
  }
  const Status spelt =
      check_no_former_name_is_mistyped(drawing, before, cabling.topology, room, *numbers);
  if (!spelt) return spelt.error();
  cabling.past_names = find_past_names(before, cabling.topology);
  return cabling;
}

}  // namespace weft::cabling
