#include "core/base/random.h"
#include "lab/testbed/rank/task.h"
#include "lab/testbed/test_data.h"

namespace weft::testbed {
namespace {

// One call, from the first half of the rank's memory into the second.
class CollectiveTask : public RankTask {
 public:
  explicit CollectiveTask(Rank& rank) : rank_(rank) {}

  Ended perform(int /*step*/) override {
    const Status status = status_of(call());
    succeeded_ = status.ok();
    return ended_now(status);
  }

  Prepared check(int step, bool /*step_failed*/) override {
    Prepared prepared;
    prepared.set_wrong(!(succeeded_ ? is_output_right(step) : is_input_intact(step)));
    return prepared;
  }

 protected:
  virtual weft_status call() = 0;
  virtual bool is_output_right(int step) const = 0;
  virtual bool is_input_intact(int step) const = 0;

  std::span<std::byte> input() const { return rank_.memory.first(memory_needed() / 2); }
  std::span<std::byte> output() const { return rank_.memory.last(memory_needed() / 2); }

  Rank& rank_;

 private:
  bool succeeded_ = false;
};

class AllReduceTask : public CollectiveTask {
 public:
  using CollectiveTask::CollectiveTask;

  size_t memory_needed() const override { return 2 * rank_.job().size; }

  Status prepare(int step) override {
    tensors(step).fill_input(floats(input()), rank_.role.rank());
    return {};
  }

 private:
  weft_status call() override {
    return weft_allreduce(rank_.group, input().data(), output().data(), floats(input()).size(),
                          WEFT_FLOAT32, WEFT_SUM,
                          static_cast<weft_algorithm>(rank_.job().algorithm), nullptr);
  }

  bool is_output_right(int step) const override { return tensors(step).is_sum(floats(output())); }

  bool is_input_intact(int step) const override {
    return tensors(step).is_input(floats(input()), rank_.role.rank());
  }

  Tensors tensors(int step) const { return {rank_.workload.step_seed(step), rank_.count()}; }

  static std::span<float> floats(std::span<std::byte> bytes) {
    return {reinterpret_cast<float*>(bytes.data()), bytes.size() / sizeof(float)};
  }
};

class AllToAllTask : public CollectiveTask {
 public:
  using CollectiveTask::CollectiveTask;

  size_t memory_needed() const override { return 2 * part_bytes() * rank_.count(); }

  Status prepare(int step) override {
    for (int other = 0; other < rank_.count(); ++other) {
      fill_bytes(part(input(), other), seed_of(step, rank_.role.rank(), other));
    }
    return {};
  }

 private:
  weft_status call() override {
    return weft_alltoall(rank_.group, input().data(), output().data(), part_bytes(), WEFT_BYTES,
                         nullptr);
  }

  bool is_output_right(int step) const override {
    for (int other = 0; other < rank_.count(); ++other) {
      if (!holds_bytes(part(output(), other), seed_of(step, other, rank_.role.rank()))) {
        return false;
      }
    }
    return true;
  }

  bool is_input_intact(int step) const override {
    for (int other = 0; other < rank_.count(); ++other) {
      if (!holds_bytes(part(input(), other), seed_of(step, rank_.role.rank(), other))) return false;
    }
    return true;
  }

  size_t part_bytes() const { return rank_.workload.part_bytes(); }

  std::span<std::byte> part(std::span<std::byte> whole, int index) const {
    return whole.subspan(index * part_bytes(), part_bytes());
  }

  uint64_t seed_of(int step, int from, int to) const {
    return mix(mix(rank_.workload.step_seed(step), from), to);
  }
};

}  // namespace

std::unique_ptr<RankTask> make_all_reduce_task(Rank& rank) {
  return std::make_unique<AllReduceTask>(rank);
}

std::unique_ptr<RankTask> make_all_to_all_task(Rank& rank) {
  return std::make_unique<AllToAllTask>(rank);
}

}  // namespace weft::testbed
