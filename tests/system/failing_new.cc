// Preloaded, it lets a thread make one of its own coming allocations fail.

#include <cstdlib>
#include <new>

namespace {

thread_local int allocations_until_failure = 0;

}  // namespace

// Zero means none. Returns how far off the last one still was.
extern "C" int fail_allocation(int nth) {
  const int left = allocations_until_failure;
  allocations_until_failure = nth;
  return left;
}

void* operator new(std::size_t bytes) {
  const bool fails = allocations_until_failure > 0 && --allocations_until_failure == 0;
  void* const block = fails ? nullptr : std::malloc(bytes);
  if (block == nullptr) throw std::bad_alloc();
  return block;
}
