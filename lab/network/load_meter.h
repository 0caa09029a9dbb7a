#pragma once

#include <array>
#include <cstdint>

#include "core/settings/settings.h"
#include "lab/network/shaped_link.h"

namespace weft {

// Measures what is offered to one of a switch's outgoing links against what the link can carry, in
// bins of 100 us or 8 full packets. Bins in which the link is failed count as empty.
class LoadMeter {
 public:
  explicit LoadMeter(const Settings& settings);

  // Bins begin at multiples of this.
  static Duration bin_for(const Settings& settings);

  // Longer bins could hide an overload of 2 ms, so nothing is reported for slow links.
  static bool is_meaningful(const Settings& settings);

  void offer(int link_bytes, Instant now, const ShapedLink& link) {
    if (now >= bin_end_) close_bins(now, link);
    offered_ += link_bytes;
  }

  // Takes account of every bin that has ended.
  void close_bins(Instant now, const ShapedLink& link);

  // The longest run of bins that were offered more than a packet too much.
  Duration longest_overload() const { return longest_run_ * bin_; }

  // The highest offered / capacity over any 2 ms.
  double peak_load() const { return peak_load_; }

 private:
  // In shares of what a healthy link carries in a bin.
  struct Bin {
    float offered = 0;
    float capacity = 1;
  };
  static constexpr int kMostBinsInWindow = 21;

  void close_bin(double capacity);

  Instant bin_end_;
  int64_t offered_ = 0;
  Duration bin_;
  double bytes_in_bin_;
  double packet_bytes_;
  int64_t run_ = 0;
  int64_t longest_run_ = 0;
  double peak_load_ = 0;
  std::array<Bin, kMostBinsInWindow> recent_;  // The newest first.
};

}  // namespace weft
