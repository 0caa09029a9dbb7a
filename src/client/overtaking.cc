#include "client/overtaking.h"

#include <algorithm>
#include <vector>

#include "client/operation.h"
#include "core/base/invalid.h"

namespace weft::clients {
namespace {

// Of addresses, or of offsets in a tensor.
struct Range {
  uint64_t start = 0;
  uint64_t end = 0;
};

Range range_of(std::span<std::byte> row) {
  const auto start = reinterpret_cast<uintptr_t>(row.data());
  return {start, start + row.size()};
}

void sort_and_join(std::vector<Range>& ranges) {
  std::ranges::sort(ranges, {}, &Range::start);
  size_t kept = 0;
  for (const Range range : ranges) {
    if (kept > 0 && range.start <= ranges[kept - 1].end) {
      ranges[kept - 1].end = std::max(ranges[kept - 1].end, range.end);
    } else {
      ranges[kept++] = range;
    }
  }
  ranges.resize(kept);
}

// It includes the tensor's present diversion. Null if the tensor has none of the addresses.
std::shared_ptr<Diversion> divert(const Buffers& tensor, std::span<const Range> taken) {
  std::vector<Range> offsets;
  tensor.visit_rows([&](uint64_t offset, std::span<std::byte> row) {
    const auto [start, end] = range_of(row);
    for (auto each = std::ranges::upper_bound(taken, start, {}, &Range::end);
         each != taken.end() && each->start < end; ++each) {
      offsets.push_back({offset + (std::max(each->start, start) - start),
                         offset + (std::min(each->end, end) - start)});
    }
  });
  if (offsets.empty()) return nullptr;
  if (const Diversion* const present = tensor.diversion()) {
    for (const Diversion::Stretch& each : present->stretches) {
      offsets.push_back({each.offset, each.offset + each.bytes});
    }
  }
  sort_and_join(offsets);
  auto diversion = std::make_shared<Diversion>();
  uint64_t bytes = 0;
  for (const auto [start, end] : offsets) {
    diversion->stretches.push_back({start, end - start, bytes});
    bytes += end - start;
  }
  return diversion;
}

bool save(const Buffers& tensor, Diversion& diversion, const CopyMeter& meter) {
  diversion.saved.resize(diversion.stretches.back().saved_at + diversion.stretches.back().bytes);
  return std::ranges::all_of(diversion.stretches, [&](const Diversion::Stretch& each) {
    return meter.copy_in_steps(std::span(diversion.saved).subspan(each.saved_at, each.bytes),
                               [&](uint64_t offset, std::span<std::byte> part) {
                                 return tensor.read(each.offset + offset, part);
                               });
  });
}

}  // namespace

Status Overtaking::prepare(const CopyMeter& meter) {
  if (calls.empty()) return {};
  std::vector<Range> addresses;
  taken.visit_rows([&](uint64_t, std::span<std::byte> row) { addresses.push_back(range_of(row)); });
  sort_and_join(addresses);
  const Overtaken* last_saved = nullptr;
  for (Overtaken& each : calls) {
    const Call& call = each.call->call;
    each.output = divert(call.outputs, addresses);
    if (each.reads_input && last_saved != nullptr &&
        call.inputs.reads_like(last_saved->call->call.inputs)) {
      each.input = last_saved->input;
      continue;
    }
    const std::shared_ptr<Diversion> input = divert(call.inputs, addresses);
    each.input = input;
    if (input == nullptr || !each.reads_input) continue;
    if (!save(call.inputs, *input, meter)) {
      return invalid(
          "an earlier call's input in this buffer is not {} bytes of usable host memory: was it "
          "freed, or is it on an accelerator?",
          call.inputs.bytes());
    }
    last_saved = &each;
  }
  return {};
}

}  // namespace weft::clients
