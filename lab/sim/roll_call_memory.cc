#include "lab/sim/roll_call_memory.h"

#include "core/collective/opening.h"

namespace weft::sim {

RollCallMemory::RollCallMemory(const Task& task, HostId host, int slot_bytes,
                               std::vector<RankRecord> ranks)
    : task_(task), host_(host), slot_bytes_(slot_bytes), ranks_(std::move(ranks)) {
  for (const RankRecord& record : ranks_) {
    answers_.push_back(answer_to_roll_call(*task.roster, record.rank, record.incarnation));
    rolls_.emplace_back(buffer_sizes(task.collective, *task.roster, record.rank).output_bytes);
  }
}

Storage& RollCallMemory::attach(const Schedule& schedule, size_t shared_epochs) {
  scratch_.resize(schedule.scratch_bytes);
  progress_.resize(schedule.incoming.size());
  carry_over_progress(schedule, shared_epochs, slot_bytes_, progress_);
  OperationMemory memory{.scratch = scratch_, .progress = progress_};
  for (size_t local = 0; local < ranks_.size(); ++local) {
    memory.ranks.push_back({std::as_bytes(std::span(answers_[local])), rolls_[local]});
  }
  storage_ = std::move(*MemoryStorage::make(task_.collective, *task_.roster, host_, schedule,
                                            slot_bytes_, std::move(memory)));
  return *storage_;
}

Status RollCallMemory::claim_success() {
  for (size_t local = 0; local < ranks_.size(); ++local) {
    if (Status same = read_roll(*task_.roster, ranks_[local], rolls_[local]); !same) return same;
  }
  return {};
}

}  // namespace weft::sim
