#include "client/overtaking.h"

#include <algorithm>
#include <vector>

#include "client/operation.h"
#include "core/base/invalid.h"

namespace weft::clients {
namespace {

using Stretch = Diversion::Stretch;

uint64_t end_of(const Stretch& stretch) {
  return stretch.offset + stretch.bytes;
}

// A transposed tensor has a row for each element, but mostly needs only one stretch.
void append(std::vector<Stretch>& stretches, const Stretch& next) {
  if (!stretches.empty()) {
    Stretch& last = stretches.back();
    std::byte* const after = last.stand_in != nullptr ? last.stand_in + last.bytes : nullptr;
    if (end_of(last) == next.offset && after == next.stand_in) {
      last.bytes += next.bytes;
      return;
    }
  }
  stretches.push_back(next);
}

// So many rows take about as long as a step of a copy.
constexpr uint64_t kRowsPerStep = 1 << 16;

// Each piece of the tensor in turn, with where its bytes now are, and whether that is a diversion.
template <typename Visit>
void visit_pieces(const Buffers& tensor, const CopyMeter& meter, Visit visit) {
  uint64_t rows = 0;
  std::span<const Stretch> diverted;
  if (tensor.diversion() != nullptr) diverted = tensor.diversion()->stretches;
  tensor.visit_rows([&](const uint64_t start, std::span<std::byte> row) {
    if (++rows % kRowsPerStep == 0) meter.note_step();
    auto next = std::ranges::upper_bound(diverted, start, {}, end_of);
    for (uint64_t at = start, end = 0; at < start + row.size(); at = end) {
      end = start + row.size();
      if (next == diverted.end() || at < next->offset) {
        if (next != diverted.end()) end = std::min(end, next->offset);
        visit(Stretch{at, end - at, &row[at - start]}, false);
      } else {
        end = std::min(end, end_of(*next));
        std::byte* const there = next->stand_in ? next->stand_in + (at - next->offset) : nullptr;
        visit(Stretch{at, end - at, there}, true);
        ++next;
      }
    }
  });
}

// The addresses that a receive is about to write, laid end to end.
class Taken {
 public:
  Taken(const Buffers& tensor, const CopyMeter& meter) : meter_(meter) {
    std::vector<Range> all = list_ranges(tensor);
    if (!std::ranges::is_sorted(all, {}, &Range::start)) std::ranges::sort(all, {}, &Range::start);
    for (const Range& range : all) {
      if (ranges_.empty() || range.start > ranges_.back().end) {
        ranges_.push_back({range.start, range.end, bytes()});
      }
      ranges_.back().end = std::max(ranges_.back().end, range.end);
    }
  }

  std::shared_ptr<std::byte[]> make_stand_in() const {
    return std::make_unique_for_overwrite<std::byte[]>(bytes());
  }

  // It includes the tensor's present diversion. The stretches that are new are added to `moved`.
  // Null if there are none.
  std::shared_ptr<Diversion> divert(const Buffers& tensor,
                                    const std::shared_ptr<std::byte[]>& stand_in,
                                    std::vector<Stretch>& moved) const {
    auto diversion = std::make_shared<Diversion>();
    visit_pieces(tensor, meter_, [&](const Stretch& piece, bool is_diverted) {
      const auto start = reinterpret_cast<uintptr_t>(piece.stand_in);
      uint64_t done = 0;
      const auto keep_until = [&](uint64_t end) {
        if (!is_diverted || end == done) return;
        append(diversion->stretches,
               {piece.offset + done, end - done, start != 0 ? piece.stand_in + done : nullptr});
      };
      for (auto range = std::ranges::upper_bound(ranges_, start, {}, &Range::end);
           start != 0 && range != ranges_.end() && range->start < start + piece.bytes; ++range) {
        const uint64_t first = std::max(range->start, start);
        keep_until(first - start);
        done = std::min(range->end - start, piece.bytes);
        const Stretch stretch{
            piece.offset + (first - start), done - (first - start),
            stand_in ? &stand_in[range->place + (first - range->start)] : nullptr};
        append(moved, stretch);
        append(diversion->stretches, stretch);
      }
      keep_until(piece.bytes);
    });
    if (moved.empty()) return nullptr;
    if (tensor.diversion() != nullptr) diversion->memory = tensor.diversion()->memory;
    if (stand_in) diversion->memory.push_back(stand_in);
    return diversion;
  }

 private:
  struct Range {
    uint64_t start = 0;
    uint64_t end = 0;
    uint64_t place = 0;  // In a stand-in.
  };

  // Footprints have the rows joined and mostly in order, but know of no diversion.
  std::vector<Range> list_ranges(const Buffers& tensor) const {
    std::vector<Range> all;
    if (tensor.diversion() != nullptr) {
      visit_pieces(tensor, meter_, [&](const Stretch& piece, bool) {
        const auto start = reinterpret_cast<uintptr_t>(piece.stand_in);
        if (start != 0) all.push_back({start, start + piece.bytes});
      });
      return all;
    }
    for (size_t region = 0; region < tensor.count_regions(); ++region) {
      const Footprint footprint = tensor.footprint(region);
      for (uint64_t row = 0, rows = footprint.count_rows(); row < rows; ++row) {
        const uint64_t start = footprint.start() + footprint.offset_of_row(row);
        all.push_back({start, start + footprint.row_bytes()});
        if (all.size() % kRowsPerStep == 0) meter_.note_step();
      }
    }
    return all;
  }

  uint64_t bytes() const {
    return ranges_.empty() ? 0 : ranges_.back().place + (ranges_.back().end - ranges_.back().start);
  }

  const CopyMeter& meter_;
  std::vector<Range> ranges_;
};

bool save(const Buffers& tensor, std::span<const Stretch> stretches, const CopyMeter& meter) {
  return std::ranges::all_of(stretches, [&](const Stretch& each) {
    return meter.copy_in_steps({each.stand_in, each.bytes},
                               [&](uint64_t offset, std::span<std::byte> part) {
                                 return tensor.read(each.offset + offset, part);
                               });
  });
}

}  // namespace

// Tensors in plain memory share a stand-in, through which one call's result still reaches the next.
// An accessor may show the same addresses differently, so its input gets one of its own.
Status Overtaking::prepare(const CopyMeter& meter) {
  if (calls.empty()) return {};
  const Taken addresses(taken, meter);
  const bool is_any_read = std::ranges::any_of(calls, [&](const Overtaken& each) {
    const Buffers& input = each.call->call.inputs;
    return each.reads_input && !input.has_accessor() && input.overlap(taken);
  });
  const std::shared_ptr<std::byte[]> shared = is_any_read ? addresses.make_stand_in() : nullptr;
  const Overtaken* last_saved = nullptr;
  for (Overtaken& each : calls) {
    const Call& call = each.call->call;
    std::vector<Stretch> moved;
    each.output =
        addresses.divert(call.outputs, call.outputs.has_accessor() ? nullptr : shared, moved);
    if (each.reads_input && last_saved != nullptr &&
        call.inputs.reads_like(last_saved->call->call.inputs)) {
      each.input = last_saved->input;
      continue;
    }
    std::shared_ptr<std::byte[]> stand_in;
    if (each.reads_input) {
      stand_in = call.inputs.has_accessor() ? addresses.make_stand_in() : shared;
    }
    moved.clear();
    each.input = addresses.divert(call.inputs, stand_in, moved);
    if (each.input == nullptr || stand_in == nullptr) continue;
    if (!save(call.inputs, moved, meter)) {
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
