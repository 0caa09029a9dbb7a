#include "client/buffers.h"

#include <algorithm>
#include <cstring>
#include <thread>
#include <utility>

#include "client/buffer_index.h"
#include "client/usable_memory.h"
#include "core/base/cache.h"

namespace weft::clients {
namespace {

uintptr_t address_of(const std::byte* pointer) {
  return reinterpret_cast<uintptr_t>(pointer);
}

// A tensor that is larger would not stay in the cache until it is read.
constexpr uint64_t kMostBytesCached = 4 << 20;
constexpr uint64_t kShortestRowStreamed = 16 << 10;

void copy_past_cache(std::byte* to, const std::byte* from, size_t bytes) {
  const size_t head = -address_of(to) % kCacheLine;
  const size_t body = (bytes - head) / kCacheLine * kCacheLine;
  std::memcpy(to, from, head);
  copy_slot(to + head, from + head, body, Stores::kStreaming);
  std::memcpy(to + head + body, from + head + body, bytes - head - body);
  finish_streaming();
}

// Gives the sizes of elements loops of their own, in which a copy is one instruction.
template <typename Loop>
void with_constant_size(uint64_t bytes, Loop loop) {
  if (bytes == 1) return loop(std::integral_constant<size_t, 1>());
  if (bytes == 2) return loop(std::integral_constant<size_t, 2>());
  if (bytes == 4) return loop(std::integral_constant<size_t, 4>());
  if (bytes == 8) return loop(std::integral_constant<size_t, 8>());
  loop(bytes);
}

using Hull = std::span<std::byte>;

bool any_overlap(std::span<const Hull> some, std::span<const Hull> others) {
  const auto start_of = [](Hull hull) { return address_of(hull.data()); };
  const auto end_of = [](Hull hull) { return address_of(hull.data()) + hull.size(); };
  const auto share_bytes = [&](Hull a, Hull b) {
    return start_of(a) < end_of(b) && start_of(b) < end_of(a);
  };
  if (some.size() <= 1 || others.size() <= 1) {
    return std::ranges::find_first_of(some, others, share_bytes) != some.end();
  }
  std::vector<Hull> ours(some.begin(), some.end());
  std::vector<Hull> theirs(others.begin(), others.end());
  std::ranges::sort(ours, {}, start_of);
  std::ranges::sort(theirs, {}, start_of);
  for (auto our = ours.begin(), their = theirs.begin();
       our != ours.end() && their != theirs.end();) {
    if (share_bytes(*our, *their)) return true;
    ++(end_of(*our) <= start_of(*their) ? our : their);
  }
  return false;
}

}  // namespace

bool is_readable(std::span<std::byte> memory) {
  return is_usable(memory.data(), memory.size(), false);
}

bool Buffers::append(std::byte* data, uint64_t row_bytes, std::span<const weft_axis> axes) {
  if (row_bytes == 0 || std::ranges::count(axes, 0, &weft_axis::count) > 0) return true;
  Region region{bytes_, data, row_bytes};
  __int128_t lowest = address_of(data);
  __int128_t end = lowest + row_bytes;
  uint64_t bytes = row_bytes;
  for (auto axis = axes.rbegin(); axis != axes.rend(); ++axis) {
    (axis->stride < 0 ? lowest : end) += __int128_t{axis->stride} * (axis->count - 1);
    bytes *= axis->count;
    if (region.axes.empty() && std::cmp_equal(axis->stride, region.row_bytes)) {
      region.row_bytes = bytes;
    } else if (axis->count > 1) {
      region.axes.push_back({axis->count, axis->stride});
    }
  }
  if (lowest < 0 || end > UINTPTR_MAX) return false;
  hulls_.emplace_back(data - static_cast<uint64_t>(address_of(data) - lowest),
                      static_cast<uint64_t>(end - lowest));
  bytes_ += bytes;
  if (!region.axes.empty()) {
    const Footprint footprint = region.footprint();
    region.period = footprint.period();
    region.joined_row_bytes = footprint.row_bytes();
  }

  Region* const last = regions_.empty() ? nullptr : &regions_.back();
  if (last != nullptr && last->axes.empty() && region.axes.empty() &&
      last->data + last->row_bytes == data) {
    last->row_bytes += bytes;
  } else {
    regions_.push_back(std::move(region));
  }
  return true;
}

bool Buffers::reach_by(const weft_accessor* accessor) {
  if (accessor == nullptr) return true;
  if (!empty()) accessor_ = *accessor;
  return accessor->read != nullptr && accessor->write != nullptr;
}

bool Buffers::reach_by(const weft_polled_accessor* accessor) {
  if (accessor == nullptr) return true;
  if (!empty()) polled_ = *accessor;
  return accessor->is_ready != nullptr && accessor->start_read != nullptr &&
         accessor->start_write != nullptr && accessor->poll != nullptr;
}

bool Buffers::overlap(const Buffers& other) const {
  return any_overlap(hulls_, other.hulls_);
}

bool Buffers::share_bytes_with(const Buffers& other) const {
  if (!overlap(other)) return false;
  BufferIndex index;
  index.add(other, 1);
  return index.find_before(*this, 2) != 0;
}

Buffers::Outline Buffers::outline(size_t region) const {
  const Region& each = regions_[region];
  const std::span<std::byte> hull = each.hull();
  return {hull, each.period, each.period != 0 ? each.joined_row_bytes : hull.size()};
}

bool Buffers::cover(const Buffers& other) const {
  if (!other.is_one_row()) return regions_ == other.regions_;
  const Region& row = other.regions_.front();
  return std::ranges::any_of(regions_, [&](const Region& region) {
    return region.axes.empty() && address_of(region.data) <= address_of(row.data) &&
           address_of(row.data) + row.row_bytes <= address_of(region.data) + region.row_bytes;
  });
}

std::vector<Buffers> Buffers::regions_without(const Buffers& other) const {
  std::vector<Hull> cuts;
  for (const Region& each : other.regions_) {
    if (each.axes.empty()) cuts.push_back(each.hull());
  }
  std::ranges::sort(cuts, {}, &Hull::data);
  std::vector<Buffers> left;
  for (const Region& region : regions_) {
    const Hull hull = region.hull();
    std::vector<Buffers> parts;
    std::byte* start = hull.data();
    std::byte* const end = start + hull.size();
    for (const Hull cut : cuts) {
      if (cut.data() >= end) break;
      if (cut.data() > start) parts.emplace_back(Hull(start, cut.data()));
      start = std::max(start, cut.data() + cut.size());
    }
    if (start < end) parts.emplace_back(Hull(start, end));
    if (region.axes.empty()) {
      std::ranges::move(parts, std::back_inserter(left));
    } else if (!parts.empty() && std::ranges::count(other.regions_, region) == 0) {
      left.emplace_back().regions_ = {region};
      left.back().hulls_ = {hull};
    }
  }
  return left;
}

bool Buffers::have_readable_ends() const {
  if (has_accessor()) return true;
  return std::ranges::all_of(hulls_, [](std::span<std::byte> hull) {
    return is_usable(&hull.front(), 1, false) && is_usable(&hull.back(), 1, false);
  });
}

bool Buffers::are_writable(const CopyMeter& meter, Copiers::Team team) const {
  return has_accessor() || std::ranges::all_of(regions_, [&](const Region& region) {
           return region.is_skipped || region.has_usable_rows(true, meter, team);
         });
}

// Of buffers that overlap, the last must be written last. Strided ones remember their checks.
Copiers::Team Buffers::team_among(Copiers::Team team) const {
  const auto is_strided = [](const Region& region) { return !region.axes.empty(); };
  if (team.helpers == 0 || has_accessor() || std::ranges::any_of(regions_, is_strided)) return {};
  std::vector<Hull> hulls = hulls_;
  std::ranges::sort(hulls, {}, &Hull::data);
  const auto overlap = [](Hull a, Hull b) { return a.data() + a.size() > b.data(); };
  return std::ranges::adjacent_find(hulls, overlap) == hulls.end() ? team : Copiers::Team();
}

void Buffers::skip_if(const std::function<bool(const std::byte*)>& test) {
  for (Region& region : regions_) region.is_skipped |= test(region.data);
}

Buffers Buffers::without_skipped() const {
  Buffers rest;
  rest.diversion_ = diversion_;
  for (const Region& region : regions_) {
    if (region.is_skipped) continue;
    rest.regions_.push_back(region);
    rest.hulls_.push_back(region.hull());
  }
  return rest;
}

bool Buffers::reads_like(const Buffers& other) const {
  return !has_accessor() && !other.has_accessor() && diversion_ == other.diversion_ &&
         regions_ == other.regions_;
}

void Buffers::visit_rows(const std::function<void(uint64_t, std::span<std::byte>)>& visit) const {
  for (const Region& region : regions_) {
    uint64_t rows = 1;
    for (const Axis& axis : region.axes) rows *= axis.count;
    for (uint64_t row = 0; row < rows; ++row) {
      visit(region.offset + row * region.row_bytes, {region.row(row), region.row_bytes});
    }
  }
}

bool Buffers::read(uint64_t offset, std::span<std::byte> to) const {
  const bool has_begun = start_read(offset, to);
  return finish_copies() && has_begun;
}

bool Buffers::write(uint64_t offset, std::span<const std::byte> from) const {
  const bool has_begun = start_write(offset, from);
  return finish_copies() && has_begun;
}

// The device was ready, so this mostly lasts less than a sleep would.
bool Buffers::finish_copies() const {
  constexpr int kPollsBeforeSleeping = 1000;
  if (!is_polled()) return true;
  for (int64_t polls = 0;; ++polls) {
    const weft_status status = polled_.poll(polled_.context);
    if (status != WEFT_PENDING) return status == WEFT_OK;
    polls < kPollsBeforeSleeping ? std::this_thread::yield() : std::this_thread::sleep_for(50us);
  }
}

bool Buffers::start_read(uint64_t offset, std::span<std::byte> to) const {
  return copy_around_gap<Access::kRead>(offset, to);
}

bool Buffers::start_write(uint64_t offset, std::span<const std::byte> from) const {
  return copy_around_gap<Access::kWrite>(offset,
                                         {const_cast<std::byte*>(from.data()), from.size()});
}

std::byte* Buffers::Region::row(uint64_t number) const {
  std::byte* start = data;
  for (const Axis& axis : axes) {
    start += static_cast<int64_t>(number % axis.count) * axis.stride;
    number /= axis.count;
  }
  return start;
}

std::span<std::byte> Buffers::Region::hull() const {
  uint64_t below = 0;
  uint64_t above = row_bytes;
  for (const Axis& axis : axes) {
    (axis.stride < 0 ? below : above) += axis.distance() * (axis.count - 1);
  }
  return {data - below, below + above};
}

Footprint Buffers::Region::footprint(uint64_t slack) const {
  std::vector<Footprint::Axis> rising;
  rising.reserve(axes.size());
  for (const Axis& axis : axes) rising.push_back({axis.distance(), axis.count});
  return {address_of(hull().data()), row_bytes, std::move(rising), slack};
}

// The gaps between rows need not be usable. But one of less than a page lies in the rows' own
// pages, so the kernel is asked about such rows together.
bool Buffers::Region::has_usable_rows(bool for_writing, const CopyMeter& meter,
                                      Copiers::Team team) const {
  bool& is_known = for_writing ? is_known_writable : is_known_readable;
  if (is_known) return true;
  const Footprint joined = footprint(page_bytes() - 1);
  std::byte* const lowest = hull().data();
  const auto test = [for_writing](uint64_t, std::span<std::byte> part) {
    return is_usable(part.data(), part.size(), for_writing);
  };
  for (uint64_t row = joined.count_rows(); row-- > 0;) {
    if (!meter.copy_in_steps({lowest + joined.offset_of_row(row), joined.row_bytes()}, test,
                             team)) {
      return false;
    }
  }
  is_known = true;
  return true;
}

template <Buffers::Access kAccess>
bool Buffers::copy_around_gap(uint64_t offset, std::span<std::byte> flat) const {
  const uint64_t before =
      std::min<uint64_t>(flat.size(), gap_.offset - std::min(offset, gap_.offset));
  if (before > 0 && !copy_around_diversion<kAccess>(offset, flat.first(before))) return false;
  return before == flat.size() ||
         copy_around_diversion<kAccess>(offset + before + gap_.bytes, flat.subspan(before));
}

template <Buffers::Access kAccess>
bool Buffers::copy_around_diversion(uint64_t offset, std::span<std::byte> flat) const {
  if (diversion_ == nullptr) return copy<kAccess>(offset, flat);
  const std::vector<Diversion::Stretch>& stretches = diversion_->stretches;
  const auto end_of = [](const Diversion::Stretch& each) { return each.offset + each.bytes; };
  for (auto next = std::ranges::upper_bound(stretches, offset, {}, end_of); !flat.empty();) {
    uint64_t length = flat.size();
    if (next == stretches.end() || offset < next->offset) {
      if (next != stretches.end()) length = std::min(length, next->offset - offset);
      if (!copy<kAccess>(offset, flat.first(length))) return false;
    } else {
      length = std::min(length, end_of(*next) - offset);
      if (next->stand_in != nullptr) {
        std::byte* const there = next->stand_in + (offset - next->offset);
        kAccess == Access::kRead ? std::memcpy(flat.data(), there, length)
                                 : std::memcpy(there, flat.data(), length);
      }
      ++next;
    }
    offset += length;
    flat = flat.subspan(length);
  }
  return true;
}

template <Buffers::Access kAccess>
bool Buffers::copy(uint64_t offset, std::span<std::byte> flat) const {
  if (has_accessor()) {
    const weft_accessor by =
        is_polled() ? weft_accessor{polled_.start_read, polled_.start_write, polled_.context}
                    : accessor_;
    return (kAccess == Access::kRead ? by.read(by.context, offset, flat.data(), flat.size())
                                     : by.write(by.context, offset, flat.data(), flat.size())) != 0;
  }
  for (auto next = std::ranges::upper_bound(regions_, offset, {}, &Region::offset); !flat.empty();
       ++next) {
    const Region& region = *std::prev(next);
    const bool is_last = next == regions_.end() || next->offset - offset >= flat.size();
    const uint64_t length = is_last ? flat.size() : next->offset - offset;
    if (!copy<kAccess>(region, offset - region.offset, flat.first(length))) return false;
    if (is_last) break;
    offset += length;
    flat = flat.subspan(length);
  }
  return true;
}

template <Buffers::Access kAccess>
bool Buffers::copy(const Region& region, uint64_t offset, std::span<std::byte> flat) const {
  constexpr bool kWrites = kAccess == Access::kWrite;
  const auto move = [](std::byte* theirs, std::byte* ours, size_t bytes) {
    std::memcpy(kWrites ? theirs : ours, kWrites ? ours : theirs, bytes);
  };
  if (region.is_skipped) return true;
  const uint64_t row_bytes = region.row_bytes;
  if (region.axes.empty() ? !is_usable(region.data + offset, flat.size(), kWrites)
                          : !region.has_usable_rows(kWrites)) {
    return false;
  }

  while (!flat.empty()) {
    const uint64_t number = offset / row_bytes;
    uint64_t length = std::min(flat.size(), row_bytes - offset % row_bytes);
    std::byte* const first = region.row(number) + offset % row_bytes;
    if (bytes_ > kMostBytesCached && length >= kShortestRowStreamed) {
      copy_past_cache(kWrites ? first : flat.data(), kWrites ? flat.data() : first, length);
    } else if (length < row_bytes || region.axes.empty()) {
      move(first, flat.data(), length);
    } else {
      const Axis inner = region.axes.front();
      const uint64_t rows = std::min(flat.size() / row_bytes, inner.count - number % inner.count);
      with_constant_size(row_bytes, [=](auto size) {
        for (uint64_t row = 0; row < rows; ++row) {
          move(first + static_cast<int64_t>(row) * inner.stride, flat.data() + row * size, size);
        }
      });
      length = rows * row_bytes;
    }
    offset += length;
    flat = flat.subspan(length);
  }
  return true;
}

}  // namespace weft::clients
