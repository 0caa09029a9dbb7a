#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "config/cluster.h"
#include "io/descriptor.h"

// Ties what a node has stored to the fabric that stored it, since disks get reused.
//
// An empty file, fabric-ID, says whose entries a folder holds. A node of another fabric moves them
// to other-fabrics/ID before it reads any, and they are moved back if their fabric returns.
// Releases up to 0.3 marked no folder, so an unmarked one belongs to the fabric that its records
// name. If they name none, a fabric with an `id` is too new to own them. One without may have been
// upgraded, or made from an old file, and its nodes start only once it is known which.
namespace weft {

// What a daemon notes beside its socket about groups and their operations. Other fabrics are
// refused the directory for as long as the result stays open.
Result<Descriptor> claim_node_directory(const Cluster& cluster, NodeId node);

// Configs, the records of transfers, and received files. This blocks if the disk hangs.
// `read_owner` gives the Settings::fabric_id in an unmarked folder's records: 0 if they name no
// fabric, and nothing if their files turn out to hold no record.
using ReadOwner = std::function<std::optional<uint64_t>()>;

// A machine with one wrong file must move nothing. A new `salt` or `id` differs from a wrong one
// only in that every host has it, since any number of nodes can read one machine's files. So this
// is called to wait for that. It gives false if the node stops first. A controller has no user's
// files and does not wait: see mark_of_change(). Unless `is_related`, the folder's records are
// those of another `weft init`, and say nothing of this fabric.
using AwaitFabric = std::function<bool(bool is_related)>;

Status claim_state_directory(const Cluster& cluster, NodeId node, const ReadOwner& read_owner,
                             const AwaitFabric& await_fabric = {});

// A file that a claim which did not wait leaves, if it took the folder from what may be the same
// fabric under its right name. The caller removes it once this fabric is known to exist.
std::filesystem::path mark_of_change(const Cluster& cluster, NodeId node, const KeyRing& keys);

// Takes the operator's word that the unmarked records of this machine's nodes are this fabric's,
// unless they name another. Or that those under another's mark are. Returns the folders that hold
// any.
using ReadOwnerIn =
    std::function<std::optional<uint64_t>(NodeId, const std::filesystem::path& state)>;
Result<std::vector<std::filesystem::path>> adopt_records(const Cluster& cluster, bool are_marked,
                                                         const ReadOwnerIn& read_owner_in);

}  // namespace weft
