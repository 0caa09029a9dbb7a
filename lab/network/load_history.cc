#include "lab/network/load_history.h"

#include <algorithm>

namespace weft {

void LoadHistory::move_to(Instant now) {
  if (last_ < 0) start_ = now;
  while (now >= start_ + kBins * bin_) {
    for (size_t bin = 0; bin < kBins / 2; ++bin) {
      bytes_[bin] = bytes_[2 * bin] + bytes_[2 * bin + 1];
    }
    std::fill(bytes_.begin() + kBins / 2, bytes_.end(), 0);
    bin_ *= 2;
  }
  last_ = static_cast<int>((now - start_) / bin_);
  bin_end_ = start_ + (last_ + 1) * bin_;
}

std::vector<LoadSpan> LoadHistory::spans(Instant origin) const {
  std::vector<LoadSpan> spans;
  for (int bin = 0; bin <= std::min(last_, kBins - 1); ++bin) {
    const Duration start = start_ - origin + bin * bin_;
    if (bytes_[bin] > 0) spans.push_back({start, start + bin_, bytes_[bin]});
  }
  return spans;
}

}  // namespace weft
