#pragma once

#include <cstdint>
#include <string_view>

namespace weft {

// XXH3's 64 bits, which are the same on every machine. They guard against accidents, not malice.
uint64_t hash_of(std::string_view bytes, uint64_t seed = 0);

}  // namespace weft
