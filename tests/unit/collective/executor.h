#pragma once

#include <cstddef>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "core/base/random.h"
#include "core/collective/memory_storage.h"

namespace weft {

using Bytes = std::vector<std::byte>;

// Runs the schedules of all hosts with none of the transport's code, and as badly as schedule.h
// allows: slots out of order, streams starved for long spells, hosts crashing half way through a
// write and redoing all that they had not saved. A hazard shows as a wrong result. Half of the
// hosts have helpers, of any speed.
class Executor {
 public:
  Executor(const Collective& collective, const Roster& roster, const Settings& settings,
           std::vector<Bytes> inputs, uint64_t seed, const Relief& relief = {});

  // For tests of the executor itself, which spoil a schedule.
  Schedule& schedule_of(int member) { return hosts_[member].schedule; }

  void premultiply(std::vector<double> factors) { factors_ = std::move(factors); }

  // Smoothly, with no crashes and nothing starved, is quick enough for thousands of hosts.
  enum class Manner : uint8_t { kBadly, kSmoothly };

  // Returns what went wrong, or nothing.
  std::string run(Manner manner = Manner::kBadly);

  // Runs badly for so many steps at most, and then has every host go on under a greater relief.
  std::string change_plan_after(uint64_t steps, const Relief& greater);

  const Bytes& input_of(int rank) const { return inputs_[rank]; }
  const Bytes& output_of(int rank) const { return outputs_[rank]; }

 private:
  struct Host {
    Schedule schedule;
    Bytes scratch;
    std::vector<uint64_t> progress;
    Bytes for_helpers;
    double pace_of_helpers = 0;
    std::unique_ptr<MemoryStorage> storage;
  };

  // One end's view of a slot.
  struct Slot {
    const Range* range = nullptr;
    uint64_t at = 0;
    int length = 0;
    const Terms* terms = nullptr;
  };

  struct Flow {
    int sender = 0;
    int receiver = 0;
    int stream = 0;  // Among the receiver's incoming.
    std::vector<Slot> sent;
    std::vector<Slot> received;
    std::set<size_t> written_ahead;
  };

  std::string connect();
  void follow(const Relief& relief, size_t shared_epochs);
  void run_badly(uint64_t steps = UINT64_MAX);
  void run_smoothly();
  std::vector<Slot> slots_of(const Stream& stream) const;
  void attach(int member);
  void let_helpers_work(int member);
  void restart(int member);
  bool is_open(int member, const Slot& slot) const;
  size_t saved_slots(const Flow& flow) const;
  bool step(Flow& flow, double chance_of_crash);

  const Collective& collective_;
  const Roster& roster_;
  Settings settings_;
  Relief relief_;
  int slot_bytes_;
  std::vector<double> factors_ = std::vector<double>(roster_.ranks(), 1);
  Random random_;
  Random for_helpers_;
  std::vector<Bytes> inputs_;
  std::vector<Bytes> outputs_;
  std::vector<Host> hosts_;
  std::vector<Flow> flows_;
};

}  // namespace weft
