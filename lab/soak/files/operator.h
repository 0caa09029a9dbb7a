#pragma once

#include "lab/sim/memory_disk.h"
#include "lab/soak/plan.h"

namespace weft::soak {

// The host on which a step is taken.
HostId host_of(const SharedName& name, const FileStep& step);

// Carries out a step that is not a request, on the disk of that host and behind its daemon's back.
// It knows only the layout that docs/files.md gives. Returns whether there was anything to do.
bool interfere(const Plan& plan, const SharedName& name, const FileStep& step, MemoryDisk& disk);

}  // namespace weft::soak
