#pragma once

#include <sys/mman.h>
#include <unistd.h>

#include <cstring>

#include "core/base/check.h"
#include "io/descriptor.h"
#include "io/huge_pages.h"

namespace weft {

// Zeros, in the pages that Weft's tensors have once they have been used twice. It is never freed.
inline std::byte* tensor_memory(size_t bytes) {
  const Descriptor file(memfd_create("tensor", MFD_CLOEXEC));
  WEFT_CHECK(ftruncate(file.get(), static_cast<off_t>(bytes)) == 0);
  void* const start = map_for_huge_pages(file.get(), 0, bytes, PROT_READ | PROT_WRITE);
  WEFT_CHECK(start != MAP_FAILED);
  const std::span memory(static_cast<std::byte*>(std::memset(start, 0, bytes)), bytes);
  collapse_into_huge_pages(memory);
  return memory.data();
}

}  // namespace weft
