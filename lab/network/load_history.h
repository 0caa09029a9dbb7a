#pragma once

#include <array>
#include <cstdint>

#include "lab/scenario/record.h"

namespace weft {

// The bytes offered to one link over time, for pictures. However long the run, it fits in a fixed
// space without pointers: when the bins run out, each two become one.
class LoadHistory {
 public:
  static constexpr int kBins = 512;

  LoadHistory() = default;
  explicit LoadHistory(Duration finest_bin) : bin_(finest_bin) {}

  void offer(int link_bytes, Instant now) {
    if (now >= bin_end_) move_to(now);
    bytes_[last_] += link_bytes;
  }

  // With times counted from `origin`.
  std::vector<LoadSpan> spans(Instant origin) const;

 private:
  void move_to(Instant now);

  Instant bin_end_ = Instant::min();
  int last_ = -1;
  Instant start_;
  Duration bin_{};
  std::array<int64_t, kBins> bytes_{};
};

}  // namespace weft
