#include "client/arena.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <fstream>

#include "client/undo.h"
#include "client/usable_memory.h"
#include "core/base/rounding.h"

namespace weft::clients {
namespace {

// The largest page size of any processor that we run on.
constexpr uint64_t kPageBytes = 64 << 10;

constexpr uint64_t kTableBytes = round_up(sizeof(SlotTable), kPageBytes);

// Each is a mapping, of which a process may have about 65,000, and counts as a page of private
// memory.
constexpr size_t kMostGuards = 4096;
constexpr size_t kMostIdleGuards = 1024;

// For prepare_workspace(). A call on a larger buffer lasts too long for its faults to matter.
constexpr uint64_t kLeastBufferPrepared = 32 << 20;
constexpr uint64_t kMostBufferPrepared = 1 << 30;
constexpr uint64_t kMostBytesPrepared = 40 << 20;  // What a sliced all-reduce touches.
constexpr Duration kLongestPreparation = 60s;

rlim_t limit_on(int resource) {
  rlimit limit{};
  return getrlimit(resource, &limit) == 0 ? limit.rlim_cur : RLIM_INFINITY;
}

// The kernel counts shared memory as a file, and kills a process that writes one past its limit.
Status check_file_size_limit() {
  if (limit_on(RLIMIT_FSIZE) >= kClientMemoryBytes) return {};
  return Error{ErrorCode::kUnavailable,
               "a client's shared memory counts as a file of 64 GiB, which is more than this "
               "process may make: raise the limit (ulimit -f)"};
}

bool never_overcommits() {
  constexpr int kNeverOvercommit = 2;
  int policy = 0;
  std::ifstream("/proc/sys/vm/overcommit_memory") >> policy;
  return policy == kNeverOvercommit;
}

Error full(uint64_t bytes) {
  return {ErrorCode::kUnavailable,
          fmt::format("no room for {} bytes in the client's 64 GiB of shared memory: free some "
                      "buffers, or keep fewer operations in flight",
                      bytes)};
}

}  // namespace

Result<Arena> Arena::create() {
  if (const Status allowed = check_file_size_limit(); !allowed) return allowed.error();
  Descriptor file(memfd_create("weft", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file.is_open() || ftruncate(file.get(), kClientMemoryBytes) != 0 ||
      fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL) != 0) {
    return system_error("cannot make shared memory");
  }
  Arena arena(std::move(file));
  const Status mapped = arena.map(arena.blocks_.emplace(0, Block{kTableBytes}).first);
  if (!mapped) return mapped.error();
  arena.table_ = reinterpret_cast<SlotTable*>(arena.address_of(0));
  // The daemon writes to these pages before its welcome, and would count a hole against a tenant.
  arena.table().must_allocate_loans = 0;
  std::fill(reinterpret_cast<std::byte*>(&arena.table().device),
            arena.address_of(SlotTable::kSlotsOffset), std::byte{});
  return arena;
}

Arena::Arena(Descriptor file)
    : file_(std::make_shared<Descriptor>(std::move(file))),
      mappings_(descriptor()),
      never_overcommits_(never_overcommits()),
      offsets_(kTableBytes, kClientMemoryBytes) {}

Status Arena::map(Blocks::iterator block) {
  auto& [offset, contents] = *block;
  if (contents.address != nullptr) return {};
  Result<std::byte*> address = mappings_.acquire({offset, contents.reserved});
  if (!address) {
    release_spares();
    address = mappings_.acquire({offset, contents.reserved});
  }
  if (!address) return address.error();
  contents.address = *address;
  return {};
}

std::byte* Arena::address_of(uint64_t offset) const {
  const auto& [start, block] = *std::prev(blocks_.upper_bound(offset));
  return block.address + (offset - start);
}

Result<void*> Arena::allocate(uint64_t bytes, Contents wanted) {
  if (bytes > kClientMemoryBytes) return full(bytes);
  bytes = std::max<uint64_t>(bytes, 1);
  Result<Blocks::iterator> block =
      wanted == Contents::kZeros ? reserve(round_up(bytes, kPageBytes)) : take(bytes, Use::kWhole);
  if (!block) return block.error();
  if (const Status mapped = map(*block); !mapped) {
    release(*block);
    return mapped.error();
  }
  auto& [offset, contents] = **block;
  // What withdraw() would like, and might be refused, is taken now.
  if (is_rationed()) {
    contents.reserve = map_privately(offset, contents.reserved);
    if (contents.reserve == nullptr) {
      release(*block);
      return Error{ErrorCode::kUnavailable,
                   fmt::format("a buffer of {} bytes is more than this process may have: raise the "
                               "limit (ulimit -d, or vm.overcommit_memory), or free some buffers",
                               bytes)};
    }
  }
  contents.allocated = bytes;
  if (wanted == Contents::kZeros) largest_buffer_ = std::max(largest_buffer_, bytes);
  return static_cast<void*>(contents.address);
}

bool Arena::is_rationed() const {
  return never_overcommits_ || limit_on(RLIMIT_DATA) != RLIM_INFINITY;
}

Arena::PrivateView Arena::map_privately(uint64_t offset, uint64_t bytes) const {
  void* const view = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_NORESERVE,
                          descriptor(), offset);
  if (view == MAP_FAILED) return nullptr;
  madvise(view, bytes, MADV_DONTDUMP);
  return {view, Unmap{bytes}};
}

