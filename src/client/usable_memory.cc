#include "client/usable_memory.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <functional>
#include <numeric>
#include <span>

#include "io/descriptor.h"

namespace weft::clients {
namespace {

// Below this it is quicker to ask about every page than about their mapping.
constexpr uint64_t kLeastBytesForOneQuery = 512 << 10;

// Linux 6.11's procmap_query, which older headers lack.
struct MappingQuery {
  uint64_t size = sizeof(MappingQuery);
  uint64_t query_flags = 0;
  uint64_t address = 0;
  uint64_t start = 0;
  uint64_t end = 0;
  uint64_t flags = 0;
  uint64_t page_size = 0;
  uint64_t offset = 0;
  uint64_t inode = 0;
  uint64_t device = 0;
  std::array<uint64_t, 3> name_and_build_id{};
};
constexpr auto kQueryMapping = _IOWR('f', 17, MappingQuery);

// The pages of a file can fail one by one, as where its disk is full.
bool is_one_anonymous_mapping(std::span<std::byte> memory) {
  const Descriptor maps(open("/proc/self/maps", O_RDONLY | O_CLOEXEC));
  MappingQuery query{.address = reinterpret_cast<uintptr_t>(memory.data())};
  return ioctl(maps.get(), kQueryMapping, &query) == 0 && query.device == 0 &&
         query.end - query.address >= memory.size();
}

std::byte* page_of(std::byte* byte) {
  return byte - reinterpret_cast<uintptr_t>(byte) % page_bytes();
}

// A guard page from MADV_GUARD_INSTALL does not split its mapping, but is never resident.
bool is_resident(std::span<std::byte> memory) {
  std::array<unsigned char, 4096> states;
  const uint64_t page = page_bytes();
  std::span left(page_of(memory.data()), memory.data() + memory.size());
  while (!left.empty()) {
    const size_t bytes = std::min<size_t>(left.size(), states.size() * page);
    if (mincore(left.data(), bytes, states.data()) != 0) return false;
    const std::span pages(states.data(), (bytes + page - 1) / page);
    if (std::reduce(pages.begin(), pages.end(), 1, std::bit_and()) == 0) return false;
    left = left.subspan(bytes);
  }
  return true;
}

}  // namespace

uint64_t page_bytes() {
  return static_cast<uint64_t>(sysconf(_SC_PAGESIZE));
}

// To ask for every page costs up to two thirds of the copy, so one may stand for its whole mapping.
// New memory is still asked for whole, which is quicker than a fault for each page.
bool is_usable(std::byte* data, uint64_t bytes, bool for_writing) {
  if (bytes >= kLeastBytesForOneQuery && is_one_anonymous_mapping({data, bytes}) &&
      is_resident({data, bytes})) {
    bytes = 1;
  }
  std::byte* const start = page_of(data);
  const int advice = for_writing ? MADV_POPULATE_WRITE : MADV_POPULATE_READ;
  // Before Linux 5.14 even an empty range is refused, and the pointer has to be believed.
  return madvise(start, data - start + bytes, advice) == 0 || madvise(nullptr, 0, advice) != 0;
}

}  // namespace weft::clients
