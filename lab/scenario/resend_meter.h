#pragma once

#include <climits>
#include <cstdint>
#include <map>
#include <tuple>

#include "core/topology/node_id.h"

namespace weft {

// Counts the bytes that are sent again although they were acknowledged. It must outlive the
// daemons, and is fed from Observer::stream_acknowledged and Observer::stream_started.
class ResendMeter {
 public:
  // The sending host, the operation's group and sequence, and the outgoing stream's number.
  using StreamKey = std::tuple<HostId, uint64_t, uint64_t, int>;

  void acknowledged(const StreamKey& stream, uint64_t offset) {
    uint64_t& highest = acknowledged_[stream];
    if (offset > highest) highest = offset;
  }

  void started(const StreamKey& stream, uint64_t offset) {
    const auto known = acknowledged_.find(stream);
    if (known == acknowledged_.end() || known->second <= offset) return;
    resent_bytes_ += known->second - offset;
    known->second = offset;
  }

  // The operation starts again under another plan, whose streams carry other bytes.
  void forget(HostId host, uint64_t group, uint64_t sequence) {
    acknowledged_.erase(acknowledged_.lower_bound({host, group, sequence, 0}),
                        acknowledged_.upper_bound({host, group, sequence, INT_MAX}));
  }

  uint64_t resent_bytes() const { return resent_bytes_; }

 private:
  std::map<StreamKey, uint64_t> acknowledged_;
  uint64_t resent_bytes_ = 0;
};

}  // namespace weft
