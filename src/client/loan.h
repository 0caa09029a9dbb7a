#pragma once

#include <memory>
#include <vector>

#include "client/arena.h"
#include "client/call.h"
#include "client/sliced_copies.h"
#include "client_protocol/slot.h"

namespace weft::clients {

// The memory that one rank lends to one operation. After an error it must still be returned.
class Loan {
 public:
  // When the call is made. Keeps those of its buffers that lie in the arena from being freed.
  Status pin(Arena& arena, const Call& call);

  // When its turn has come. Uses the application's buffers where they lie in the arena, and borrows
  // room for the rest. Only deliver_output() writes an output that is deferred.
  Status arrange(Arena& arena, const Call& call, const Membership& membership,
                 const Welcome& fabric, bool defers_output);
  void return_to(Arena& arena);
  void unpin(Arena& arena);  // Ahead of that, once the daemon is kept from those buffers.

  // For an operation that is taken back from a daemon which may yet wake and use them.
  void add_buffers_to(Arena::InUse& in_use) const;

  // Whether the daemon is given the application's own bytes.
  bool shares_input() const { return input_.is_in_place; }
  bool shares_output() const { return output_.is_in_place; }

  // For an input that will be copied later. Fails if either end of a buffer cannot be read.
  Status probe_input() const;

  // Whether the output goes through a copy, and whether its memory could take that now.
  bool copies_output() const { return !output_.copy.empty(); }
  Status probe_output() const;

  // The part of the output whose writing can fail. The rest is the library's own memory.
  Buffers fallible_output(const Arena& arena) const;

  // Leaves deliver_output() only that rest, if there is any.
  void split_output(const Arena& arena);
  bool is_output_split() const { return !fallible_output_.empty(); }
  Status deliver_fallible_output() const;

  // For a later receive that would write these bytes first.
  bool can_divert_from(const Buffers& taken) const;
  std::optional<Extent> input_in_place_among(const Buffers& taken) const;
  void divert(const std::shared_ptr<const Diversion>& input,
              const std::shared_ptr<const Diversion>& output);

  // The copies need no lock, but only one thread may make them at a time.

  // Before the operation is submitted. A large input is left for copy_slices().
  uint64_t bytes_to_stage() const { return stages_slices() ? 0 : input_.copy.size(); }
  bool pins_for_device() const {
    return input_.device_pin != nullptr || output_.device_pin != nullptr;
  }
  Status stage_input() const;  // It makes those pins too.
  bool has_copied_input() const {
    if (has_own_part_left()) return false;
    return stages_slices() ? slices_->has_whole_input() : !input_.copy.empty();
  }

  // While it runs. The daemon announces its slot when more fall due.
  bool is_sliced() const { return slices_ != nullptr; }
  bool has_slices_due() const { return is_sliced() && slices_->is_due(); }
  Status copy_slices() const { return status_of(slices_->advance()); }

  // After a success. A delivery that fails leaves every input as it was.
  uint64_t bytes_to_deliver() const {
    if (output_.buffers.empty()) return 0;
    return output_.copy.size() + (is_sliced() ? slices_->own_bytes_left() : 0);
  }
  Status deliver_output() const;
  Status deliver_outside(const Arena& arena);  // Leaves the buffers in it for deliver_output().

  // After a failure, if part of the output has already been written over the input.
  bool must_restore_input() const {
    return overlaps_ && is_sliced() && slices_->has_written_output();
  }
  Status restore_input() const;

  // Lacks only what the group and its queue know.
  Submit submission_of(const Call& call) const;

  void report_copies_to(const CopyMeter& meter);
  const CopyMeter& meter() const { return meter_; }

 private:
  // A tensor as the daemon sees it.
  struct Piece {
    Buffers buffers;
    std::vector<Extent> pinned;  // Those of them that lie in the arena.
    Extent extent;
    std::span<std::byte> copy;    // The extent, if it is borrowed for a copy.
    bool is_in_place = false;     // The daemon uses the application's own bytes.
    bool is_new = false;          // As in Arena::Mapped.
    bool is_lent = false;         // As the arena has been told.
    bool lies_in_output = false;  // Its copy is a part of the output's.

    DevicePin* device_pin = nullptr;

    bool is_pinned() const { return pinned.size() == buffers.hulls().size(); }
    bool is_for_device(const Arena& arena) const { return buffers.is_polled() && arena.pins(); }
    bool is_plain_row() const;  // Of ordinary memory.
    Status pin(Arena& arena, const Buffers& given);
    std::span<std::byte> cut_out(uint64_t offset, uint64_t bytes);
    Status place(Arena& arena, uint64_t bytes, bool must_stage,
                 Arena::Use use = Arena::Use::kWhole);
    Status lend(Arena& arena, bool earns_huge_pages);
  };

  SlicedCopies::OwnPart take_own_part(Collective& collective, int rank);
  bool place_input_in_output(const Collective& collective, const Membership& membership);
  uint32_t lead_for(const Arena& arena, const Call& call, uint64_t input_bytes,
                    const Welcome& fabric) const;
  Status arrange_slices(Arena& arena, SlicedCopies::OwnPart own, bool is_awaited,
                        uint32_t lead_bytes);
  bool has_own_part_left() const { return is_sliced() && !slices_->has_copied_own_part(); }
  bool stages_slices() const { return is_sliced() && slices_->stages_input(); }
  SlicedCopies::Fault write_whole_output() const;
  Status status_of(SlicedCopies::Fault fault) const;

  Piece input_;
  Piece output_;
  Buffers fallible_output_;  // Once it has been split off.
  Piece workspace_;
  Piece counts_;
  Piece board_;
  bool overlaps_ = false;  // The output, with the input.
  bool defers_output_ = false;
  bool can_restore_ = false;  // The input, from its copy.
  std::unique_ptr<SlicedCopies> slices_;
  CopyMeter meter_;
  Copiers::Team team_;
};

}  // namespace weft::clients
