#pragma once

#include <functional>

#include "config/cluster.h"
#include "io/descriptor.h"

// Ties what a node has stored to the fabric that stored it, since disks get reused.
//
// An empty file, fabric-ID, says whose entries a folder holds. A node of another fabric moves them
// to other-fabrics/ID before it reads any, and they are moved back if their fabric returns.
// Releases up to 0.3 marked no folder, so an unmarked one belongs to the fabric that its records
// name, or else to one without an `id`.
namespace weft {

// What a daemon notes beside its socket about groups and their operations. Other fabrics are
// refused the directory for as long as the result stays open.
Result<Descriptor> claim_node_directory(const Cluster& cluster, NodeId node);

// Configs, the records of transfers, and received files. This blocks if the disk hangs.
// `read_owner` gives the Settings::fabric_id in an unmarked folder's records, or 0.
using ReadOwner = std::function<uint64_t()>;
Status claim_state_directory(const Cluster& cluster, NodeId node, const ReadOwner& read_owner = {});

}  // namespace weft
