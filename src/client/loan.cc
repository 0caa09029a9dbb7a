#include "client/loan.h"

#include <functional>

#include "client/workspace.h"
#include "core/base/invalid.h"
#include "core/collective/counts.h"
#include "io/huge_pages.h"

namespace weft::clients {

using Fault = SlicedCopies::Fault;

namespace {

// In bits a second. Below this a call waits for its link, and not for the memory. To move its pages
// can then cost more processor time than the whole call.
constexpr double kLeastRateForHugePages = 5e9;

// The bound on a workspace is several times the tensor, though a large call's plan mostly needs a
// few slices. Where that bound cannot fit, the daemon gets what does, and says if it is too little.
uint64_t room_beside(BufferSizes sizes) {
  constexpr uint64_t kLeastBytes = uint64_t{1} << 30;
  const auto with_rounding = [](uint64_t bytes) { return bytes + bytes / 8; };  // See Spares.
  const uint64_t taken =
      kRotatedBytes + with_rounding(sizes.input_bytes) + with_rounding(sizes.output_bytes);
  return std::max((kClientMemoryBytes - std::min(taken, kClientMemoryBytes)) / 9 * 8, kLeastBytes);
}

}  // namespace

Status Loan::Piece::pin(Arena& arena, const Buffers& given) {
  buffers = given;
  if (buffers.has_accessor()) return {};  // Its addresses may be those of another memory.
  for (const std::span<std::byte> buffer : buffers.hulls()) {
    const Result<std::optional<Extent>> found = arena.pin(buffer.data(), buffer.size());
    if (!found) return found.error();
    if (*found) pinned.push_back(**found);
  }
  return {};
}

Status Loan::Piece::place(Arena& arena, uint64_t bytes, bool must_stage, Arena::Use use) {
  if (bytes == 0) return {};
  // Buffers that touch may yet have come from two calls of weft_alloc.
  if (!must_stage && is_pinned() && buffers.diversion() == nullptr && buffers.is_one_row() &&
      arena.find(buffers.hulls().front().data(), bytes) &&
      arena.guard_ends({pinned.front().offset, bytes})) {
    is_in_place = true;
    extent = {pinned.front().offset, bytes};
    return {};
  }
  const Result<Arena::Mapped> borrowed =
      arena.borrow_mapped(bytes, is_for_device(arena) ? Arena::Use::kPinned : use);
  if (!borrowed) return borrowed.error();
  extent = borrowed->extent;
  copy = borrowed->bytes;
  is_new = borrowed->is_new;
  device_pin = borrowed->pin;
  return {};
}

Status Loan::Piece::lend(Arena& arena, bool earns_huge_pages) {
  if (extent.bytes == 0) return {};
  if (earns_huge_pages && device_pin == nullptr) {
    arena.note_lent(extent);
    is_lent = true;
  }
  return arena.commit(extent);
}

bool Loan::Piece::is_plain_row() const {
  return pinned.empty() && buffers.is_one_row() && !buffers.has_accessor() &&
         buffers.diversion() == nullptr;
}

// For a tensor of one row.
std::span<std::byte> Loan::Piece::cut_out(uint64_t offset, uint64_t bytes) {
  buffers.leave_out(offset, bytes);
  return {buffers.hulls().front().data() + offset, bytes};
}

// Through shared memory, what a rank sends to itself would be copied three times. The daemon is
// told that there is none.
SlicedCopies::OwnPart Loan::take_own_part(Collective& collective, int rank) {
  constexpr uint64_t kLeastBytes = 256 << 10;
  if (!has_pair_counts(collective.kind) || overlaps_ || defers_output_) return {};
  auto& counts = collective.pair_counts.at(rank);
  if (counts.sent.empty() || counts.received.empty()) return {};
  // A gather's root sends only to itself, and a scatter's receives only from itself.
  const auto up_to_own = [rank](std::span<uint64_t> list) {
    return list.size() == 1 ? list : list.first(rank + 1);
  };
  const std::span<uint64_t> sent = up_to_own(counts.sent);
  const std::span<uint64_t> received = up_to_own(counts.received);
  const uint64_t element = size_of(collective.element);
  const uint64_t bytes = sent.back() * element;
  if (bytes < kLeastBytes || received.back() != sent.back() || !input_.is_plain_row() ||
      !output_.is_plain_row()) {
    return {};
  }
  sent.back() = received.back() = 0;
  return {input_.cut_out(sum_of(sent) * element, bytes),
          output_.cut_out(sum_of(received) * element, bytes)};
}

// An all-gather's input is copied to where it belongs in the output's copy, which spares the daemon
// that copy. Helpers would write there for a host's further ranks, while lanes read.
bool Loan::place_input_in_output(const Collective& collective, const Membership& membership) {
  const Roster& roster = membership.roster;
  if (collective.kind != CollectiveKind::kAllGather || output_.copy.empty() ||
      output_.device_pin != nullptr || !input_.is_plain_row() ||
      roster.ranks_of(roster.member_of(membership.rank)).size() > 1) {
    return false;
  }
  const auto [offset, bytes] = Parts(collective, roster).of(membership.rank);
  input_.extent = {output_.extent.offset + offset, bytes};
  input_.copy = output_.copy.subspan(offset, bytes);
  input_.is_new = output_.is_new;
  input_.lies_in_output = true;
  return true;
}

Status Loan::pin(Arena& arena, const Call& call) {
  const Status status = input_.pin(arena, call.inputs);
  return status ? output_.pin(arena, call.outputs) : status;
}

Status Loan::arrange(Arena& arena, const Call& call, const Membership& membership,
                     const Welcome& fabric, bool defers_output) {
  defers_output_ = defers_output;
  if (call.collective.kind == CollectiveKind::kSend ||
      membership.roster.local_index_of(membership.rank) == 0) {
    const uint64_t bytes = workspace_bytes(call.collective, membership.roster, call.sizes, fabric);
    const Result<Extent> workspace =
        arena.borrow(std::min(bytes, room_beside(call.sizes)), Arena::Use::kWorkspace);
    if (!workspace) return workspace.error();
    workspace_.extent = *workspace;
  }
  // A restarted daemon reads inputs again, so it never gets an output that overlaps one.
  overlaps_ = is_in_place(call);
  Collective collective = call.collective;
  const SlicedCopies::OwnPart own = take_own_part(collective, membership.rank);
  const std::vector<uint64_t> counts = pack_counts(collective);
  const uint64_t input_bytes = call.sizes.input_bytes - own.from.size();
  uint32_t lead_bytes = lead_for(arena, call, input_bytes, fabric);
  const auto place = [&](bool is_output) {
    return is_output ? output_.place(arena, call.sizes.output_bytes - own.to.size(),
                                     overlaps_ || defers_output)
                     : input_.place(arena, input_bytes, false,
                                    lead_bytes > 0 ? Arena::Use::kFrames : Arena::Use::kWhole);
  };
  // The larger first, or the other might take a part of the only spare that fits it.
  const bool is_output_larger = call.sizes.output_bytes > call.sizes.input_bytes;
  Status status = place(is_output_larger);
  if (status && place_input_in_output(collective, membership)) {
    lead_bytes = 0;
  } else if (status) {
    status = place(!is_output_larger);
  }
  if (status) status = counts_.place(arena, counts.size() * sizeof(uint64_t), true);
  if (std::max(call.sizes.input_bytes, call.sizes.output_bytes) > CopyMeter::kStepBytes) {
    const Roster& roster = membership.roster;
    team_ = arena.copiers_for_one_of(roster.ranks_of(roster.member_of(membership.rank)).size());
  }
  if (status) status = arrange_slices(arena, own, call.is_awaited, lead_bytes);
  const bool is_fast = fabric.link_rate.bits_per_second() >= kLeastRateForHugePages;
  for (Piece* piece : {&input_, &output_, &workspace_}) {
    if (status) status = piece->lend(arena, is_fast);
  }
  if (status) std::ranges::copy(std::as_bytes(std::span(counts)), counts_.copy.begin());
  return status;
}

// Zero if the input is to be copied whole. A send must give its input up early, or two ranks that
// swap a buffer would wait for each other. And an accessor can fail in the middle of a delivery,
// after which the whole copy is needed. To pin frames would give all of them pages.
uint32_t Loan::lead_for(const Arena& arena, const Call& call, uint64_t input_bytes,
                        const Welcome& fabric) const {
  // It lasts while a copier wakes, and the daemon next looks.
  constexpr Duration kLead = 2ms;
  const auto lead = static_cast<uint32_t>(
      std::clamp<double>(fabric.link_rate.bytes_in(kLead), 8 << 20, 32 << 20));
  const bool needs_whole = call.collective.kind == CollectiveKind::kSend ||
                           input_.is_for_device(arena) ||
                           (overlaps_ && output_.buffers.has_accessor());
  return !needs_whole && input_bytes > 2 * uint64_t{lead} ? lead : 0;
}

// An error must leave the input intact. So an output is written over it early only if a whole copy
// is kept, and if to restore that would touch no bytes that are not the output's.
Status Loan::arrange_slices(Arena& arena, SlicedCopies::OwnPart own, bool is_awaited,
                            uint32_t lead_bytes) {
  const uint64_t least = own.from.empty() ? SlicedCopies::kLeastBytes : 0;
  const auto sliced = [least](const Piece& piece) {
    const bool is_large = piece.copy.size() >= least && !piece.buffers.empty();
    return is_large ? SlicedCopies::Tensor{piece.buffers, piece.copy} : SlicedCopies::Tensor();
  };
  // A daemon that is woken often takes its caller's core, and would then find nothing to send. Up
  // to here that costs more than slices save.
  constexpr uint64_t kMostBytesStagedAhead = 2 << 20;
  const bool stages_ahead =
      is_awaited && !input_.buffers.has_accessor() && input_.copy.size() <= kMostBytesStagedAhead;
  SlicedCopies::Tensor input = stages_ahead ? SlicedCopies::Tensor() : sliced(input_);
  can_restore_ = output_.buffers.cover(input_.buffers) && !input_.copy.empty() && lead_bytes == 0;
  SlicedCopies::Tensor output =
      (!overlaps_ || can_restore_) && !defers_output_ ? sliced(output_) : SlicedCopies::Tensor();
  output.lies_over_input = overlaps_;
  const auto if_new = [](const Piece& piece) {
    return piece.is_new && piece.copy.size() >= kHugePageBytes ? piece.copy
                                                               : std::span<std::byte>();
  };
  const bool fills_output = !if_new(output_).empty() && !defers_output_;
  if (input.shared.empty() && output.shared.empty() && own.from.empty() && !fills_output) return {};
  if (Status placed = board_.place(arena, sizeof(StagingBoard), true); !placed) return placed;
  const uint32_t lead = input.shared.empty() ? 0 : lead_bytes;
  slices_ = std::make_unique<SlicedCopies>(
      board_.copy, SlicedCopies::Arrangement{std::move(input), std::move(output), own, lead,
                                             if_new(input_), if_new(output_), team_});
  return {};
}

void Loan::return_to(Arena& arena) {
  // Spares are taken latest first, so this order gives each block the same use next time.
  for (const Piece* piece : {&board_, &counts_, &output_, &input_, &workspace_}) {
    if (piece->is_lent) arena.note_returned(piece->extent);
    if (piece->is_in_place) {
      arena.release_ends(piece->extent);
    } else if (piece->extent.bytes > 0 && !piece->lies_in_output) {
      arena.give_back(piece->extent);
    }
  }
  unpin(arena);
  *this = {};
}

void Loan::unpin(Arena& arena) {
  for (Piece* const piece : {&input_, &output_}) {
    for (const Extent buffer : std::exchange(piece->pinned, {})) arena.unpin(buffer);
  }
}

void Loan::add_buffers_to(Arena::InUse& in_use) const {
  if (input_.is_in_place) in_use.inputs.push_back(input_.extent);
  if (output_.is_in_place) in_use.outputs.push_back(output_.extent);
}

Status Loan::status_of(Fault fault) const {
  if (fault == Fault::kNone) return {};
  if (fault == Fault::kRestoration) {
    return invalid(
        "a call has failed, and the input that it had begun to overwrite can no longer be written, "
        "so that is not intact: was it freed, or has its device failed?");
  }
  const bool is_input = fault == Fault::kInput;
  return invalid(
      "the {} is not {} bytes of usable host memory: was it freed, or is it on an accelerator?",
      is_input ? "input" : "output", (is_input ? input_ : output_).buffers.bytes());
}

Status Loan::probe_input() const {
  const bool is_usable = input_.is_pinned() || input_.buffers.have_readable_ends();
  return is_usable ? Status() : status_of(Fault::kInput);
}

// Buffers remember the answer, which may no longer hold when they are written.
Status Loan::probe_output() const {
  return Buffers(output_.buffers).are_writable() ? Status() : status_of(Fault::kOutput);
}

// An own part is copied without regard to a diversion, but waits for no other rank.
bool Loan::can_divert_from(const Buffers& taken) const {
  if (has_own_part_left()) return false;
  return !(output_.is_in_place && output_.buffers.share_bytes_with(taken));
}

std::optional<Extent> Loan::input_in_place_among(const Buffers& taken) const {
  if (!input_.is_in_place || !input_.buffers.share_bytes_with(taken)) return std::nullopt;
  return input_.extent;
}

void Loan::divert(const std::shared_ptr<const Diversion>& input,
                  const std::shared_ptr<const Diversion>& output) {
  input_.buffers.divert(input);
  output_.buffers.divert(output);
  if (is_sliced()) slices_->divert(input, output);
}

Status Loan::stage_input() const {
  for (DevicePin* const pin : {input_.device_pin, output_.device_pin}) {
    if (pin != nullptr) pin->make(team_);
  }
  if (stages_slices() || has_own_part_left()) {
    if (Status usable = probe_input(); !usable) return usable;
  }
  if (bytes_to_stage() == 0) return {};
  return input_.buffers.read(0, input_.copy) ? Status() : status_of(Fault::kInput);
}

void Loan::report_copies_to(const CopyMeter& meter) {
  meter_ = meter;
  if (is_sliced()) slices_->report_to(meter);
}

Status Loan::deliver_output() const {
  if (bytes_to_deliver() == 0) return {};
  const bool in_slices = has_own_part_left() || (is_sliced() && slices_->takes_output());
  const Fault fault = in_slices ? slices_->deliver_rest() : write_whole_output();
  if (fault != Fault::kNone && must_restore_input()) {
    if (Status restored = restore_input(); !restored) return restored;
  }
  return status_of(fault);
}

// Memory says beforehand whether it can be written. An accessor does not, so what it is about to
// overwrite must be kept.
Fault Loan::write_whole_output() const {
  const Buffers& output = output_.buffers;
  const bool lies_over_input = overlaps_ || defers_output_;
  const auto read = [&](uint64_t offset, std::span<std::byte> to) {
    return output.read(offset, to);
  };
  const auto write = std::bind_front(&Buffers::write, &output);
  if (!lies_over_input || !output.has_accessor()) {
    const bool is_one_write =
        output.count_regions() == 1 && output.bytes() <= CopyMeter::kStepBytes;
    const Copiers::Team team = output.team_among(team_);
    const bool is_safe = !lies_over_input || is_one_write || output.are_writable(meter_, team);
    return is_safe && meter_.copy_in_steps(output_.copy, write, team) ? Fault::kNone
                                                                      : Fault::kOutput;
  }
  const bool has_copy = can_restore_ && !defers_output_;
  std::vector<std::byte> former(has_copy ? 0 : output.bytes());
  if (!has_copy && !meter_.copy_in_steps(former, read)) return Fault::kOutput;
  if (meter_.copy_in_steps(output_.copy, write)) return Fault::kNone;
  const bool is_undone = has_copy ? input_.buffers.write(0, input_.copy) : output.write(0, former);
  return is_undone ? Fault::kOutput : Fault::kRestoration;
}

Buffers Loan::fallible_output(const Arena& arena) const {
  Buffers outside = output_.buffers;
  if (outside.has_accessor()) return outside;
  outside.skip_if([&](const std::byte* data) { return arena.contains(data); });
  return outside;
}

void Loan::split_output(const Arena& arena) {
  if (output_.pinned.empty()) return;
  fallible_output_ = fallible_output(arena);
  output_.buffers.skip_if([&](const std::byte* data) { return !arena.contains(data); });
}

Status Loan::deliver_fallible_output() const {
  if (!is_output_split()) return deliver_output();
  const bool is_written =
      probe_output() && fallible_output_.are_writable(meter_) &&
      meter_.copy_in_steps(output_.copy, std::bind_front(&Buffers::write, &fallible_output_));
  return is_written ? Status() : status_of(Fault::kOutput);
}

Status Loan::deliver_outside(const Arena& arena) {
  if (output_.buffers.has_accessor()) return {};
  const Buffers ordinary = fallible_output(arena);
  output_.buffers.skip_if([&](const std::byte* data) { return !arena.contains(data); });
  return ordinary.write(0, output_.copy) ? Status() : status_of(Fault::kOutput);
}

Status Loan::restore_input() const {
  slices_->note_input_restored();
  return input_.buffers.write(0, input_.copy) ? Status() : status_of(Fault::kRestoration);
}

Submit Loan::submission_of(const Call& call) const {
  return {.receives = call.receives,
          .collective = call.collective,
          .input = input_.extent,
          .output = output_.extent,
          .workspace = workspace_.extent,
          .counts = counts_.extent,
          .factor = call.factor,
          .staging = board_.extent};
}

}  // namespace weft::clients
