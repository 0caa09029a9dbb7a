#include "client/call.h"

#include <algorithm>
#include <array>
#include <functional>

#include "core/base/invalid.h"
#include "core/collective/counts.h"
#include "core/collective/opening.h"
#include "weft/weft.h"

namespace weft::clients {
namespace {

using enum CollectiveKind;

// In the order of weft_kind.
constexpr std::array kKinds = {kAllReduce,      kReduceScatter, kAllGather, kBroadcast,
                               kUnevenAllToAll, kBarrier,       kSend,      kSend,
                               kUnevenGather,   kUnevenScatter, kReduce};
static_assert(kKinds[WEFT_REDUCE] == kReduce);

// An input or an output, as the application gave it.
struct Tensor {
  std::span<const weft_buffer> buffers;
  const size_t* counts = nullptr;
  std::string_view name;

  // UINT64_MAX if it would overflow.
  uint64_t elements() const {
    uint64_t sum = 0;
    for (const weft_buffer& buffer : buffers) {
      uint64_t count = buffer.count;
      for (const weft_axis& axis : std::span(buffer.axes, buffer.num_axes)) {
        if (__builtin_mul_overflow(count, axis.count, &count)) count = UINT64_MAX;
      }
      sum = sum_of(std::array{sum, count});
    }
    return sum;
  }

  // If they cannot be equal they come out too short, which in_bytes() then reports.
  std::vector<uint64_t> parts(int ranks) const {
    if (counts != nullptr) return {counts, counts + ranks};
    return std::vector<uint64_t>(ranks, elements() / ranks);
  }

