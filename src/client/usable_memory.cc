#include "client/usable_memory.h"

#include <fcntl.h>
#include <linux/futex.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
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

// Has the kernel read a word of each page, or atomically add nothing to it. That changes no byte,
// whatever other threads do, and where we would crash it gives an error.
bool can_touch_pages(std::byte* start, uint64_t bytes, bool for_writing) {
  constexpr int kAddNothing = FUTEX_OP(FUTEX_OP_ADD, 0, FUTEX_OP_CMP_LT, 0);
  const uint64_t page = page_bytes();
  uint32_t unused = 0;
  for (uint64_t offset = 0; offset < bytes; offset += page) {
    std::byte* const word = start + offset;
    const int64_t result =
        for_writing
            ? syscall(SYS_futex, &unused, FUTEX_WAKE_OP_PRIVATE, 0, nullptr, word, kAddNothing)
            : syscall(SYS_futex, word, FUTEX_CMP_REQUEUE_PRIVATE, 0, nullptr, &unused, 0);
    if (result < 0 && errno == EFAULT) return false;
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
  bytes += data - start;
  // The kernel populates neither secret memory nor a driver's, and before Linux 5.14 nothing.
  return madvise(start, bytes, advice) == 0 || can_touch_pages(start, bytes, for_writing);
}

}  // namespace weft::clients
