#include "lab/network/load_meter.h"

#include <algorithm>

namespace weft {
namespace {

constexpr Duration kPeakWindow = 2ms;

}  // namespace

Duration LoadMeter::bin_for(const Settings& settings) {
  return std::max<Duration>(100us, 8 * settings.packet_time());
}

LoadMeter::LoadMeter(const Settings& settings)
    : bin_end_(bin_for(settings)),
      bin_(bin_for(settings)),
      bytes_in_bin_(settings.link_rate.bytes_in(bin_)),
      packet_bytes_(settings.link_rate.bytes_in(settings.packet_time())) {}

bool LoadMeter::is_meaningful(const Settings& settings) {
  return bin_for(settings) <= 500us;
}

void LoadMeter::close_bins(Instant now, const ShapedLink& link) {
  for (int closed = 0; now >= bin_end_; ++closed) {
    if (closed > kMostBinsInWindow) {
      // The window is empty by now, and further empty bins change nothing.
      bin_end_ += ((now - bin_end_) / bin_ + 1) * bin_;
      return;
    }
    close_bin(link.capacity_between(bin_end_ - bin_, bin_end_));
    bin_end_ += bin_;
  }
}

void LoadMeter::close_bin(double capacity) {
  const bool failed = capacity == 0;
  const double offered = failed ? 0 : static_cast<double>(offered_);
  offered_ = 0;
  run_ = offered > capacity * bytes_in_bin_ + packet_bytes_ ? run_ + 1 : 0;
  longest_run_ = std::max(longest_run_, run_);

  std::shift_right(recent_.begin(), recent_.end(), 1);
  recent_[0] = {static_cast<float>(offered / bytes_in_bin_),
                static_cast<float>(failed ? 1 : capacity)};
  if (offered == 0) return;

  // Where 2 ms is no whole number of bins, the oldest counts in part.
  double bins_left = ratio(kPeakWindow, bin_);
  double window_offered = 0;
  double window_capacity = 0;
  for (const Bin& bin : recent_) {
    const double weight = std::clamp(bins_left--, 0.0, 1.0);
    window_offered += weight * bin.offered;
    window_capacity += weight * bin.capacity;
  }
  peak_load_ = std::max(peak_load_, window_offered / window_capacity);
}

}  // namespace weft
