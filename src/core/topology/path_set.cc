#include "core/topology/path_set.h"

#include <numeric>

#include "core/base/random.h"

namespace weft {

PathSet plan_paths(const Shape& shape, HostId host) {
  PathSet paths;
  paths.members.assign(shape.hosts(), true);
  paths.spines_to.resize(shape.leaves);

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
    if (leaf != shape.leaf_of(host)) paths.spines_to[leaf] = order;
  }
  return paths;
}

}  // namespace weft
