#pragma once

#include <memory>

#include "io/descriptor.h"

// Closes the sources that had to be opened among the application's descriptors: see SourceTable.
//
// To close any descriptor of a file releases all of the process's POSIX locks on it, on which a
// database may rely. So it is kept while the application has the file open, and is tried again at
// later closings.
namespace weft::clients {

// An empty descriptor. Whatever it holds in the end is closed by a side process, or kept.
std::shared_ptr<Descriptor> make_source_descriptor();

void mark_as_source(const Descriptor& file);

// Tries all those that were kept again, for when no later closing may come.
void close_unlocked_sources();

}  // namespace weft::clients
