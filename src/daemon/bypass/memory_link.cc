#include "daemon/bypass/memory_link.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "io/huge_pages.h"
#include "io/local_socket.h"

namespace weft::bypass {
namespace {

// More than a host can hold, with all its rings full. Buffers that are never used cost no memory.
constexpr uint32_t kBuffersPerHost = 4 * kReceiveSlots;
constexpr uint32_t kBuffersInSwitches = 16384;

constexpr size_t kMostHugePages = 20;  // Enough for two hosts.

}  // namespace

void WakeRequest::serve(const Descriptor& socket) {
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (is_set_.load(std::memory_order_relaxed) && is_set_.exchange(false)) {
    clients::send_message(socket.get(), "!");
  }
}

bool take_wake_ups(const Descriptor& socket) {
  std::array<char, 1> message;
  return clients::receive_message(socket.get(), message).transfer != clients::Transfer::kClosed;
}

// An odd number of lines spreads the frames' headers over all of a cache's sets.
LinkMemory::LinkMemory(int hosts, int mtu)
    : first_buffer_(hosts * sizeof(LinkRings)),
      stride_(((kFrameOffset + sizeof(EthernetHeader) + mtu + kCacheLine - 1) / kCacheLine | 1) *
              kCacheLine),
      buffers_(hosts * kBuffersPerHost + kBuffersInSwitches) {}

Result<Descriptor> LinkMemory::create(int hosts, int mtu) {
  Descriptor file(memfd_create("weft-frames", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (ftruncate(file.get(), static_cast<off_t>(LinkMemory(hosts, mtu).size())) != 0 ||
      fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL) != 0) {
    return system_error("cannot make memory to share with the hosts");
  }
  return file;
}

Result<std::unique_ptr<LinkMemory>> LinkMemory::map(const Descriptor& file, int hosts, int mtu) {
  std::unique_ptr<LinkMemory> memory(new LinkMemory(hosts, mtu));
  struct stat status {};
  if (fstat(file.get(), &status) != 0 || status.st_size != static_cast<off_t>(memory->size())) {
    return Error{ErrorCode::kInvalid, "the switches were started under another cluster file"};
  }
  void* const start = map_for_huge_pages(file.get(), 0, memory->size(), PROT_READ | PROT_WRITE);
  if (start == MAP_FAILED) return system_error("cannot map the switches' memory");
  memory->start_ = static_cast<std::byte*>(start);
  madvise(start, memory->size(), MADV_DONTDUMP);
  return memory;
}

void LinkMemory::ask_for_huge_pages() const {
  const size_t bytes = std::min(size() / kHugePageBytes, kMostHugePages) * kHugePageBytes;
  madvise(start_, bytes, MADV_POPULATE_WRITE);
  collapse_into_huge_pages({start_, bytes});
}

LinkMemory::~LinkMemory() {
  if (start_ != nullptr) munmap(start_, size());
}

}  // namespace weft::bypass
