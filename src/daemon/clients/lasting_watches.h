#pragma once

#include <filesystem>
#include <set>

#include "io/descriptor.h"

// Only a watch of inotify tells when a tenant's memory is gone, and none can be added without the
// memory's descriptor. So a small process holds one instance of inotify for a host's daemons in
// turn. It ends once no daemon runs and nothing is watched.
namespace weft::clients {

// Takes the instance from the process at this socket, which it starts if there is none. Before
// there are threads.
void join_lasting_watches(const std::filesystem::path& socket);

// That instance, or without it a new one. It never blocks.
Descriptor take_lasting_watches();

// The watches of an instance that have not ended.
std::set<int> list_watches(const Descriptor& inotify);

}  // namespace weft::clients
