#include "lab/testbed/nodes/shared_tables.h"

#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <bit>

namespace weft {
namespace {

off_t size_for(size_t nodes) {
  return static_cast<off_t>(sizeof(FaultTable) + sizeof(CoreWaitMeter) + nodes * sizeof(NodeStats));
}

}  // namespace

FaultEntry FaultEntry::of(const Fault& fault, Instant origin) {
  const Duration shift = origin.time_since_epoch();
  FaultEntry entry{.is_used = true,
                   .kind = fault.kind,
                   .link_count = static_cast<int>(fault.links.size()),
                   .node = fault.node,
                   .at = fault.at + shift,
                   .until = fault.until == kForever ? kForever : fault.until + shift,
                   .share = fault.share,
                   .period = fault.period,
                   .delay = fault.delay,
                   .over = fault.over,
                   .data_only = fault.data_only,
                   .by_size = fault.by_size,
                   .burst = fault.burst};
  WEFT_CHECK(fault.links.size() <= entry.links.size());
  std::ranges::copy(fault.links, entry.links.begin());
  return entry;
}

Fault FaultEntry::to_fault() const {
  return {.kind = kind,
          .links = {links.begin(), links.begin() + link_count},
          .node = node,
          .at = at,
          .until = until,
          .share = share,
          .period = period,
          .delay = delay,
          .over = over,
          .data_only = data_only,
          .by_size = by_size,
          .burst = burst};
}

void Measurements::take(const LinkMeasures& measures) {
  longest_overload = measures.longest_overload;
  peak_load = measures.peak_load;
  for (const auto& [id, packets] : measures.packets_hit) packets_hit[id] = packets;
  for (const auto& [id, packets] : measures.data_packets_hit) data_packets_hit[id] = packets;
  for (const auto& [id, time] : measures.last_packet) last_packet[id] = time.time_since_epoch();
}

void Counts::add(const Counts& other, int sign) {
  using Words = std::array<uint64_t, sizeof(Counts) / sizeof(uint64_t)>;
  auto words = std::bit_cast<Words>(*this);
  const auto others = std::bit_cast<Words>(other);
  for (size_t index = 0; index < words.size(); ++index) words[index] += sign * others[index];
  *this = std::bit_cast<Counts>(words);
}

Result<std::unique_ptr<SharedTables>> SharedTables::create(size_t nodes) {
  Descriptor memory(memfd_create("weft-testbed", MFD_CLOEXEC));
  if (!memory.is_open() || ftruncate(memory.get(), size_for(nodes)) != 0) {
    return system_error("cannot make memory to share with the nodes");
  }
  return attach(std::move(memory), nodes);
}

Result<std::unique_ptr<SharedTables>> SharedTables::attach(Descriptor memory, size_t nodes) {
  struct stat file {};
  if (fstat(memory.get(), &file) != 0 || file.st_size != size_for(nodes)) {
    return Error{ErrorCode::kInvalid,
                 "a node must be started by its launcher, under the cluster file that the launcher "
                 "read; run `weft start`"};
  }
  const auto size = static_cast<size_t>(file.st_size);
  void* bytes = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, memory.get(), 0);
  if (bytes == MAP_FAILED) return system_error("cannot map the launcher's memory");
  return std::unique_ptr<SharedTables>(
      new SharedTables(std::move(memory), {static_cast<std::byte*>(bytes), size}));
}

SharedTables::~SharedTables() {
  munmap(bytes_.data(), bytes_.size());
}

}  // namespace weft
