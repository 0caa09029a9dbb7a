#include <algorithm>
#include <numeric>
#include <utility>
#include <vector>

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

// The RMS error is judged over all ranks' elements, unless some ranks have none to give.
Prepared verdict(const SumError& error, bool step_failed) {
  Prepared prepared = verdict(error.outliers == 0 && !(step_failed && error.has_excess_rms()));
  if (step_failed) return prepared;
  prepared.set_elements(error.elements);
  prepared.set_squares(error.squares);
  prepared.set_squares_of_one_rounding(error.squares_of_one_rounding);
  return prepared;
}

template <typename Stored>
std::span<Stored> elements(std::span<std::byte> bytes) {
  return {reinterpret_cast<Stored*>(bytes.data()), bytes.size() / sizeof(Stored)};
}

// One call, from the front of the rank's memory into the rest.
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

  virtual size_t input_bytes() const { return memory_needed() / 2; }

  std::span<std::byte> input() const { return rank_.memory.first(input_bytes()); }
  std::span<std::byte> output() const { return rank_.memory.subspan(input_bytes()); }
  uint64_t seed_of(int step) const { return rank_.workload.step_seed(step, rank_.group_index()); }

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
    return {seed_of(step), rank_.count(),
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
    Prepared prepared = verdict(error, step_failed);
    (*prepared.mutable_digests())[rank_.group_index()] = NormalTensors::digest_of(sum());
    return prepared;
  }
};

template <typename Data, typename Stored>
class ReduceScatterTask : public CollectiveTask {
 public:
  using CollectiveTask::CollectiveTask;

  size_t memory_needed() const override { return input_bytes() + rank_.workload.part_bytes(); }

  Status prepare(int step) override {
    tensors(step).fill_input(elements<Stored>(input()), rank_.number());
    return {};
  }

 private:
  size_t input_bytes() const override { return rank_.count() * rank_.workload.part_bytes(); }
  Data tensors(int step) const { return {seed_of(step), rank_.count()}; }

  Status call() override {
    return status_of(weft_reduce_scatter(
        rank_.group, input().data(), output().data(), output().size() / sizeof(Stored),
        static_cast<weft_type>(rank_.job().type), WEFT_SUM, nullptr));
  }

  Prepared check_output(int step, bool step_failed) const override {
    const std::span<const Stored> part = elements<Stored>(output());
    const uint64_t first = rank_.number() * part.size();
    if constexpr (std::is_same_v<Data, Tensors>) {
      return verdict(tensors(step).is_sum(part, first));
    } else {
      return verdict(tensors(step).error_in_part(part, first), step_failed);
    }
  }

  bool is_input_intact(int step) const override {
    return tensors(step).is_input(elements<Stored>(input()), rank_.number());
  }
};

class AllGatherTask : public CollectiveTask {
 public:
  using CollectiveTask::CollectiveTask;

  size_t memory_needed() const override { return (1 + rank_.count()) * input_bytes(); }

  Status prepare(int step) override {
    fill_bytes(input(), mix(seed_of(step), rank_.number()));
    return {};
  }

 private:
  size_t input_bytes() const override { return rank_.workload.part_bytes(); }

  Status call() override {
    const Element type = rank_.job().type;
    return status_of(weft_allgather(rank_.group, input().data(), output().data(),
                                    input_bytes() / size_of(type), static_cast<weft_type>(type),
                                    nullptr));
  }

  Prepared check_output(int step, bool /*step_failed*/) const override {
    for (int other = 0; other < rank_.count(); ++other) {
      const std::span part = output().subspan(other * input_bytes(), input_bytes());
      if (!holds_bytes(part, mix(seed_of(step), other))) return verdict(false);
    }
    return verdict(true);
  }

  bool is_input_intact(int step) const override {
    return holds_bytes(input(), mix(seed_of(step), rank_.number()));
  }
};

