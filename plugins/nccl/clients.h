#pragma once

#include <memory>
#include <weft/weft.hpp>

// The process's connections to its daemon.
namespace weft::nccl {

// Room in a client for the groups of one of NCCL's connections. Copies share it.
using Lease = std::shared_ptr<Client>;

// Connects again if every client is full or broken, and then waits for a daemon that is down.
Lease lease_client();

// How long a host may be unreachable before what waits for it fails. Throws if that is set wrongly.
double unreachable_seconds();

// With the plugin's timeouts.
Group join(Client& client, const weft_group_id& id, int rank, const std::vector<int>& hosts);

// Bytes pass through these, because NCCL frees its own buffers before it closes what has failed.
Buffer<std::byte> allocate(Client& client, size_t bytes);

}  // namespace weft::nccl
