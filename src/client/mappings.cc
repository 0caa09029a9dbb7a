#include "client/mappings.h"

#include <fmt/core.h>
#include <sys/mman.h>

#include "client/address_space.h"
#include "io/descriptor.h"
#include "io/huge_pages.h"

namespace weft::clients {
namespace {

constexpr uint64_t kLargestSmallBlock = 4 << 20;
constexpr uint64_t kWindowBytes = 16 << 20;
constexpr uint64_t kMostIdleBytes = 1 << 30;

// Windows overlap, so that each holds every small block that begins in it.
Extent mapping_for(Extent block) {
  if (block.bytes > kLargestSmallBlock) return block;
  return {block.offset - block.offset % kWindowBytes, kWindowBytes + kLargestSmallBlock};
}

}  // namespace

Mappings::~Mappings() {
  idle_.splice(idle_.end(), used_);
  for (const Mapping& mapping : idle_) munmap(mapping.address, mapping.extent.bytes);
}

Result<std::byte*> Mappings::acquire(Extent block) {
  const Extent extent = mapping_for(block);
  const Key key(extent.offset, extent.bytes);
  if (!by_extent_.contains(key)) {
    const auto map = [&] {
      return map_for_huge_pages(file_, extent.offset, extent.bytes, PROT_READ | PROT_WRITE);
    };
    void* address = map();
    if (address == MAP_FAILED) {
      unmap_idle(0, 0);
      address = map();
    }
    if (address == MAP_FAILED) {
      return system_error(
          fmt::format("cannot map {} bytes of shared memory (see ulimit -v)", extent.bytes));
    }
    madvise(address, extent.bytes, MADV_DONTDUMP);
    idle_.push_front({static_cast<std::byte*>(address), extent});
    idle_bytes_ += extent.bytes;
    by_address_[idle_.front().address] = idle_.begin();
    by_extent_[key] = idle_.begin();
  }
  const Position mapping = by_extent_.at(key);
  if (mapping->users++ == 0) {
    used_.splice(used_.end(), idle_, mapping);
    idle_bytes_ -= extent.bytes;
  }
  acquired_bytes_ += block.bytes;
  return mapping->address + (block.offset - extent.offset);
}

void Mappings::release(std::byte* address) {
  const Position mapping = std::prev(by_address_.upper_bound(address))->second;
  if (--mapping->users > 0) return;
  idle_.splice(idle_.begin(), used_, mapping);
  idle_bytes_ += mapping->extent.bytes;
  mapping->idle_since = acquired_bytes_;
  if (idle_bytes_ > kMostIdleBytes) {
    unmap_idle(kMostIdleBytes, is_short_of_addresses() ? 0 : kRotatedBytes);
  }
}

void Mappings::unmap_idle(uint64_t most_bytes, uint64_t least_age) {
  for (; idle_bytes_ > most_bytes; idle_.pop_back()) {
    const auto& [address, extent, users, idle_since] = idle_.back();
    if (acquired_bytes_ - idle_since < least_age) return;
    munmap(address, extent.bytes);
    by_address_.erase(address);
    by_extent_.erase({extent.offset, extent.bytes});
    idle_bytes_ -= extent.bytes;
  }
}

std::optional<uint64_t> Mappings::offset_of(const void* pointer) const {
  const auto next = by_address_.upper_bound(static_cast<const std::byte*>(pointer));
  if (next == by_address_.begin()) return std::nullopt;
  const Mapping& mapping = *std::prev(next)->second;
  const uint64_t distance =
      reinterpret_cast<uintptr_t>(pointer) - reinterpret_cast<uintptr_t>(mapping.address);
  if (distance >= mapping.extent.bytes) return std::nullopt;
  return mapping.extent.offset + distance;
}

}  // namespace weft::clients
