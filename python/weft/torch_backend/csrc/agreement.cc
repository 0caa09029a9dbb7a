#include "agreement.h"

#include <c10/util/StringUtil.h>
#include <c10/util/hash.h>

namespace weft::pytorch {
namespace {

size_t elements_in(const Buffers& buffers) {
  size_t sum = 0;
  for (const weft_buffer& buffer : buffers.list) {
    size_t count = buffer.count;
    for (const weft_axis& axis : std::span(buffer.axes, buffer.num_axes)) count *= axis.count;
    sum += count;
  }
  return sum;
}

// Those of all ranks add up to zero if both ends of every part agree on its size.
uint64_t balance_of(const Call& exchange, int rank) {
  const auto digest_of = [](uint64_t sender, uint64_t receiver, uint64_t count) {
    return c10::twang_mix64(c10::twang_mix64(sender << 32 | receiver) + count);
  };
  uint64_t balance = 0;
  for (size_t peer = 0; peer < exchange.input_counts.size(); ++peer) {
    balance += digest_of(rank, peer, exchange.input_counts[peer]) -
               digest_of(peer, rank, exchange.output_counts[peer]);
  }
  return balance;
}

}  // namespace

std::optional<Call> require_agreement(Call& call, const Group& group) {
  // In these all hosts compare their labels, but only the root compares sizes.
  if (call.kind == WEFT_GATHER || call.kind == WEFT_SCATTER) {
    call.label +=
        c10::str("parts of ", elements_in(call.kind == WEFT_GATHER ? call.inputs : call.outputs));
  }
  if (group.host_count() <= 2) return std::nullopt;  // Both see every disagreement.
  if (call.kind == WEFT_BROADCAST) {
    return Call{.name = call.name,
                .kind = WEFT_BARRIER,
                .label = c10::str("broadcast of ", elements_in(call.inputs), ' ', call.type_name,
                                  call.label, " from ", call.rank),
                .timeout = call.timeout};
  }
  if (call.kind != WEFT_ALLTOALL) return std::nullopt;
  call.imbalance = std::make_shared<uint64_t>(balance_of(call, group.rank()));
  const Buffers sum{.list = {{call.imbalance.get(), 1}}};
  return Call{.name = call.name,
              .kind = WEFT_ALLREDUCE,
              .type = WEFT_UINT64,
              .inputs = sum,
              .outputs = sum,
              .label = c10::str("for an all-to-all of ", call.type_name),
              .timeout = call.timeout};
}

}  // namespace weft::pytorch
