#include "cli/host_list.h"

#include <CLI/CLI.hpp>
#include <algorithm>
#include <set>

#include "core/base/invalid.h"
#include "core/base/text.h"
#include "io/clock.h"

namespace weft::cli {
namespace {

// "node7", "10.0.0.7:17000", "fd00::7" or "[fd00::7]:17000".
Result<Address> parse_machine(std::string text, int port) {
  const size_t colon = text.rfind(':');
  if (colon != std::string::npos && (colon == text.find(':') || text[colon - 1] == ']')) {
    std::string_view digits = std::string_view(text).substr(colon + 1);
    port = take_number(digits, "").value_or(0);
    if (!digits.empty() || port < 1 || port > 65535) {
      return Error{ErrorCode::kInvalid, text + " has no valid port; write it as 10.0.0.7:17000"};
    }
    text.resize(colon);
  }
  std::erase_if(text, [](char letter) { return letter == '[' || letter == ']'; });
  return Address::resolve(text, port);
}

// Racks share one set of names with hosts and controllers.
Status check_rack_name(const std::string& name) {
  const std::optional<NodeId> numbered = NodeId::parse_numbered(name);
  if (is_plain_name(name) && (!numbered || numbered->is_leaf())) return {};
  return invalid("\"{}\" cannot be a rack's name; write one such as 10.0.0.7@rack2", name);
}

}  // namespace

Result<HostList> HostList::parse(const std::vector<std::string>& words, int port) {
  HostList list;
  std::set<std::string> listed;
  for (const std::string& word : words) {
    // $(cat FILE) leaves the carriage returns of a list that Windows saved.
    std::string machine = CLI::detail::trim_copy(word);
    if (machine.empty() && !list.addresses.empty()) continue;
    if (const size_t at = machine.find('@'); at != std::string::npos) {
      list.racks.push_back(machine.substr(at + 1));
      if (const Status plain = check_rack_name(list.racks.back()); !plain) return plain.error();
      machine.resize(at);
    }
    const Result<Address> address = parse_machine(machine, port);
    if (!address) return address.error();
    if (!listed.insert(address->text()).second) {
      return invalid("{} is listed twice, as {}; name each machine once", machine, address->text());
    }
    list.addresses.push_back(*address);
  }
  if (!list.racks.empty() && list.racks.size() < list.addresses.size()) {
    return invalid("only some hosts have a rack; give each its @RACK, or none");
  }
  const auto local = std::ranges::find_if(list.addresses, &Address::is_loopback);
  if (local != list.addresses.end() &&
      !std::ranges::all_of(list.addresses, &Address::is_loopback)) {
    return invalid(
        "one machine has the address {}, perhaps from /etc/hosts, which the others cannot reach; "
        "give its real address in place of its name",
        local->ip());
  }
  return list;
}

Result<HostList::Layout> HostList::lay_out(int hosts_per_rack) const {
  std::map<std::string, int> rack_numbers;
  std::vector<int> sizes;
  std::vector<std::pair<int, int>> places;  // A rack, and a position in it.
  for (int machine = 0; machine < std::ssize(addresses); ++machine) {
    const int rack = racks.empty()
                         ? machine / hosts_per_rack
                         : rack_numbers.try_emplace(racks[machine], sizes.size()).first->second;
    if (rack == std::ssize(sizes)) sizes.push_back(0);
    places.emplace_back(rack, sizes[rack]++);
  }
  Layout layout{Shape::hashed(static_cast<int>(sizes.size()), std::ranges::max(sizes))};
  const Shape& shape = layout.shape;
  if (shape.leaves > NodeId::kMostSwitchesPerTier || shape.hosts() > NodeId::kMostHosts) {
    return invalid(
        "that is too many; list at most 4,096 racks, or hosts without racks, and at most 32,768 "
        "hosts, counting every rack as the largest");
  }
  for (const auto& [rack, position] : places) {
    layout.hosts.push_back(NodeId::host(shape.host_at(rack, position)));
  }
  if (racks.empty() && shape.hosts() == std::ssize(addresses)) return layout;

  Topology& topology = layout.cabling.topology;
  topology.set_version({.origin = static_cast<uint32_t>(fresh_seed()) | 1, .number = 1});
  for (size_t machine = 0; machine < places.size(); ++machine) {
    const NodeId leaf = NodeId::leaf(places[machine].first);
    const NodeId host = layout.hosts[machine];
    topology.add_cable(leaf, host);
    topology.set_label(host, {host.numbered_name()});
    topology.set_label(leaf, {racks.empty() ? leaf.numbered_name() : racks[machine]});
  }
  return layout;
}

}  // namespace weft::cli