void Arena::Unmap::operator()(void* view) const {
  munmap(view, bytes);
}

Result<uint64_t> Arena::free(void* buffer) {
  const auto block = blocks_.find(mappings_.offset_of(buffer).value_or(0));
  if (block == blocks_.end() || block->second.allocated == 0 || block->second.is_freed ||
      block->second.address != buffer) {
    return Error{ErrorCode::kInvalid,
                 "this buffer did not come from this client's weft_alloc, or is already freed"};
  }
  if (block->second.pins > 0) {
    return Error{ErrorCode::kInvalid,
                 "an operation still uses this buffer: wait for its request before freeing it"};
  }
  const uint64_t bytes = block->second.allocated;
  block->second.is_freed = true;
  finish_freeing(block);
  return bytes;
}

void Arena::finish_freeing(Blocks::iterator block) {
  Block& contents = block->second;
  if (!contents.is_freed || contents.uses_in_place > 0) return;
  contents.is_freed = false;
  contents.allocated = 0;
  contents.reserve = nullptr;
  give_back({block->first, contents.reserved});
}

Result<std::optional<Extent>> Arena::find(const void* pointer, uint64_t bytes) const {
  const std::optional<uint64_t> mapped = mappings_.offset_of(pointer);
  if (!mapped) return std::optional<Extent>();
  const uint64_t offset = *mapped;
  const auto& [start, block] = *std::prev(blocks_.upper_bound(offset));
  if (offset - start >= block.allocated || block.is_freed || address_of(offset) != pointer) {
    return Error{ErrorCode::kInvalid, "a buffer given to this operation has been freed"};
  }
  const uint64_t room = block.allocated - (offset - start);
  if (bytes > room) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("this operation needs a buffer of {} bytes, and was given one of {}",
                             bytes, room)};
  }
  return std::optional(Extent{offset, bytes});
}

Result<std::optional<Extent>> Arena::pin(const void* pointer, uint64_t bytes) {
  Result<std::optional<Extent>> found = find(pointer, bytes);
  if (found && *found) ++block_at((*found)->offset)->second.pins;
  return found;
}

void Arena::unpin(Extent extent) {
  --block_at(extent.offset)->second.pins;
}

// The pages in which the application has no other bytes.
Extent Arena::unshared_pages(Extent extent) const {
  const auto& [start, block] = *std::prev(blocks_.upper_bound(extent.offset));
  const uint64_t first = round_up(extent.offset, page_bytes());
  uint64_t end = extent.offset + extent.bytes;
  if (end == start + block.allocated) end = round_up(end, page_bytes());
  end -= end % page_bytes();
  return {first, end > first ? end - first : 0};
}

