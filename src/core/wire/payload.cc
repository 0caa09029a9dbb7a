#include "core/wire/payload.h"

#include <algorithm>
#include <new>

namespace weft {
namespace {

// One allocation holds the block and, straight after it, the bytes.
class HeapBlock final : public Block {
  void recycle() override { ::operator delete(this); }
};

}  // namespace

Payload Payload::allocate(size_t size, std::byte*& bytes) {
  auto* block = new (::operator new(sizeof(HeapBlock) + size)) HeapBlock;
  bytes = reinterpret_cast<std::byte*>(block + 1);
  return {bytes, block};
}

Payload Payload::copy_of(std::span<const std::byte> bytes) {
  std::byte* copy = nullptr;
  Payload payload = allocate(bytes.size(), copy);
  std::copy(bytes.begin(), bytes.end(), copy);  // g++ 12 makes ranges::copy go byte by byte.
  return payload;
}

}  // namespace weft
