#include "client/operation.h"

#include <algorithm>
#include <bit>

#include "core/collective/summation.h"

namespace weft::clients {
namespace {

bool overlap(const void* first, uint64_t first_bytes, const void* second, uint64_t second_bytes) {
  const auto a = reinterpret_cast<uintptr_t>(first);
  const auto b = reinterpret_cast<uintptr_t>(second);
  return a <= b ? b - a < first_bytes : a - b < second_bytes;
}

// What this host's ranks get of a reduce-scatter. It may have far more of them than the others.
uint64_t own_parts(const Roster& roster, BufferSizes sizes, const Welcome& fabric) {
  return sizes.output_bytes *
         roster.ranks_of(roster.member_at(static_cast<HostId>(fabric.host))).size();
}

uint64_t scratch_for_rounds(const Collective& collective, const Roster& roster, BufferSizes sizes,
                            const Welcome& fabric) {
  // Recursive doubling exchanges the whole tensor in each round. Unless it is asked for by name, it
  // is chosen only for one that takes a round trip or two to send.
  const auto measured = static_cast<uint64_t>(fabric.link_rate.bytes_in(roster.round_trip()));
  uint64_t in_each_round =
      std::min(sizes.input_bytes, 2 * std::max(fabric.round_trip_bytes, measured));
  uint64_t widened = std::min({sizes.input_bytes, kMostBytesWidened,
                               in_each_round + roster.members() * fabric.slot_bytes_in_all_lanes});
  if (collective.kind == CollectiveKind::kReduceScatter) {
    in_each_round +=
        std::min(own_parts(roster, sizes, fabric), roster.members() * fabric.round_trip_bytes);
  } else if (collective.algorithm != Algorithm::kAuto &&
             collective.algorithm != Algorithm::kAutoFixed) {
    widened = sizes.input_bytes;
    if (collective.algorithm == Algorithm::kRecursiveDoubling) in_each_round = sizes.input_bytes;
  }
  const uint64_t rounds = std::bit_width(static_cast<unsigned>(roster.members()));
  const unsigned widening = widening_for_rounds(collective);
  const uint64_t whole = sizes.input_bytes
                         << least_widening(collective.element, collective.reduction);
  return 3 * std::max(whole, widened << widening) + (2 * rounds * in_each_round << widening);
}

// Operands that come straight to their owner take a tensor at each level, but at least a slot each.
uint64_t scratch_for_owners(const Collective& collective, const Roster& roster, BufferSizes sizes,
                            const Welcome& fabric) {
  const uint64_t slots = fabric.slot_bytes_in_all_lanes;
  const uint64_t least = collective.kind == CollectiveKind::kReduceScatter
                             ? roster.members() * std::min(slots, own_parts(roster, sizes, fabric))
                             : std::min(roster.members(), kMostOperands) * slots;
  return (3 * sizes.input_bytes + least)
         << least_widening(collective.element, collective.reduction);
}

}  // namespace

Status Loan::Piece::place(Arena& arena, const void* pointer, uint64_t bytes, bool must_stage) {
  if (bytes == 0) return {};
  Result<std::optional<Extent>> found = arena.pin(pointer, bytes);
  if (!found) return found.error();
  pinned = *found;
  if (pinned && !must_stage && arena.guard_ends(*pinned)) {
    is_in_place = true;
    extent = *pinned;
    return {};
  }
  Result<Extent> borrowed = arena.borrow(bytes);
  if (!borrowed) return borrowed.error();
  extent = *borrowed;
  is_borrowed = true;
  return {};
}

Status Loan::arrange(Arena& arena, const void* input, void* output, BufferSizes sizes,
                     uint64_t workspace_bytes) {
  application_input_ = input;
  application_output_ = output;
  // A restarted daemon reads inputs again, and an error must leave them intact. So an output that
  // overlaps its input is kept aside until the operation has succeeded.
  const bool in_place = overlap(input, sizes.input_bytes, output, sizes.output_bytes);
  Status status = input_.place(arena, input, sizes.input_bytes, false);
  if (status) status = output_.place(arena, output, sizes.output_bytes, in_place);
  if (status) status = workspace_.place(arena, nullptr, workspace_bytes, true);
  for (const Piece* piece : {&input_, &output_, &workspace_}) {
    if (status) status = arena.commit(piece->extent);
  }
  return status;
}

void Loan::return_to(Arena& arena) {
  // Spares are taken latest first, so this order gives each block the same use next time.
  for (const Piece* piece : {&workspace_, &output_, &input_}) {
    if (piece->is_in_place) arena.release_ends(piece->extent);
    if (piece->pinned) arena.unpin(*piece->pinned);
    if (piece->is_borrowed) arena.give_back(piece->extent);
  }
  *this = {};
}

void Loan::add_buffers_to(Arena::InUse& in_use) const {
  if (input_.is_in_place) in_use.inputs.push_back(*input_.pinned);
  if (output_.is_in_place) in_use.outputs.push_back(*output_.pinned);
}

Status Loan::stage_input(const Arena& arena) const {
  return input_.is_borrowed ? arena.copy_in(input_.extent, application_input_) : Status();
}

Status Loan::deliver_output(const Arena& arena) const {
  if (!output_.is_borrowed || application_output_ == nullptr) return {};
  if (!output_.pinned) return arena.copy_out(output_.extent, application_output_);
  arena.copy_within(output_.extent, *output_.pinned);
  return {};
}

uint64_t workspace_bytes(const Collective& collective, const Roster& roster, BufferSizes sizes,
                         const Welcome& fabric) {
  constexpr uint64_t kBytesPerMember = 256;
  constexpr uint64_t kSlack = 256 << 10;
  const uint64_t fixed = kSlack + kBytesPerMember * roster.members();
  const bool reduces = collective.kind == CollectiveKind::kAllReduce ||
                       collective.kind == CollectiveKind::kReduceScatter ||
                       collective.kind == CollectiveKind::kRollCall;
  if (!reduces) return fixed;
  return fixed + std::max(scratch_for_rounds(collective, roster, sizes, fabric),
                          scratch_for_owners(collective, roster, sizes, fabric));
}

}  // namespace weft::clients
