#include "core/control/fabric_config.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/base/invalid.h"
#include "core/topology/names.h"

namespace weft {
namespace {

// In order. There are too many to sort on a host's packet thread.
void add_links_of_plane(int plane, const Shape& shape, std::vector<Link>& links) {
  auto next =
      links.insert(links.end(), size_t{2} * (shape.leaves * shape.spines + shape.hosts()), Link());
  const auto add = [&](NodeId from, NodeId first, int count) {
    for (int at = 0; at < count; ++at) *next++ = {from, NodeId::from_bits(first.bits() + at)};
  };
  for (const NodeId node : shape.switches_of(NodeId::plane(plane))) {
    const SwitchPorts ports = shape.ports_of(node);
    add(node, ports.first_above, ports.above);
    add(node, ports.first_below, ports.below);
  }
  for (int host = 0; host < shape.hosts(); ++host) {
    *next++ = shape.link_from(NodeId::host(host), plane);
  }
}

}  // namespace

Result<std::vector<Drain>> Drain::parse(std::string_view name, const Shape& shape) {
  std::vector<Drain> drains;
  if (const std::optional<NodeId> node = NodeId::parse(name)) {
    drains.push_back({*node, NodeId()});
  } else if (const Result<std::vector<Link>> links = parse_link(name, shape)) {
    for (const Link link : *links) drains.push_back({link.from, link.to});
  } else if (shape.planes > 1 && names_a_link(name)) {
    return links.error();
  }
  if (drains.empty() || !drains.front().fits(shape)) {
    if (shape.planes > 1) {
      if (const Result<NodeId> node = parse_node(name, shape); !node) return node.error();
      return invalid("{} cannot be drained. Name a link, a leaf, a spine or a plane", name);
    }
    if (has_given_names()) {
      return invalid(
          "'{}' is neither a spine nor a link between a leaf and a spine. Write SPINE, LEAF-SPINE "
          "or 'LEAF>SPINE', with names that `weft cabling show` lists",
          name);
    }
    return Error{ErrorCode::kInvalid,
                 fmt::format("'{}' is neither a spine nor a link between a leaf and a spine. Name "
                             "one such as spine0, leaf0-spine0 or 'leaf0>spine0'; this fabric has "
                             "leaf0 to leaf{} and spine0 to spine{}",
                             name, shape.leaves - 1, shape.spines - 1)};
  }
  return drains;
}

Result<std::vector<Drain>> Drain::parse_in_any_plane(std::string_view name, const Shape& shape) {
  for (Shape wider = shape; wider.planes <= Shape::kMostPlanes; ++wider.planes) {
    if (Result<std::vector<Drain>> drains = parse(name, wider)) return drains;
  }
  return parse(name, shape);
}

std::string Drain::name() const {
  return to.is_none() ? from.name() : Link{from, to}.name();
}

bool Drain::fits(const Shape& shape) const {
  const Link link{from, to};
  const bool exists = to.is_none()
                          ? shape.has_plane(from) || (from.is_switch() && shape.contains(from))
                          : shape.contains(link);
  return exists && (shape.planes > 1 || from.is_spine() || to.is_spine());
}

bool DrainHistory::has_seen(TermId id, Term term) const {
  const auto known = terms.find(id);
  return term.version <= floor || (known != terms.end() && known->second.orders >= term.orders);
}

bool DrainHistory::includes(const DrainHistory& other) const {
  return std::ranges::all_of(
      other.terms, [this](const auto& entry) { return has_seen(entry.first, entry.second); });
}

void DrainHistory::trim() {
  std::vector<uint64_t> versions;
  for (const auto& [id, term] : terms) versions.push_back(term.version);
  std::ranges::sort(versions, std::greater());
  if (versions.size() > kMostTerms) floor = std::max(floor, versions[kMostTerms]);
  std::erase_if(terms, [this](const auto& entry) { return entry.second.version <= floor; });
  for (auto& [drain, orders] : stamps) {
    std::erase_if(orders, [this](const auto& order) { return !terms.contains(order.first); });
  }
  std::erase_if(stamps, [](const auto& entry) { return entry.second.empty(); });
}

std::vector<Link> links_of(const std::set<Drain>& drains, const Shape& shape) {
  std::vector<Link> links;
  for (const Drain& drain : drains) {
    if (!drain.fits(shape) || drain.from.is_plane()) continue;
    const std::vector<Link> covered =
        drain.to.is_none() ? shape.links_at(drain.from) : std::vector{Link{drain.from, drain.to}};
    links.insert(links.end(), covered.begin(), covered.end());
  }
  std::ranges::sort(links);
  for (int plane = 0; plane < shape.planes; ++plane) {
    if (!drains.contains({NodeId::plane(plane), {}})) continue;
    const auto before = std::ssize(links);
    add_links_of_plane(plane, shape, links);
    std::ranges::inplace_merge(links, links.begin() + before);
  }
  links.erase(std::unique(links.begin(), links.end()), links.end());
  return links;
}

}  // namespace weft
