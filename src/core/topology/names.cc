#include "core/topology/names.h"

#include <algorithm>
#include <set>

#include "core/base/invalid.h"
#include "core/base/text.h"
#include "core/topology/labels.h"

namespace weft {
namespace {

// Where the names of a link's two ends meet. A name may have dashes of its own.
size_t find_joint(std::string_view text) {
  if (const size_t arrow = text.find('>'); arrow != std::string_view::npos) return arrow;
  size_t best = text.find('-');
  for (size_t dash = best; dash != std::string_view::npos; dash = text.find('-', dash + 1)) {
    if (!NodeId::parse(text.substr(0, dash))) continue;
    if (NodeId::parse(text.substr(dash + 1))) return dash;
    best = dash;
  }
  return best;
}

// With nodes called a, a-b, b-c and c, the text a-b-c could be either of two links.
bool has_two_joints(std::string_view text) {
  int joints = 0;
  for (size_t at = 0; at < text.size(); ++at) {
    joints +=
        text[at] == '-' && NodeId::parse(text.substr(0, at)) && NodeId::parse(text.substr(at + 1));
  }
  return joints > 1;
}

Error not_in_cabling(std::string_view kind, std::string_view text) {
  return invalid("there is no {} \"{}\"; `weft cabling show` lists those that there are", kind,
                 text);
}

}  // namespace

Result<NodeId> parse_node(std::string_view text, const Shape& shape) {
  const std::optional<NodeId> node = NodeId::parse(text);
  if (node && (node->is_controller() || shape.has_plane(*node) || shape.contains(*node))) {
    return *node;
  }
  return has_given_names() ? not_in_cabling("node", text) : no_such_number(text, shape);
}

Error no_such_number(std::string_view text, const Shape& shape) {
  if (shape.is_hashed()) {
    return invalid("there is no node \"{}\"; name one of host0 to host{}, or controller", text,
                   shape.hosts() - 1);
  }
  return invalid(
      "there is no node \"{}\"; name one of host0 to host{}, leaf0 to leaf{}, spine0 to spine{}, "
      "{}or controller",
      text, shape.hosts() - 1, shape.all_leaves() - 1, shape.all_spines() - 1,
      shape.planes > 1 ? fmt::format("plane0 to plane{}, ", shape.planes - 1) : "");
}

Result<HostId> parse_host(std::string_view text, const Shape& shape) {
  const std::optional<NodeId> node = NodeId::parse(text);
  if (node && node->is_host() && shape.contains(*node)) return node->index();
  if (has_given_names()) return not_in_cabling("host", text);
  return invalid("there is no host \"{}\"; this fabric has host0 to host{}", text,
                 shape.hosts() - 1);
}

bool names_a_link(std::string_view text) {
  return !NodeId::parse(text) && find_joint(text) != std::string_view::npos;
}

Result<std::vector<Link>> parse_link(std::string_view text, const Shape& shape) {
  const size_t middle = find_joint(text);
  if (middle == std::string_view::npos) {
    return invalid(
        "\"{}\" is not a link; write \"leaf0>spine0\" for one direction, or \"leaf0-spine0\" for "
        "both",
        text);
  }
  if (has_two_joints(text)) {
    return invalid(
        "\"{}\" could be more than one link; name each direction, with > between its ends", text);
  }
  const Result<NodeId> from = parse_node(text.substr(0, middle), shape);
  if (!from) return from.error();
  const Result<NodeId> to = parse_node(text.substr(middle + 1), shape);
  if (!to) return to.error();
  const Link link{*from, *to};
  if (!shape.contains(link)) {
    return invalid(
        "no cable joins {} and {}; name a leaf and a spine, or a host and its own leaf (host h "
        "hangs on leaf h / {}{})",
        from->name(), to->name(), shape.hosts_per_leaf,
        shape.planes > 1 ? fmt::format(" + {} p in plane p, whose spines begin at {} p",
                                       shape.leaves, shape.spines)
                         : "");
  }
  return text[middle] == '>' ? std::vector{link} : std::vector{link, link.reversed()};
}

Result<std::vector<HostId>> parse_hosts(std::string_view text, const Shape& shape) {
  std::set<HostId> hosts;
  for (size_t begin = 0; begin <= text.size();) {
    const size_t end = std::min(text.find(',', begin), text.size());
    const std::string_view range = trimmed(text.substr(begin, end - begin));
    begin = end + 1;
    if (const std::optional<NodeId> named = NodeId::parse(range);
        named && named->is_host() && shape.contains(*named)) {
      hosts.insert(named->index());
      continue;
    }
    std::string_view rest = range;
    const int first = take_number(rest, "").value_or(-1);
    const int last = take_number(rest, "-").value_or(first);
    const int stride = take_number(rest, "/").value_or(1);
    if (first < 0 || last < first || stride == 0 || !rest.empty()) {
      return invalid(
          "\"{}\" is not a rising range of hosts; write a list such as \"0-63,128-255/2\"", range);
    }
    if (last >= shape.hosts()) {
      return invalid("there is no host{}; use hosts 0 to {}, or a larger fabric", last,
                     shape.hosts() - 1);
    }
    for (int64_t host = first; host <= last; host += stride) {
      hosts.insert(static_cast<HostId>(host));
    }
  }
  return std::vector(hosts.begin(), hosts.end());
}

}  // namespace weft
