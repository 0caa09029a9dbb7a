#include "client/page_collapser.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <new>
#include <thread>

#include "client/usable_memory.h"
#include "core/base/rounding.h"

namespace weft::clients {
namespace {

// The later tries are for a page that still had holes, or for which the kernel had no room. They
// cost a few microseconds if it is huge already.
constexpr std::array<uint8_t, 3> kUsesBeforeTries{2, 16, 128};

constexpr uint8_t kMostTriesIfBusy = 16;
constexpr Duration kPauseIfBusy = 1ms;

constexpr uint64_t kSmallestPageBytes = 4 << 10;

uint64_t first_page(Extent extent) {
  return extent.offset / kHugePageBytes;
}

uint64_t end_page(Extent extent) {
  return divide_up(extent.offset + extent.bytes, kHugePageBytes);
}

bool covers(Extent extent, uint64_t page) {
  return extent.offset <= page * kHugePageBytes &&
         (page + 1) * kHugePageBytes <= extent.offset + extent.bytes;
}

bool has_no_holes(void* huge_page) {
  std::array<unsigned char, kHugePageBytes / kSmallestPageBytes> states{};
  return mincore(huge_page, kHugePageBytes, states.data()) == 0 &&
         std::ranges::all_of(std::span(states).first(kHugePageBytes / page_bytes()),
                             [](unsigned char state) { return (state & 1) != 0; });
}

}  // namespace

PageCollapser::~PageCollapser() {
  const std::lock_guard lock(mutex_);
  pages_.clear();
}

void PageCollapser::note_lent(Extent extent) {
  const std::lock_guard lock(mutex_);
  pages_.resize(std::max<uint64_t>(pages_.size(), end_page(extent)));
  for (uint64_t page = first_page(extent); page < end_page(extent); ++page) ++pages_[page].loans;
}

void PageCollapser::note_returned(Extent extent) noexcept {
  std::unique_lock lock(mutex_);
  bool has_work = false;
  for (uint64_t index = first_page(extent); index < end_page(extent); ++index) {
    Page& page = pages_[index];
    --page.loans;
    if (covers(extent, index) && page.uses < kUsesBeforeTries.back()) {
      ++page.uses;
      if (std::ranges::count(kUsesBeforeTries, page.uses) > 0) page.tries_left = kMostTriesIfBusy;
    }
    has_work |= page.is_ready();
  }
  if (!has_work || std::exchange(is_working_, true)) return;
  lock.unlock();
  try {
    worker_.add([this] {
      collapse_ready_pages();
      return true;
    });
  } catch (const std::bad_alloc&) {
    lock.lock();
    is_working_ = false;
  }
}

void PageCollapser::forget(Extent block) {
  std::unique_lock lock(mutex_);
  const uint64_t end = std::min<uint64_t>(end_page(block), pages_.size());
  for (uint64_t page = first_page(block); page < end; ++page) {
    if (covers(block, page)) pages_[page] = {.loans = pages_[page].loans};
  }
  has_collapsed_.wait(lock, [&] { return !being_collapsed_ || !covers(block, *being_collapsed_); });
}

void PageCollapser::collapse_ready_pages() {
  std::unique_lock lock(mutex_);
  while (true) {
    const uint64_t page = std::ranges::find_if(pages_, &Page::is_ready) - pages_.begin();
    if (page == pages_.size()) break;
    --pages_[page].tries_left;
    being_collapsed_ = page;
    lock.unlock();
    const bool is_busy = collapse(page) == Collapse::kBusy;
    if (is_busy) std::this_thread::sleep_for(kPauseIfBusy);
    lock.lock();
    if (!is_busy && page < pages_.size()) pages_[page].tries_left = 0;
    being_collapsed_.reset();
    has_collapsed_.notify_all();
  }
  is_working_ = false;
}

// Through a mapping of its own, since a workspace has none in this process. That allows no access,
// or mlockall() would make the kernel fill its holes.
Collapse PageCollapser::collapse(uint64_t page) const {
  void* const view = map_for_huge_pages(file_, page * kHugePageBytes, kHugePageBytes, PROT_NONE);
  if (view == MAP_FAILED) return Collapse::kRefused;
  const std::span memory(static_cast<std::byte*>(view), kHugePageBytes);
  const Collapse outcome =
      has_no_holes(view) ? collapse_into_huge_pages(memory) : Collapse::kRefused;
  munmap(view, kHugePageBytes);
  return outcome;
}

}  // namespace weft::clients
