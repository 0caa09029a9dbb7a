#include "client/new_pages.h"

#include <sys/mman.h>

#include <algorithm>

#include "io/huge_pages.h"

namespace weft::clients {

NewPages::NewPages(std::span<std::byte> memory)
    : memory_(memory), is_begun_(memory.empty() ? 0 : index_of(&memory.back()) + 1) {}

size_t NewPages::index_of(const std::byte* byte) const {
  return reinterpret_cast<uintptr_t>(byte) / kHugePageBytes -
         reinterpret_cast<uintptr_t>(memory_.data()) / kHugePageBytes;
}

std::span<std::byte> NewPages::page_at(size_t index) const {
  const size_t before = reinterpret_cast<uintptr_t>(memory_.data()) % kHugePageBytes;
  const size_t start = std::max(index * kHugePageBytes, before) - before;
  const size_t end = std::min((index + 1) * kHugePageBytes - before, memory_.size());
  return memory_.subspan(start, end - start);
}

// This is only for speed: whatever the kernel refuses is left to faults.
void NewPages::fill(std::span<std::byte> bytes) {
  if (is_begun_.empty() || bytes.empty()) return;
  for (size_t index = index_of(&bytes.front()); index <= index_of(&bytes.back()); ++index) {
    if (is_begun_[index].exchange(true)) continue;
    const std::span<std::byte> page = page_at(index);
    if (page.size() == kHugePageBytes) {
      // The kernel collapses only a stretch that has at least one page.
      madvise(page.data(), 1, MADV_POPULATE_WRITE);
      collapse_into_huge_pages(page);
    }
    madvise(page.data(), page.size(), MADV_POPULATE_WRITE);
  }
}

void NewPages::fill_next(size_t most, Copiers::Team team) {
  std::vector<std::span<std::byte>> pages;
  for (size_t index = 0; index < is_begun_.size() && pages.size() < most; ++index) {
    if (!is_begun_[index]) pages.push_back(page_at(index));
  }
  team.run(pages.size(), pages.size() * kHugePageBytes, [&](size_t index) {
    fill(pages[index]);
    return true;
  });
}

bool NewPages::has_unfilled() const {
  return std::any_of(is_begun_.rbegin(), is_begun_.rend(), [](const auto& each) { return !each; });
}

}  // namespace weft::clients
