#include "client/loan.h"

#include "client/workspace.h"
#include "core/base/invalid.h"
#include "core/collective/counts.h"

namespace weft::clients {
namespace {

Error unusable(std::string_view what, const Buffers& buffers) {
  return invalid(
      "the {} is not {} bytes of usable host memory: was it freed, or is it on an accelerator?",
      what, buffers.bytes());
}

}  // namespace

Status Loan::Piece::pin(Arena& arena, const Buffers& given) {
  buffers = given;
  for (const std::span<std::byte> buffer : buffers.hulls()) {
    const Result<std::optional<Extent>> found = arena.pin(buffer.data(), buffer.size());
    if (!found) return found.error();
    if (*found) pinned.push_back(**found);
  }
  return {};
}

Status Loan::Piece::place(Arena& arena, uint64_t bytes, bool must_stage) {
  if (bytes == 0) return {};
  // Buffers that touch may yet have come from two calls of weft_alloc.
  if (!must_stage && pinned.size() == buffers.hulls().size() && buffers.is_one_row() &&
      arena.find(buffers.hulls().front().data(), bytes) &&
      arena.guard_ends({pinned.front().offset, bytes})) {
    is_in_place = true;
    extent = {pinned.front().offset, bytes};
    return {};
  }
  Result<Extent> borrowed = arena.borrow(bytes);
  if (!borrowed) return borrowed.error();
  extent = *borrowed;
  is_borrowed = true;
  return {};
}

Status Loan::pin(Arena& arena, const Call& call) {
  const Status status = input_.pin(arena, call.inputs);
  return status ? output_.pin(arena, call.outputs) : status;
}

Status Loan::arrange(Arena& arena, const Call& call, const Membership& membership,
                     const Welcome& fabric) {
  const bool lends_workspace = call.collective.kind == CollectiveKind::kSend ||
                               membership.roster.local_index_of(membership.rank) == 0;
  const uint64_t workspace =
      lends_workspace ? workspace_bytes(call.collective, membership.roster, call.sizes, fabric) : 0;
  const std::vector<uint64_t> counts = pack_counts(call.collective);
  // A restarted daemon reads inputs again, and an error must leave them intact. So an output that
  // overlaps its input is kept aside until the operation has succeeded.
  Status status = input_.place(arena, call.sizes.input_bytes, false);
  if (status)
    status =
        output_.place(arena, call.sizes.output_bytes, call.outputs.empty() || is_in_place(call));
  if (status) status = workspace_.place(arena, workspace, true);
  if (status) status = counts_.place(arena, counts.size() * sizeof(uint64_t), true);
  for (const Piece* piece : {&input_, &output_, &workspace_}) {
    if (status) status = arena.commit(piece->extent);
  }
  return status && !counts.empty() ? arena.copy_in(counts_.extent, counts.data()) : status;
}

void Loan::return_to(Arena& arena) {
  // Spares are taken latest first, so this order gives each block the same use next time.
  for (const Piece* piece : {&counts_, &workspace_, &output_, &input_}) {
    if (piece->is_in_place) arena.release_ends(piece->extent);
    for (const Extent buffer : piece->pinned) arena.unpin(buffer);
    if (piece->is_borrowed) arena.give_back(piece->extent);
  }
  *this = {};
}

void Loan::add_buffers_to(Arena::InUse& in_use) const {
  if (input_.is_in_place) in_use.inputs.push_back(input_.extent);
  if (output_.is_in_place) in_use.outputs.push_back(output_.extent);
}

Status Loan::probe_input() const {
  return input_.buffers.have_readable_ends() ? Status() : unusable("input", input_.buffers);
}

Status Loan::stage_input(const Arena& arena) const {
  if (!input_.is_borrowed || input_.buffers.read(0, arena.bytes_of(input_.extent))) return {};
  return unusable("input", input_.buffers);
}

Status Loan::deliver_output(const Arena& arena) const {
  if (!output_.is_borrowed || output_.buffers.empty()) return {};
  if (output_.buffers.write(0, arena.bytes_of(output_.extent))) return {};
  return unusable("output", output_.buffers);
}

Submit Loan::submission_of(const Call& call) const {
  return {.receives = call.receives,
          .collective = call.collective,
          .input = input_.extent,
          .output = output_.extent,
          .workspace = workspace_.extent,
          .counts = counts_.extent,
          .factor = call.factor};
}

}  // namespace weft::clients
