#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "core/base/cache.h"
#include "core/base/result.h"
#include "core/collective/collective.h"
#include "core/collective/headroom.h"
#include "core/collective/rank_work.h"
#include "core/collective/staging_tracker.h"
#include "core/transport/storage.h"

namespace weft {

struct RankMemory {
  std::span<const std::byte> input;
  std::span<std::byte> output;
  double factor = 1;  // In a premultiplied sum, the input is multiplied by it as it is read.

  std::vector<Staging> staging;  // A rank that sends to itself may have one for each end.
};

// All of it belongs to applications, and so outlives the daemon.
struct OperationMemory {
  // One for each of this host's ranks, in rising order. Empty spans for a rank that has no part.
  std::vector<RankMemory> ranks;
  std::span<std::byte> scratch;  // May hold anything at the start.
  std::span<uint64_t> progress;  // Zeros at the start; left as they are to resume.

  // Empty, or as much as RoomForHelpers says. It may hold anything at the start, and must be the
  // same under every plan and daemon. Any lane calls the function when work waits for helpers.
  std::span<std::byte> for_helpers{};
  std::function<void()> call_helpers{};
  // If not, the lanes do all the work, unless an earlier daemon may have left copies to be made.
  bool do_helpers_pay = true;
};

Error overwritten_progress(HostId host);

// Turns an earlier plan's words of progress, and those of its deliveries (rank_records.h), into
// those of `schedule`. To do this again changes nothing, so a daemon may die in the middle of it.
void carry_over_progress(const Schedule& schedule, size_t shared_epochs, int slot_bytes,
                         std::span<uint64_t> progress);
void carry_over_deliveries(const Schedule& schedule, size_t shared_epochs,
                           std::span<uint64_t> deliveries);

// The Storage of a collective. An application can write to this memory at any time, and so spoil
// its own group's result, but cannot make the daemon touch anything outside it.
class MemoryStorage final : public Storage {
 public:
  // Fails if the memory is too small for `schedule`, or its progress could not have come from it.
  // Keeps no reference to any argument but the memory itself.
  static Result<std::unique_ptr<MemoryStorage>> make(const Collective& collective,
                                                     const Roster& roster, HostId self,
                                                     const Schedule& schedule, int slot_bytes,
                                                     OperationMemory memory);

  Payload read(const Range& range, uint64_t at, int length) override;
  Payload combine(const Range& range, const Terms& terms, uint64_t at, int length) override;
  void write(const Range& range, uint64_t at, int length, const Payload& payload) override;
  void finish_writes() override;
  void save(int stream, uint64_t offset) override;
  uint64_t saved(int stream) const override { return saved_[stream]; }
  void saved_by_receiver(int stream, uint64_t offset) override;
  std::span<std::byte> records() override { return records_; }
  void follow_growth(int index, const Stream& stream) override;
  bool awaits_input() const override;
  uint64_t input_present(Place place, uint64_t bytes) const override;

  // With room for helpers, the outputs are whole only once this work's copies are complete.
  RankWork& rank_work() { return work_; }

  // As in Requesters. A resumed operation may begin with any number of copies to make, and a lane
  // must not be left with them all. It polls meanwhile, as for an input.
  bool may_finish_streams() const;

 private:
  MemoryStorage(const Collective& collective, const Roster& roster, HostId self, int slot_bytes,
                OperationMemory memory, std::vector<uint64_t> saved);

  void share_work(const RoomForHelpers& room);
  void track(const Schedule& schedule);
  bool reduce_ahead(uint64_t offset, uint64_t bytes, unsigned widening, std::byte* to) const;
  void reduce_inputs(uint64_t offset, uint64_t bytes, unsigned widening, std::byte* to) const;
  Payload input_of(size_t rank, uint64_t offset, uint64_t bytes) const;
  Payload bytes_at(Place place, uint64_t bytes) const;
  Payload operand_at(Place place, uint64_t bytes, unsigned widening) const;
  void reduce_all(std::span<const Partial> partials, std::byte* to, uint64_t bytes,
                  unsigned widening, bool is_partial) const;
  Payload read_guarded(Place from, uint64_t bytes, int length) const;
  void add_guarded(const Range& range, uint64_t skipped, uint64_t bytes, const Payload& payload,
                   std::byte* to) const;
  std::byte* guards_of(Place place) const;
  void compute(const Range& range, uint64_t at, int length, const Payload& payload, std::byte* to,
               Stores stores) const;
  bool has_partials(const Range& range) const;
  Payload as_partial(Payload operand, Place place, uint64_t bytes) const;
  void add_partials(const Range& range, const Payload& first, Payload second, std::byte* to,
                    uint64_t bytes) const;
  std::byte* destination(Place place) const;

  Element element_;
  Reduction reduction_;
  int ranks_;
  int member_;
  int slot_bytes_;
  Headroom headroom_;
  bool is_input_partial_;  // Whether the reduction of this host's ranks needs the headroom.
  Stores output_stores_;
  OperationMemory memory_;
  std::span<std::byte> records_;
  std::optional<StagingTracker> staging_;
  mutable RankWork work_;
  bool is_resumed_ = false;
  std::vector<uint64_t> saved_;  // The shared words are read only once, since they are untrusted.
};

}  // namespace weft