// The offsets of the first page and the last, if it has. They may be the same.
std::array<std::optional<uint64_t>, 2> Arena::shared_end_pages(Extent extent) const {
  const Extent own = unshared_pages(extent);
  const auto page_of = [&](uint64_t offset) -> std::optional<uint64_t> {
    if (offset >= own.offset && offset < own.offset + own.bytes) return std::nullopt;
    return offset - offset % page_bytes();
  };
  return {page_of(extent.offset), page_of(extent.offset + extent.bytes - 1)};
}

bool Arena::guard_ends(Extent extent) {
  if (!is_shared(extent)) return false;
  if (idle_guards_ > kMostIdleGuards) {
    std::erase_if(guards_, [](const auto& entry) { return entry.second.users == 0; });
    idle_guards_ = 0;
  }
  const auto pages = shared_end_pages(extent);
  for (const std::optional<uint64_t> page : pages) {
    if (!page || guards_.contains(*page)) continue;
    if (guards_.size() >= kMostGuards) return false;
    PrivateView view = map_privately(*page, page_bytes());
    if (view == nullptr) return false;
    guards_.emplace(*page, Guard{std::move(view)});
    ++idle_guards_;
  }
  for (const std::optional<uint64_t> page : pages) {
    if (page && guards_.at(*page).users++ == 0) --idle_guards_;
  }
  ++block_at(extent.offset)->second.uses_in_place;
  return true;
}

void Arena::release_ends(Extent extent) {
  for (const std::optional<uint64_t> page : shared_end_pages(extent)) {
    if (page && --guards_.at(*page).users == 0) ++idle_guards_;
  }
  --block_at(extent.offset)->second.uses_in_place;
  finish_freeing(block_at(extent.offset));
}

Result<Extent> Arena::borrow(uint64_t bytes, Use use) {
  const Result<Blocks::iterator> block = take(bytes, use);
  if (!block) return block.error();
  return Extent{(*block)->first, bytes};
}

Result<Arena::Mapped> Arena::borrow_mapped(uint64_t bytes, Use use) {
  if (const std::optional<uint64_t> part = use == Use::kWhole ? take_part(bytes) : std::nullopt) {
    return Mapped{{*part, bytes}, {address_of(*part), bytes}};
  }
  const Result<Blocks::iterator> block = take(bytes, use);
  if (!block) return block.error();
  Undo drop([&] { release(*block); });
  if (const Status mapped = map(*block); !mapped) return mapped.error();
  auto& [offset, contents] = **block;
  if (use == Use::kPinned && contents.device_pin == nullptr) {
    contents.device_pin =
        std::make_unique<DevicePin>(*pinning_, std::span(contents.address, contents.reserved));
  }
  drop.cancel();
  const bool is_new = !contents.is_spare && table().must_allocate_loans == 0 && use != Use::kPinned;
  return Mapped{{offset, bytes}, {contents.address, bytes}, is_new, contents.device_pin.get()};
}

std::optional<uint64_t> Arena::take_part(uint64_t bytes) {
  if (withdrawn_ || bytes > kClientMemoryBytes) return std::nullopt;
  const uint64_t size = round_up(bytes, kPageBytes);
  Spares& spares = spares_for(Use::kWhole);
  for (auto& [start, parts] : divided_) {
    if (!spares.may_divide(blocks_.at(start).place.front(), size)) continue;
    const uint64_t whole = blocks_.at(start).reserved;
    uint64_t gap = start;
    for (auto part = parts.begin(); part != parts.end() && part->first - gap < size; ++part) {
      gap = part->first + part->second;
    }
    if (gap + size <= start + whole) return parts.emplace(gap, size).first->first;
  }

  Spares::Place place = spares.take_to_divide(size);
  if (place.empty()) return std::nullopt;
  const uint64_t start = place.front().block.offset;
  const auto block = blocks_.find(start);
  Undo drop([&] { release(block); });
  if (!map(block)) return std::nullopt;
  block->second.place = std::move(place);
  divided_.insert({start, {{start, size}}});
  drop.cancel();
  return start;
}

