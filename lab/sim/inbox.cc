#include "lab/sim/inbox.h"

#include <bit>
#include <numeric>

#include "core/base/rounding.h"

namespace weft::sim {

std::span<const ArrivalSorter::Entry> ArrivalSorter::sort(const Window& window) {
  if (std::ranges::is_sorted(added_, {}, &Entry::time)) return added_;
  deal_into_buckets(window);
  for (size_t next = 1; next < dealt_.size(); ++next) {
    const Entry entry = dealt_[next];
    size_t place = next;
    for (; place > 0 && dealt_[place - 1].time > entry.time; --place) {
      dealt_[place] = dealt_[place - 1];
    }
    dealt_[place] = entry;
  }
  return dealt_;
}

// With a few buckets for each arrival, hardly any is then out of place.
void ArrivalSorter::deal_into_buckets(const Window& window) {
  const auto length = static_cast<uint64_t>((window.end - window.start).count());
  const int shift = std::bit_width(length / (4 * added_.size()));
  const auto bucket_of = [&](const Entry& entry) {
    return (entry.time - window.start).count() >> shift;
  };
  bucket_starts_.assign((length >> shift) + 2, 0);
  for (const Entry& entry : added_) ++bucket_starts_[bucket_of(entry) + 1];
  std::partial_sum(bucket_starts_.begin(), bucket_starts_.end(), bucket_starts_.begin());
  dealt_.resize(added_.size());
  for (const Entry& entry : added_) dealt_[bucket_starts_[bucket_of(entry)]++] = entry;
}

Inbox::Inbox(int ports) : announced_(divide_up(ports, 64)), trays_(ports) {}

void Inbox::announce(Port ingress) {
  announced_[ingress / 64].fetch_or(uint64_t{1} << ingress % 64, std::memory_order_relaxed);
  if (!has_post()) has_post_.store(true, std::memory_order_relaxed);
}

void Inbox::gather() {
  if (!carried_.empty()) opened_.push_back(&carried_);
  has_post_.store(false, std::memory_order_relaxed);
  int first_port = 0;
  for (std::atomic<uint64_t>& word : announced_) {
    for (uint64_t ports = word.load(std::memory_order_relaxed); ports != 0; ports &= ports - 1) {
      opened_.push_back(trays_[first_port + std::countr_zero(ports)]);
      __builtin_prefetch(opened_.back());
    }
    word.store(0, std::memory_order_relaxed);
    first_port += 64;
  }
}

void Inbox::sift(Tray& tray, Instant end, ArrivalSorter& sorter) {
  for (Arrival& arrival : tray) {
    if (arrival.time < end) {
      sorter.add(arrival);
      continue;
    }
    next_arrival_ = std::min(next_arrival_, arrival.time);
    if (carrying_.empty()) lend_memory(carrying_);
    carrying_.push_back(std::move(arrival));
  }
}

std::span<const ArrivalSorter::Entry> Inbox::open(const Window& window, ArrivalSorter& sorter) {
  sorter.clear();
  next_arrival_ = kNever;
  gather();
  // Other threads filled these trays, or this one did long ago.
  constexpr size_t kTraysFetchedAhead = 2;
  for (size_t index = 0; index < opened_.size() + kTraysFetchedAhead; ++index) {
    if (index < opened_.size()) {
      prefetch(opened_[index]->data(), opened_[index]->size() * sizeof(Arrival));
    }
    if (index >= kTraysFetchedAhead) sift(*opened_[index - kTraysFetchedAhead], window.end, sorter);
  }
  return sorter.sort(window);
}

void Inbox::close() {
  for (Tray* tray : opened_) empty_and_take_memory(*tray);
  opened_.clear();
  carried_.swap(carrying_);
}

}  // namespace weft::sim