  Result<Buffers> in_bytes(uint64_t bytes, const Collective& collective,
                           const Roster& roster) const {
    const uint64_t size = size_of(collective.element);
    if (elements() != bytes / size) {
      return invalid("\"{}\" was given an {} of {} elements, but its parts add up to {}",
                     describe(collective, roster), name, elements(), bytes / size);
    }
    Buffers spans;
    for (const auto& [data, count, axes, num_axes] : buffers) {
      const uint64_t before = spans.bytes();
      if (!spans.append(static_cast<std::byte*>(data), count * size, {axes, num_axes}) ||
          (data == nullptr && spans.bytes() > before)) {
        return invalid("\"{}\" was given a null buffer, or one that cannot exist",
                       describe(collective, roster));
      }
    }
    return spans;
  }
};

// Equal counts make the even collective, so that they meet ranks which have called that.
void set_shared_counts(Collective& collective, std::vector<uint64_t> counts) {
  if (std::ranges::adjacent_find(counts, std::not_equal_to()) == counts.end()) {
    collective.count = counts.front();
  } else {
    collective.counts = std::move(counts);
  }
}

void set_counts(Call& call, const Tensor& input, const Tensor& output, const Membership& member) {
  Collective& collective = call.collective;
  const int ranks = member.roster.ranks();
  const bool is_root = collective.root == member.rank;
  const std::vector<uint64_t> none;
  switch (collective.kind) {
    case kAllGather:
      return set_shared_counts(collective, output.parts(ranks));
    case kReduceScatter:
      return set_shared_counts(collective, input.parts(ranks));
    case kUnevenAllToAll:
      collective.pair_counts[member.rank] = {input.parts(ranks), output.parts(ranks)};
      return;
    case kUnevenGather:
      collective.pair_counts[member.rank] = {{input.elements()},
                                             is_root ? output.parts(ranks) : none};
      return;
    case kUnevenScatter:
      collective.pair_counts[member.rank] = {is_root ? input.parts(ranks) : none,
                                             {output.elements()}};
      return;
    default:
      collective.count = input.buffers.empty() ? output.elements() : input.elements();
  }
}

Status set_sizes(Call& call, const Membership& membership) {
  Collective& collective = call.collective;
  if (collective.element == Element::kBool && collective.reduction == Reduction::kSum) {
    collective.reduction = Reduction::kOr;
  }
  collective.spares_root = 1;
  if (Status valid = validate(collective, membership.roster); !valid) return valid;
  call.sizes = buffer_sizes(collective, membership.roster, membership.rank);
  if (collective.kind == kSend) {
    (call.receives ? call.sizes.input_bytes : call.sizes.output_bytes) = 0;
  }
  return {};
}

Result<Call> with_buffers(Call call, const Tensor& input, const Tensor& output,
                          const Membership& member) {
  Result<Buffers> inputs = input.in_bytes(call.sizes.input_bytes, call.collective, member.roster);
  if (!inputs) return inputs.error();
  Result<Buffers> outputs =
      output.in_bytes(call.sizes.output_bytes, call.collective, member.roster);
  if (!outputs) return outputs.error();
  call.inputs = std::move(*inputs);
  call.outputs = std::move(*outputs);
  return call;
}

// All but its sizes and its buffers.
Result<Call> outline_of(const weft_call& given, const NamedType& type, int rank) {
  Call call{.collective = {.kind = kKinds[given.kind]}, .receives = given.kind == WEFT_RECEIVE};
  Collective& collective = call.collective;
  if (given.kind != WEFT_BARRIER) {
    collective.element = type.element;
    call.type_name = type.name;
  }
  if (given.label != nullptr && *given.label != '\0') {
    if (!call.type_name.empty()) call.type_name += ", ";
    call.type_name = shorten_type_name(call.type_name + given.label);
  }
  collective.root = given.rank;
  if (collective.kind == kSend) {
    collective.root = call.receives ? given.rank : rank;
    collective.peer = call.receives ? rank : given.rank;
    collective.tag = given.tag;
  }
  if (collective.kind == kAllReduce) collective.algorithm = narrow<Algorithm>(given.algorithm);
  if (!reduces(collective.kind)) return call;
  collective.reduction = narrow<Reduction>(given.reduction);
  if (given.reduction == WEFT_PREMUL_SUM) call.factor = given.factor;
  return call;
}

bool has_null_list(const weft_buffer* buffers, size_t count) {
  const auto lacks_axes = [](const weft_buffer& each) {
    return each.axes == nullptr && each.num_axes > 0;
  };
  return count > 0 && (buffers == nullptr || std::any_of(buffers, buffers + count, lacks_axes));
}

}  // namespace

Result<Call> make_call(Collective collective, const void* input, void* output, bool receives,
                       const Membership& membership) {
  Call call{.collective = std::move(collective), .receives = receives};
  if (Status valid = set_sizes(call, membership); !valid) return valid.error();
  const uint64_t size = size_of(call.collective.element);
  const weft_buffer from{const_cast<void*>(input), call.sizes.input_bytes / size};
  const weft_buffer to{output, call.sizes.output_bytes / size};
  return with_buffers(std::move(call), {{&from, 1}}, {{&to, 1}}, membership);
}

Result<Call> make_call(const weft_call& given, const NamedType& type,
                       const Membership& membership) {
  const weft_kind kind = given.kind;
  if (static_cast<size_t>(kind) >= kKinds.size()) {
    return invalid("there is no kind of call number {}", static_cast<int>(kind));
  }
  if (has_null_list(given.inputs, given.num_inputs) ||
      has_null_list(given.outputs, given.num_outputs)) {
    return invalid("weft_start was given a null list of buffers or of axes");
  }
  Result<Call> call = outline_of(given, type, membership.rank);
  if (!call) return call;

  Tensor input{{given.inputs, given.num_inputs}, given.input_counts, "input"};
  Tensor output{{given.outputs, given.num_outputs}, given.output_counts, "output"};
  const bool is_root = given.rank == membership.rank;
  if (kind == WEFT_BARRIER || kind == WEFT_RECEIVE ||
      (!is_root && (kind == WEFT_BROADCAST || kind == WEFT_SCATTER))) {
    input.buffers = {};
  }
  if (kind == WEFT_BARRIER || kind == WEFT_SEND ||
      (is_root ? kind == WEFT_BROADCAST : kind == WEFT_GATHER || kind == WEFT_REDUCE)) {
    output.buffers = {};
  }
  set_counts(*call, input, output, membership);
  if (Status valid = set_sizes(*call, membership); !valid) return valid.error();
  return with_buffers(std::move(*call), input, output, membership);
}

Call make_roll_call(const Membership& membership, std::span<Incarnation> answer) {
  return {.collective = roll_call_of(membership.roster),
          .inputs = Buffers(std::as_writable_bytes(answer)),
          .sizes = {answer.size_bytes(), answer.size_bytes()}};
}

bool is_in_place(const Call& call) {
  return call.inputs.overlap(call.outputs);
}

}  // namespace weft::clients