Result<Arena::Blocks::iterator> Arena::take(uint64_t bytes, Use use) {
  if (bytes > kClientMemoryBytes) return full(bytes);
  const uint64_t size = Spares::size_for(bytes, kPageBytes);
  Spares& spares = spares_for(use);
  Spares::Place place(1);
  std::optional<Extent> spare = withdrawn_ ? std::nullopt : spares.take(size);
  if (!spare && !withdrawn_ && use == Use::kWorkspace) spare = take_prepared(size);
  spares.note_need(spare ? spare->bytes : size, place);
  for (uint64_t freed = 0; !spare && freed <= size / 2;) {
    const std::optional<Extent> smaller = spares.take_superseded_by(size);
    if (!smaller) break;
    release(blocks_.find(smaller->offset));
    freed += smaller->bytes;
  }
  Result<Blocks::iterator> block = spare ? blocks_.find(spare->offset) : reserve(size);
  if (!block) return block;
  auto& [offset, contents] = **block;
  contents.use = use;
  place.front().block = {offset, contents.reserved};
  if (spare || spares.is_worth_keeping(size)) contents.place = std::move(place);
  return block;
}

bool Arena::may_prepare_workspace() const {
  return may_prepare_ && largest_buffer_ >= kLeastBufferPrepared &&
         largest_buffer_ <= kMostBufferPrepared;
}

void Arena::prepare_workspace() {
  if (!may_prepare_workspace()) return;
  may_prepare_ = false;
  const uint64_t buffer = round_up(largest_buffer_, 2 * kPageBytes);
  const Result<Blocks::iterator> block = reserve(4 * buffer + kMostBufferPrepared);
  if (!block) return;
  const uint64_t bytes = std::min(buffer / 2, kMostBytesPrepared);
  prepared_ = {*block, bytes};
  void* const view = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor(),
                          static_cast<off_t>((*block)->first));
  if (view == MAP_FAILED) return;
  madvise(view, bytes, MADV_POPULATE_WRITE);  // If it fails, the call is only slower.
  munmap(view, bytes);
}

std::optional<Extent> Arena::take_prepared(uint64_t size) {
  if (size >= kLeastBufferPrepared) may_prepare_ = false;  // That call pays for its own pages.
  if (!prepared_ || size < prepared_->bytes_with_pages) return std::nullopt;
  auto& [offset, block] = *prepared_->block;
  if (size > block.reserved) {
    release_prepared();
    return std::nullopt;
  }
  offsets_.shorten(offset, block.reserved = size);
  prepared_.reset();
  return Extent{offset, size};
}

void Arena::release_prepared() {
  if (prepared_) release(std::exchange(prepared_, std::nullopt)->block);
}

void Arena::give_back(Extent extent) {
  const auto block = block_at(extent.offset);
  Spares& spares = spares_for(block->second.use);
  if (const auto divided = divided_.find(block->first); divided != divided_.end()) {
    divided->second.erase(extent.offset);
    if (!divided->second.empty()) return;
    divided_.erase(divided);
  } else {
    spares.note_return(block->second.reserved, block->second.place);
  }
  if (block->second.place.empty() || withdrawn_ || !block->second.is_shared) return release(block);
  block->second.is_spare = true;
  spares.keep(block->second.place);
  if (const auto surplus = spares.take_surplus()) release(blocks_.find(surplus->offset));
}

void Arena::use_threads() {
  collapser_ = std::make_unique<PageCollapser>(descriptor());
  copiers_ = std::make_unique<Copiers>();
}

Copiers::Team Arena::copiers_for_one_of(size_t ranks) const {
  return copiers_ != nullptr ? copiers_->team_for_one_of(ranks) : Copiers::Team();
}

void Arena::note_lent(Extent extent) {
  if (collapser_ != nullptr) collapser_->note_lent(extent);
}

void Arena::note_returned(Extent extent) {
  if (collapser_ != nullptr) collapser_->note_returned(extent);
}

