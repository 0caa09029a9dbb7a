#pragma once

#include <memory>
#include <string>
#include <vector>

#include "core/control/store.h"
#include "core/topology/node_id.h"

namespace weft {

// The store of controllers with standbys, reached through etcd's JSON gateway.
//
// The leader is whoever holds PREFIX/leader under a lease. Every save is a transaction that first
// compares that lease, so etcd itself refuses a leader who was paused and has been replaced.
// The caller must already hold the port of `self`, which proves that its earlier incarnation is
// over.
//
// `former_prefix`, unless empty, is where release 0.1.0 would have kept this fabric. If there is a
// record there, it is read while there is none under `prefix`.
//
// Fabrics that differ only in their salts have one prefix. The first to save has PREFIX/config, and
// any other a key that ends in its `fabric_id`.
std::unique_ptr<ControlStore> make_etcd_store(const std::vector<std::string>& endpoints,
                                              const std::string& prefix,
                                              const std::string& former_prefix, NodeId self,
                                              uint64_t fabric_id);

}  // namespace weft
