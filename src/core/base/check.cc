#include "core/base/check.h"

#include <cstdio>
#include <cstdlib>

namespace weft {

void check_failed(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "weft: a bug in weft itself: %s is false at %s:%d\n", condition, file, line);
  std::abort();
}

}  // namespace weft
