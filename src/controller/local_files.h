#pragma once

#include <memory>

#include "config/cluster.h"
#include "core/control/store.h"

namespace weft {

// Adds the controller's own files to a store. The file `new-fabric` tells a store that is empty
// because the fabric is new from one that has been lost: it is made with the fabric's directory,
// and removed as soon as the store holds a record. One that another fabric has left there counts as
// none. Displaced cablings go into the state directory, as plans that `weft cabling update` reads.
// `cluster` must outlive the result.
std::unique_ptr<ControlStore> with_local_files(std::unique_ptr<ControlStore> store,
                                               const Cluster& cluster, NodeId self,
                                               const KeyRing& keys);

}  // namespace weft
