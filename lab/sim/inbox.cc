#include "lab/sim/inbox.h"

#include <bit>
#include <numeric>

#include "core/base/prefetcher.h"
#include "core/base/rounding.h"

namespace weft::sim {

std::span<const ArrivalSorter::Entry> ArrivalSorter::sort(const Window& window) {
  if (std::ranges::is_sorted(added_, {}, &Entry::time)) return added_;
  bucket_sort(window);
  for (size_t next = 1; next < sorted_.size(); ++next) {
    const Entry entry = sorted_[next];
    size_t place = next;
    for (; place > 0 && sorted_[place - 1].time > entry.time; --place) {
      sorted_[place] = sorted_[place - 1];
    }
    sorted_[place] = entry;
  }
  return sorted_;
}

// With about four buckets for each arrival, the insertion sort that follows has little to move.
void ArrivalSorter::bucket_sort(const Window& window) {
  const auto length = static_cast<uint64_t>((window.end - window.start).count());
  const int shift = std::bit_width(length / (4 * added_.size()));
  const auto bucket_of = [&](const Entry& entry) {
    return (entry.time - window.start).count() >> shift;
  };
  bucket_starts_.assign((length >> shift) + 2, 0);
  for (const Entry& entry : added_) ++bucket_starts_[bucket_of(entry) + 1];
  std::partial_sum(bucket_starts_.begin(), bucket_starts_.end(), bucket_starts_.begin());
  sorted_.resize(added_.size());
  for (const Entry& entry : added_) sorted_[bucket_starts_[bucket_of(entry)]++] = entry;
}

Inbox::Inbox(int ports) : announced_(divide_up(ports, 64)), buffers_(ports) {}

void Inbox::announce(Port ingress) {
  announced_[ingress / 64].fetch_or(uint64_t{1} << ingress % 64, std::memory_order_relaxed);
  if (!has_arrivals()) has_arrivals_.store(true, std::memory_order_relaxed);
}

void Inbox::gather() {
  if (!deferred_.empty()) opened_.push_back(&deferred_);
  has_arrivals_.store(false, std::memory_order_relaxed);
  int first_port = 0;
  for (std::atomic<uint64_t>& word : announced_) {
    for (uint64_t ports = word.load(std::memory_order_relaxed); ports != 0; ports &= ports - 1) {
      opened_.push_back(buffers_[first_port + std::countr_zero(ports)]);
      __builtin_prefetch(opened_.back());
    }
    word.store(0, std::memory_order_relaxed);
    first_port += 64;
  }
}

void Inbox::split(ArrivalBuffer& buffer, Instant end, ArrivalSorter& sorter) {
  for (Arrival& arrival : buffer) {
    if (arrival.time < end) {
      sorter.add(arrival);
      continue;
    }
    next_arrival_ = std::min(next_arrival_, arrival.time);
    if (next_deferred_.empty()) borrow_memory(next_deferred_);
    next_deferred_.push_back(std::move(arrival));
  }
}

std::span<const ArrivalSorter::Entry> Inbox::open(const Window& window, ArrivalSorter& sorter) {
  sorter.clear();
  next_arrival_ = kNever;
  gather();
  // Prefetch, because these buffers were filled by other threads or long ago, and are not cached.
  constexpr size_t kBuffersFetchedAhead = 2;
  for (size_t index = 0; index < opened_.size() + kBuffersFetchedAhead; ++index) {
    if (index < opened_.size()) {
      fetch_ahead(*opened_[index]);
    }
    if (index >= kBuffersFetchedAhead) {
      split(*opened_[index - kBuffersFetchedAhead], window.end, sorter);
    }
  }
  return sorter.sort(window);
}

void Inbox::close() {
  for (ArrivalBuffer* buffer : opened_) return_memory(*buffer);
  opened_.clear();
  deferred_.swap(next_deferred_);
}

}  // namespace weft::sim
