#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>

#include "core/wire/bytes.h"
#include "core/wire/relief.h"

namespace weft::clients {

// Which plan an operation runs. It lies at the start of the workspace, so that a daemon that has
// restarted takes up the same one and does not choose again.
struct PlanRecord {
  // Names the schedule that the workspace's progress words belong to. Zero while they are still
  // those of an earlier plan, with which this one shares so many epochs.
  std::atomic<uint64_t> fingerprint;
  uint8_t shared_epochs;

  std::array<std::byte, Relief::kMostBytes> encoded_relief;

  // None if it has been overwritten.
  std::optional<Relief> relief() const {
    ByteReader reader(encoded_relief);
    return Relief::read(reader);
  }
};

// A change of plan is written beside the record in force, and one store then puts it in force. So
// a daemon that dies meanwhile leaves one of the two, whole.
class PlanRecords {
 public:
  static constexpr size_t kBytes = 2 * sizeof(PlanRecord);

  // `generation` counts the plans that the operation has had.
  PlanRecords(std::byte* memory, std::atomic<uint64_t>& generation)
      : records_(reinterpret_cast<PlanRecord*>(memory)), generation_(generation) {}

  bool is_empty() const { return generation_ == 0; }
  PlanRecord& current() const { return records_[generation_ % 2]; }

  void replace(const Relief& relief, size_t shared_epochs) {
    if (current().fingerprint == 0) {
      shared_epochs = std::min<size_t>(shared_epochs, current().shared_epochs);
    }
    const uint64_t next = generation_ + 1;
    PlanRecord& record = records_[next % 2];
    record.fingerprint = 0;
    record.shared_epochs = static_cast<uint8_t>(shared_epochs);
    ByteWriter writer(record.encoded_relief.data());
    relief.write(writer);
    generation_ = next;
  }

 private:
  PlanRecord* records_;
  std::atomic<uint64_t>& generation_;
};

}  // namespace weft::clients