class AllToAllTask : public CollectiveTask {
 public:
  explicit AllToAllTask(Rank& rank) : CollectiveTask(rank) {
    for (int step = 0; step < (is_even() ? 1 : rank.job().steps); ++step) {
      count_parts(step);
      most_received_ = std::max(most_received_, total_of(received_));
    }
  }

  size_t memory_needed() const override { return input_bytes() + most_received_; }

  Status prepare(int step) override {
    count_parts(step);
    std::span<std::byte> rest = input();
    for (int other = 0; other < rank_.count(); ++other) {
      fill_bytes(take(rest, sent_[other]), seed_of_part(step, rank_.number(), other));
    }
    return {};
  }

 private:
  static size_t total_of(const std::vector<size_t>& parts) {
    return std::reduce(parts.begin(), parts.end());
  }

  static std::span<std::byte> take(std::span<std::byte>& rest, size_t bytes) {
    return std::exchange(rest, rest.subspan(bytes)).first(bytes);
  }

  bool is_even() const { return rank_.job().kind == JobKind::kAllToAll; }
  size_t input_bytes() const override { return total_of(sent_); }

  void count_parts(int step) {
    sent_.assign(rank_.count(), rank_.workload.part_bytes());
    received_ = sent_;
    for (int from = 0; from < rank_.count() && !is_even(); ++from) {
      const std::vector<uint64_t> parts =
          rank_.workload.parts_sent(step, rank_.group_index(), from);
      received_[from] = parts[rank_.number()];
      if (from == rank_.number()) sent_ = parts;
    }
  }

  Status call() override {
    const weft_buffer from{input().data(), input().size()};
    const weft_buffer to{output().data(), total_of(received_)};
    const weft_call call{.kind = WEFT_ALLTOALL,
                         .type = WEFT_BYTES,
                         .inputs = &from,
                         .num_inputs = 1,
                         .outputs = &to,
                         .num_outputs = 1,
                         .input_counts = is_even() ? nullptr : sent_.data(),
                         .output_counts = is_even() ? nullptr : received_.data()};
    return status_of(weft_start(rank_.group, &call, nullptr));
  }

  Prepared check_output(int step, bool /*step_failed*/) const override {
    std::span<std::byte> rest = output();
    for (int other = 0; other < rank_.count(); ++other) {
      if (!holds_bytes(take(rest, received_[other]), seed_of_part(step, other, rank_.number()))) {
        return verdict(false);
      }
    }
    return verdict(true);
  }

  bool is_input_intact(int step) const override {
    std::span<std::byte> rest = input();
    for (int other = 0; other < rank_.count(); ++other) {
      if (!holds_bytes(take(rest, sent_[other]), seed_of_part(step, rank_.number(), other))) {
        return false;
      }
    }
    return true;
  }

  uint64_t seed_of_part(int step, int from, int to) const {
    return mix(mix(seed_of(step), from), to);
  }

  std::vector<size_t> sent_;  // The bytes of each part, in the step that was last prepared.
  std::vector<size_t> received_;
  size_t most_received_ = 0;
};

}  // namespace

std::unique_ptr<RankTask> make_all_reduce_task(Rank& rank) {
  if (rank.job().type == Element::kBfloat16) return std::make_unique<InexactSumTask>(rank);
  return std::make_unique<ExactSumTask>(rank);
}

std::unique_ptr<RankTask> make_reduce_scatter_task(Rank& rank) {
  if (rank.job().type == Element::kBfloat16) {
    return std::make_unique<ReduceScatterTask<NormalTensors, uint16_t>>(rank);
  }
  return std::make_unique<ReduceScatterTask<Tensors, float>>(rank);
}

std::unique_ptr<RankTask> make_all_gather_task(Rank& rank) {
  return std::make_unique<AllGatherTask>(rank);
}

std::unique_ptr<RankTask> make_all_to_all_task(Rank& rank) {
  return std::make_unique<AllToAllTask>(rank);
}

}  // namespace weft::testbed
