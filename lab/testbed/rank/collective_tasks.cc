#include "core/base/random.h"
#include "lab/scenario/normal_tensors.h"
#include "lab/testbed/rank/survivor.h"
#include "lab/testbed/rank/task.h"
#include "lab/testbed/test_data.h"

namespace weft::testbed {
namespace {

Prepared verdict(bool is_right) {
  Prepared prepared;
  prepared.set_wrong(is_right ? 0 : 1);
  return prepared;
}

template <typename Stored>
std::span<Stored> elements(std::span<std::byte> bytes) {
  return {reinterpret_cast<Stored*>(bytes.data()), bytes.size() / sizeof(Stored)};
}

// One call, from the first half of the rank's memory into the second.
class CollectiveTask : public RankTask {
 public:
  explicit CollectiveTask(Rank& rank) : rank_(rank) {}

  Ended perform(int /*step*/) override {
    const Status status = call();
    succeeded_ = status.ok();
    return ended_now(status);
  }

  Prepared check(int step, bool step_failed) override {
    return succeeded_ ? check_output(step, step_failed) : verdict(is_input_intact(step));
  }

 protected:
  virtual Status call() = 0;
  virtual Prepared check_output(int step, bool step_failed) const = 0;
  virtual bool is_input_intact(int step) const = 0;

  std::span<std::byte> input() const { return rank_.memory.first(memory_needed() / 2); }
  std::span<std::byte> output() const { return rank_.memory.last(memory_needed() / 2); }

  Rank& rank_;

 private:
  bool succeeded_ = false;
};

template <typename Data, typename Stored>
class AllReduceTask : public CollectiveTask {
 public:
  explicit AllReduceTask(Rank& rank) : CollectiveTask(rank) {
    if (rank.job().survive) survivor_.emplace(rank);
  }

  size_t memory_needed() const override { return 2 * rank_.job().size; }

  Status prepare(int step) override {
    tensors(step).fill_input(elements<Stored>(input()), rank_.number());
    return step == 0 && survivor_ ? survivor_->meet_the_others() : Status();
  }

  Ended perform(int step) override {
    Ended ended = CollectiveTask::perform(step);
    if (survivor_) survivor_->describe_step(ended);
    return ended;
  }

 protected:
  Data tensors(int step) const {
    return {rank_.workload.step_seed(step, rank_.group_index()), rank_.count(),
            survivor_ ? survivor_->absent_ranks() : std::span<const int>()};
  }
  std::span<const Stored> sum() const { return elements<Stored>(output()); }

  std::optional<Survivor> survivor_;

 private:
  Status call() override {
    const weft_buffer from{input().data(), sum().size()};
    const weft_buffer to{output().data(), sum().size()};
    const weft_call call{.kind = WEFT_ALLREDUCE,
                         .type = static_cast<weft_type>(rank_.job().type),
                         .inputs = &from,
                         .num_inputs = 1,
                         .outputs = &to,
                         .num_outputs = 1,
                         .algorithm = static_cast<weft_algorithm>(rank_.job().algorithm)};
    return survivor_ ? survivor_->step(call) : status_of(weft_start(rank_.group, &call, nullptr));
  }

  bool is_input_intact(int step) const override {
    return tensors(step).is_input(elements<Stored>(input()), rank_.number());
  }
};

class ExactSumTask : public AllReduceTask<Tensors, float> {
 public:
  using AllReduceTask::AllReduceTask;

 private:
  Prepared check_output(int step, bool /*step_failed*/) const override {
    return verdict(tensors(step).is_sum(sum()));
  }
};

class InexactSumTask : public AllReduceTask<NormalTensors, uint16_t> {
 public:
  using AllReduceTask::AllReduceTask;

 private:
  Prepared check_output(int step, bool step_failed) const override {
    SumError error;
    for (int rank = 0; rank < rank_.count(); ++rank) {
      // Ranks that have failed check no share.
      if (rank == rank_.number() || step_failed || (survivor_ && survivor_->stands_in_for(rank))) {
        error += tensors(step).error_in_share(sum(), rank);
      }
    }
    Prepared prepared = verdict(error.outliers == 0 && !(step_failed && error.has_excess_rms()));
    (*prepared.mutable_digests())[rank_.group_index()] = NormalTensors::digest_of(sum());
    if (step_failed) return prepared;
    prepared.set_elements(error.elements);
    prepared.set_squares(error.squares);
    prepared.set_squares_of_one_rounding(error.squares_of_one_rounding);
    return prepared;
  }
};

class AllToAllTask : public CollectiveTask {
 public:
  using CollectiveTask::CollectiveTask;

  size_t memory_needed() const override { return 2 * part_bytes() * rank_.count(); }

  Status prepare(int step) override {
    for (int other = 0; other < rank_.count(); ++other) {
      fill_bytes(part(input(), other), seed_of(step, rank_.number(), other));
    }
    return {};
  }

 private:
  Status call() override {
    return status_of(weft_alltoall(rank_.group, input().data(), output().data(), part_bytes(),
                                   WEFT_BYTES, nullptr));
  }

  Prepared check_output(int step, bool /*step_failed*/) const override {
    for (int other = 0; other < rank_.count(); ++other) {
      if (!holds_bytes(part(output(), other), seed_of(step, other, rank_.number()))) {
        return verdict(false);
      }
    }
    return verdict(true);
  }

  bool is_input_intact(int step) const override {
    for (int other = 0; other < rank_.count(); ++other) {
      if (!holds_bytes(part(input(), other), seed_of(step, rank_.number(), other))) return false;
    }
    return true;
  }

  size_t part_bytes() const { return rank_.workload.part_bytes(); }

  std::span<std::byte> part(std::span<std::byte> whole, int index) const {
    return whole.subspan(index * part_bytes(), part_bytes());
  }

  uint64_t seed_of(int step, int from, int to) const {
    return mix(mix(rank_.workload.step_seed(step, rank_.group_index()), from), to);
  }
};

}  // namespace

std::unique_ptr<RankTask> make_all_reduce_task(Rank& rank) {
  if (rank.job().type == Element::kBfloat16) return std::make_unique<InexactSumTask>(rank);
  return std::make_unique<ExactSumTask>(rank);
}

std::unique_ptr<RankTask> make_all_to_all_task(Rank& rank) {
  return std::make_unique<AllToAllTask>(rank);
}

}  // namespace weft::testbed
