// Keeps the daemon from buffers that it has in place, as when it is frozen and may yet wake.

#include <sys/mman.h>

#include <algorithm>
#include <cstring>
#include <set>

#include "client/arena.h"
#include "client/usable_memory.h"

namespace weft::clients {
namespace {

// Other threads see the old pages or the new, and never a gap.
void move_pages(void* from, uint64_t bytes, void* to) {
  WEFT_CHECK(mremap(from, bytes, bytes, MREMAP_MAYMOVE | MREMAP_FIXED, to) == to);
}

// A private view follows its file until it is written. But mlockall() makes the kernel copy every
// page at once, and those copies are stale by now.
void move_view(void* view, uint64_t bytes, void* to) {
  munlock(view, bytes);
  madvise(view, bytes, MADV_DONTNEED);
  move_pages(view, bytes, to);
}

void* map_zeros(void* address, uint64_t bytes, int flags) {
  return mmap(address, bytes, PROT_READ | PROT_WRITE, flags | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
}

}  // namespace

// A block that the process may not have as private memory stays shared. Only what operations use
// of it is then moved, to shared memory that the daemon does not have.
void Arena::withdraw(const InUse& in_use) {
  if (withdrawn_) return;
  collapser_ = nullptr;
  release_spares();
  withdrawn_ = true;
  for (auto& [offset, block] : blocks_) {
    if (block.pins > 0 && block.is_shared) block.is_shared = !make_private(offset, block);
  }
  // A copy of these would lose what other threads write to them meanwhile.
  for (auto& [offset, guard] : guards_) {
    if (guard.users == 0 || !is_shared({offset, page_bytes()})) continue;
    move_view(guard.view.release(), page_bytes(), address_of(offset));
  }
  std::set<std::pair<uint64_t, uint64_t>> copied;
  for (const Extent input : in_use.inputs) {
    const Extent pages = unshared_pages(input);
    if (is_shared(input) && pages.bytes > 0 && copied.emplace(pages.offset, pages.bytes).second) {
      replace_with_copy(pages);
    }
  }
  for (const Extent output : in_use.outputs) detach(output);
}

bool Arena::withdraw_buffers(const InUse& in_use) {
  std::map<uint64_t, int> uses;  // By block.
  for (const std::vector<Extent>* extents : {&in_use.inputs, &in_use.outputs}) {
    for (const Extent extent : *extents) ++uses[block_at(extent.offset)->first];
  }
  for (const auto& [offset, count] : uses) {
    if (blocks_.at(offset).uses_in_place != count) return false;
  }
  for (const auto& [offset, count] : uses) {
    Block& block = blocks_.at(offset);
    if (block.is_shared && !make_private(offset, block)) return false;
    block.is_shared = false;
  }
  for (const Extent output : in_use.outputs) detach(output);
  return true;
}

bool Arena::withdraw_input(Extent input, const InUse& all) {
  InUse in_buffer;
  std::ranges::copy_if(all.inputs, std::back_inserter(in_buffer.inputs), [&](Extent each) {
    return block_at(each.offset) == block_at(input.offset);
  });
  return !is_shared(input) || withdraw_buffers(in_buffer);
}

// A private mapping of the same file keeps every address and byte, and copies a page when it is
// next written. Made in place, it would be granted even if it left the process no memory at all.
bool Arena::make_private(uint64_t offset, Block& block) const {
  void* const address = address_of(offset);
  if (block.reserve == nullptr && !is_rationed()) {
    return mmap(address, block.reserved, PROT_READ | PROT_WRITE,
                MAP_PRIVATE | MAP_FIXED | MAP_NORESERVE, descriptor(), offset) == address;
  }
  if (block.reserve == nullptr) block.reserve = map_privately(offset, block.reserved);
  if (block.reserve == nullptr) return false;
  move_view(block.reserve.release(), block.reserved, address);
  return true;
}

bool Arena::is_shared(Extent extent) const {
  return std::prev(blocks_.upper_bound(extent.offset))->second.is_shared;
}

// Nobody may be writing to them.
void Arena::replace_with_copy(Extent pages) const {
  void* const copy = map_zeros(nullptr, pages.bytes, MAP_SHARED);
  WEFT_CHECK(copy != MAP_FAILED);
  std::memcpy(copy, address_of(pages.offset), pages.bytes);
  move_pages(copy, pages.bytes, address_of(pages.offset));
}

// A private page follows the file until it is first written. The pages at the ends hold other bytes
// too, so a write makes copies of them. Those between are replaced, which takes no time or memory.
void Arena::detach(Extent output) const {
  for (const std::optional<uint64_t> page : shared_end_pages(output)) {
    if (!page) continue;
    const uint64_t offset = std::max(*page, output.offset);
    *static_cast<volatile std::byte*>(address_of(offset)) = std::byte{0};
  }
  const Extent pages = unshared_pages(output);
  if (pages.bytes == 0) return;
  void* const address = address_of(pages.offset);
  if (!is_shared(output) && map_zeros(address, pages.bytes, MAP_PRIVATE | MAP_FIXED) == address) {
    return;
  }
  WEFT_CHECK(map_zeros(address, pages.bytes, MAP_SHARED | MAP_FIXED) == address);
}

}  // namespace weft::clients
