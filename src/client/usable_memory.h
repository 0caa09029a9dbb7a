#pragma once

#include <cstddef>
#include <cstdint>

namespace weft::clients {

// A bad pointer must be an error, and not a crash, so the kernel is asked before each copy.
bool is_usable(std::byte* data, uint64_t bytes, bool for_writing);

uint64_t page_bytes();

}  // namespace weft::clients
