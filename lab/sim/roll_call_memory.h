#pragma once

#include <memory>
#include <vector>

#include "core/collective/memory_storage.h"
#include "core/collective/rank_records.h"
#include "lab/sim/task.h"

namespace weft::sim {

// One host's ranks in their group's roll call, which they read before it can succeed.
class RollCallMemory final : public TaskMemory, public Requesters {
 public:
  RollCallMemory(const Task& task, HostId host, int slot_bytes, std::vector<RankRecord> ranks);

  Storage& attach(const Schedule& schedule, size_t shared_epochs) override;
  std::optional<std::string> find_flaw() const override { return std::nullopt; }

  Status check_waiting() const override { return {}; }
  Status claim_success() override;

 private:
  const Task& task_;
  HostId host_;
  int slot_bytes_;
  std::vector<RankRecord> ranks_;
  std::vector<std::vector<Incarnation>> answers_;  // By local rank.
  std::vector<std::vector<std::byte>> rolls_;
  std::vector<std::byte> scratch_;
  std::vector<uint64_t> progress_;
  std::unique_ptr<MemoryStorage> storage_;
};

}  // namespace weft::sim
