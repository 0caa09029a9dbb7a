#pragma once

namespace weft {

[[noreturn]] void check_failed(const char* condition, const char* file, int line);

}  // namespace weft

// For our own bugs only, and on in every build. Nothing that a peer, a packet, a client or a disk
// does may trip one.
#define WEFT_CHECK(condition) \
  (__builtin_expect(!!(condition), 1) ? void() : weft::check_failed(#condition, __FILE__, __LINE__))
