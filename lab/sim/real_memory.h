#pragma once

#include "core/collective/memory_storage.h"
#include "lab/sim/staging_rank.h"
#include "lab/sim/task.h"

namespace weft::sim {

// Seeded bytes in the very storage that real daemons use. Every byte of the result is checked.
class RealMemory final : public TaskMemory {
 public:
  RealMemory(const Task& task, HostId host, int slot_bytes);

  Storage& attach(const Schedule& schedule, size_t shared_epochs) override;
  std::optional<std::string> find_flaw() const override;
  OutputsByRank inexact_outputs() const override;

 private:
  struct Rank {
    int rank;
    std::vector<std::byte> input;
    std::vector<std::byte> output;
    std::unique_ptr<StagingRank> staging;

    std::vector<std::byte> result() const { return staging ? staging->output() : output; }
  };

  using Editions = std::vector<int>;  // Of the input of each member.

  bool is_inexact() const { return task_.has_inexact_data && reduces(task_.collective); }
  void fill(std::span<std::byte> bytes, int rank, uint64_t offset, const Editions& editions) const;
  Editions first_editions() const;
  bool advance(Editions& editions) const;
  std::optional<std::string> find_flaw(const Editions& editions) const;

  const Task& task_;
  HostId host_;
  int slot_bytes_;
  std::vector<Rank> ranks_;
  std::vector<std::byte> scratch_;
  std::vector<uint64_t> progress_;
  std::unique_ptr<MemoryStorage> storage_;
};

}  // namespace weft::sim
