#include "core/topology/path_set.h"

#include <numeric>

#include "core/base/random.h"

namespace weft {

PathSet paths_through(const Shape& shape, HostId host,
                      const std::vector<std::vector<SpineId>>& spines_to) {
  PathSet paths;
  paths.members.assign(shape.hosts(), true);
  for (int each = 0; each < shape.hosts(); ++each) paths.leaf_of.push_back(shape.leaf_of(each));
  paths.to_leaf.resize(shape.leaves);
  for (int leaf = 0; leaf < shape.leaves; ++leaf) {
    for (const SpineId spine : spines_to[leaf]) {
      paths.to_leaf[leaf].push_back(
          {spine, {NodeId::leaf(shape.leaf_of(host)), NodeId::spine(spine), NodeId::leaf(leaf)}});
    }
  }
  return paths;
}

PathSet plan_paths(const Shape& shape, HostId host) {
  return paths_through(shape, host, order_spines(shape, host));
}

std::vector<std::vector<SpineId>> order_spines(const Shape& shape, HostId host) {
  std::vector<std::vector<SpineId>> spines_to(shape.leaves);

  // The hosts of a leaf take the rows of a Latin square, so however few paths are in use, each
  // uplink is in as many sets as any other. Each leaf has a square of its own, or the downlinks
  // would fall into a few classes that no weights could balance.
  Random random(shape.leaf_of(host));
  std::vector<SpineId> spines(shape.spines);
  std::iota(spines.begin(), spines.end(), 0);
  std::vector<SpineId> order = spines;
  random.shuffle(spines);
  random.shuffle(order);
  for (SpineId& entry : order) entry = spines[(entry + shape.position_of(host)) % shape.spines];

  for (int leaf = 0; leaf < shape.leaves; ++leaf) {
    if (leaf != shape.leaf_of(host)) spines_to[leaf] = order;
  }
  return spines_to;
}

}  // namespace weft
