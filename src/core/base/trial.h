#pragma once
#include <cstddef>
#include <cstdlib>
namespace weft {
inline int xenv(const char* n, int d) { return getenv(n) ? atoi(getenv(n)) : d; }
struct Pending { std::byte* to; const std::byte *first, *second; };
struct Pendings { Pending all[64]; unsigned head, tail; bool on; };
inline thread_local constinit Pendings g_pending __attribute__((tls_model("initial-exec"))) {};
}