void Arena::trim(Instant now) {
  if (prepared_ && !prepared_->since) prepared_->since = now;
  if (prepared_ && now - *prepared_->since >= kLongestPreparation) release_prepared();
  for (Spares& spares : spares_) {
    spares.set_time(now);
    while (const std::optional<Extent> stale = spares.take_stale()) {
      release(blocks_.find(stale->offset));
    }
  }
}

void Arena::release_spares() {
  release_prepared();
  for (Spares& spares : spares_) {
    while (const std::optional<Extent> spare = spares.take_oldest()) {
      release(blocks_.find(spare->offset));
    }
  }
}

Result<Arena::Blocks::iterator> Arena::reserve(uint64_t bytes) {
  if (withdrawn_) {
    return Error{ErrorCode::kUnavailable, "this client has given up on its daemon: connect again"};
  }
  using enum AddressSpace::Reuse;
  const auto reuse = table().loans_count_for_good != 0 ? kSoon : kLate;
  std::optional<uint64_t> offset = offsets_.take(bytes, reuse);
  if (!offset) {
    release_spares();
    offset = offsets_.take(bytes, reuse);
  }
  if (!offset) return full(bytes);
  Undo give_offset_back([&] { offsets_.give_back(*offset); });
  const auto block = blocks_.emplace(*offset, Block{bytes}).first;
  give_offset_back.cancel();
  return block;
}

void Arena::release(Blocks::iterator block) {
  auto& [offset, contents] = *block;
  contents.device_pin = nullptr;
  if (collapser_ != nullptr) collapser_->forget({offset, contents.reserved});
  if (!withdrawn_) {
    // Its mapping may serve another block next.
    WEFT_CHECK(contents.is_shared ||
               mmap(contents.address, contents.reserved, PROT_READ | PROT_WRITE,
                    MAP_SHARED | MAP_FIXED, descriptor(), offset) == contents.address);
    fallocate(descriptor(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, contents.reserved);
  } else if (contents.address != nullptr) {
    madvise(contents.address, contents.reserved, MADV_DONTNEED);
  }
  if (contents.address != nullptr) mappings_.release(contents.address);
  offsets_.give_back(offset);
  blocks_.erase(block);
}

// The first way also clears the pages, which the daemon would otherwise have to. It needs
// Linux 5.14.
bool Arena::populate(Extent pages) const {
  return madvise(address_of(pages.offset), pages.bytes, MADV_POPULATE_WRITE) == 0 ||
         fallocate(descriptor(), FALLOC_FL_KEEP_SIZE, static_cast<off_t>(pages.offset),
                   static_cast<off_t>(pages.bytes)) == 0;
}

Status Arena::commit(Extent extent) {
  // Older kernels undo the whole call if a signal interrupts it.
  constexpr uint64_t kMostPagesAtOnce = 16;
  if (extent.bytes == 0 || withdrawn_ || table().must_allocate_loans == 0) return {};
  auto& [start, block] = *std::prev(blocks_.upper_bound(extent.offset));
  if (Status mapped = map(blocks_.find(start)); !mapped) return mapped;
  block.is_committed.resize(block.reserved / kPageBytes);
  const auto pages = block.is_committed.begin();
  const auto end =
      pages + static_cast<ptrdiff_t>(round_up(extent.offset + extent.bytes - start, kPageBytes) /
                                     kPageBytes);
  auto page = pages + static_cast<ptrdiff_t>((extent.offset - start) / kPageBytes);
  while ((page = std::find(page, end, false)) != end) {
    const uint64_t count = std::min<uint64_t>(end - page, kMostPagesAtOnce);
    if (populate({start + (page - pages) * kPageBytes, count * kPageBytes})) {
      std::fill_n(page, count, true);
    } else if (errno != EINTR) {
      return system_error(fmt::format("cannot allocate {} bytes of shared memory", extent.bytes));
    }
  }
  return {};
}

Status Arena::commit_slot(uint32_t slot) {
  return commit({0, SlotTable::kSlotsOffset + (slot + 1) * sizeof(Slot)});
}

}  // namespace weft::clients
