#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>

#include "core/wire/relief.h"

namespace weft::clients {

// Which plan an operation runs. It lies at the start of the workspace, so that a daemon that has
// restarted takes up the same one and does not choose again.
struct PlanRecord {
  // Names the schedule that the workspace's progress words belong to. Zero until they are cleared.
  std::atomic<uint64_t> fingerprint;

  uint16_t relieved_hosts;
  std::array<HostId, Relief::kMostHosts> hosts;

  Relief relief() const {
    const size_t count = std::min<size_t>(relieved_hosts, hosts.size());
    return {{hosts.begin(), hosts.begin() + count}};
  }
};

// A change of plan is written beside the record in force, and one store then puts it in force. So
// a daemon that dies meanwhile leaves the old plan with all its progress, or the new one with none.
class PlanRecords {
 public:
  static constexpr size_t kBytes = 2 * sizeof(PlanRecord);

  // `generation` counts the plans that the operation has had.
  PlanRecords(std::byte* memory, std::atomic<uint64_t>& generation)
      : records_(reinterpret_cast<PlanRecord*>(memory)), generation_(generation) {}

  bool is_empty() const { return generation_ == 0; }
  PlanRecord& current() const { return records_[generation_ % 2]; }

  void replace(const Relief& relief) {
    const uint64_t next = generation_ + 1;
    PlanRecord& record = records_[next % 2];
    record.fingerprint = 0;
    record.relieved_hosts = static_cast<uint16_t>(relief.hosts.size());
    std::ranges::copy(relief.hosts, record.hosts.begin());
    generation_ = next;
  }

 private:
  PlanRecord* records_;
  std::atomic<uint64_t>& generation_;
};

}  // namespace weft::clients
