#include "client/footprint.h"

#include <algorithm>
#include <numeric>
#include <span>

namespace weft::clients {
namespace {

using Axis = Footprint::Axis;
using Wide = __int128_t;

uint64_t reach_of(const Axis& axis) {
  return axis.stride * (axis.count - 1);
}

// Whether some steps along the axes lead to an offset between two bounds. It takes the longest
// stride first, along which nested axes leave only a step or two to try.
class OffsetSearch {
 public:
  bool can_reach(std::span<const Axis> axes, Wide least, Wide most) {
    Wide reach = 0;
    for (const Axis& axis : axes) reach += Wide{axis.stride} * (axis.count - 1);
    least = std::max<Wide>(least, 0);
    most = std::min(most, reach);
    if (least > most) return false;
    if (axes.empty() || --tries_left_ < 0) return true;
    if (misses_a_period(axes, reach, least, most)) return false;

    const Wide stride = axes.back().stride;
    const Wide steps = axes.back().count - 1;
    const Wide lacking = std::max<Wide>(least - (reach - stride * steps), 0);
    const Wide last = std::min(steps, most / stride);
    for (Wide step = (lacking + stride - 1) / stride; step <= last; ++step) {
      if (can_reach(axes.first(axes.size() - 1), least - step * stride, most - step * stride)) {
        return true;
      }
    }
    return false;
  }

 private:
  // The longest few strides lead only to multiples of their common divisor.
  static bool misses_a_period(std::span<const Axis> axes, Wide reach, Wide least, Wide most) {
    uint64_t period = 0;
    for (auto axis = axes.rbegin(); axis != axes.rend(); ++axis) {
      period = std::gcd(period, axis->stride);
      reach -= Wide{axis->stride} * (axis->count - 1);
      if (most - most % period + reach < least) return true;
    }
    return false;
  }

  int tries_left_ = 100'000;
};

// Joins each axis to one whose steps fill the distance between its own.
void join_axes(std::vector<Axis>& sorted) {
  size_t kept = 0;
  for (const Axis axis : sorted) {
    Axis* const last = kept > 0 ? &sorted[kept - 1] : nullptr;
    if (last != nullptr && axis.stride % last->stride == 0 &&
        axis.stride / last->stride <= last->count) {
      last->count += axis.stride / last->stride * (axis.count - 1);
    } else {
      sorted[kept++] = axis;
    }
  }
  sorted.resize(kept);
}

}  // namespace

Footprint::Footprint(uintptr_t start, uint64_t row_bytes, std::vector<Axis> axes, uint64_t slack)
    : start_(start), row_bytes_(row_bytes), axes_(std::move(axes)) {
  std::ranges::sort(axes_, {}, &Axis::stride);
  auto axis = axes_.begin();
  for (; axis != axes_.end() && axis->stride <= row_bytes_ + slack; ++axis) {
    row_bytes_ += reach_of(*axis);
  }
  axes_.erase(axes_.begin(), axis);
  join_axes(axes_);
}

uint64_t Footprint::span() const {
  uint64_t bytes = row_bytes_;
  for (const Axis& axis : axes_) bytes += reach_of(axis);
  return bytes;
}

uint64_t Footprint::period() const {
  uint64_t period = 0;
  for (const Axis& axis : axes_) period = std::gcd(period, axis.stride);
  return period;
}

uint64_t Footprint::count_rows() const {
  uint64_t count = 1;
  for (const Axis& axis : axes_) count *= axis.count;
  return count;
}

uint64_t Footprint::offset_of_row(uint64_t number) const {
  uint64_t offset = 0;
  for (const Axis& axis : axes_) {
    offset += number % axis.count * axis.stride;
    number /= axis.count;
  }
  return offset;
}

// Steps go up from this one's first row and down from the other's last, until the two rows meet.
bool Footprint::shares_bytes_with(const Footprint& other) const {
  std::vector<Axis> axes(axes_.size() + other.axes_.size());
  std::ranges::merge(axes_, other.axes_, axes.begin(), {}, &Axis::stride, &Axis::stride);
  join_axes(axes);
  const Wide to_last_byte = Wide{other.start_} + other.span() - 1 - start_;
  return OffsetSearch().can_reach(axes, to_last_byte - (other.row_bytes_ - 1) - (row_bytes_ - 1),
                                  to_last_byte);
}

}  // namespace weft::clients
