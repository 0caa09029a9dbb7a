#pragma once

#include <utility>
#include <vector>

#include "daemon/nic.h"

namespace weft {

// The packets that a NIC has checked, until it hands them over together.
class ArrivalBatch {
 public:
  void add(Arrival&& arrival) { arrivals_.push_back(std::move(arrival)); }

  // Checking a tag reads the whole payload, which should still be in the cache when it is summed.
  bool is_full() const { return arrivals_.size() >= kPacketsInCache; }

  void hand_to(const Nic::Receiver& receiver) {
    if (!arrivals_.empty()) receiver(arrivals_);
    arrivals_.clear();
  }

 private:
  static constexpr size_t kPacketsInCache = 32;

  std::vector<Arrival> arrivals_;
};

}  // namespace weft
