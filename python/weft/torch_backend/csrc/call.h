#pragma once

#include <c10/core/StorageImpl.h>

#include <climits>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "threads.h"
#include "weft.h"

namespace weft::pytorch {

constexpr int kAnyRank = -1;
constexpr int kTagOfMonitoredBarriers = -INT_MAX;

using WeakStorage = c10::weak_intrusive_ptr<c10::StorageImpl>;

// The input or the output of a call.
struct Buffers {
  std::vector<weft_buffer> list;
  std::vector<std::shared_ptr<const std::vector<weft_axis>>> axes;  // To which `list` points.
  std::vector<std::span<const std::byte>> hulls;  // From each tensor's first byte to its last.
  std::vector<size_t> row_bytes;                  // Of each in `list`.
  std::shared_ptr<const weft_polled_accessor>
      accessor;                       // If any are on a device. It owns its context.
  std::vector<WeakStorage> storages;  // Of each in `list`, if they are tensors.
};

// Quick, but also true of tensors that only interleave, such as two columns of a matrix.
bool may_overlap(const Buffers& first, const Buffers& second);

bool overlap(const Buffers& first, const Buffers& second);

// The bytes that are not among `taken`.
Buffers without(const Buffers& buffers, const Buffers& taken);

// The same elements, but those among `taken` lie in `scratch`, which is made to hold them. Nothing
// if that would split an element, or a tensor on a device.
std::optional<Buffers> divert(const Buffers& buffers, const Buffers& taken,
                              std::vector<std::byte>& scratch);

// A weft_call that owns its lists.
struct Call {
  const char* name = "";  // For errors.
  weft_kind kind = WEFT_BARRIER;
  weft_type type = WEFT_BYTES;
  const char* type_name = "";
  Buffers inputs;
  Buffers outputs;
  std::vector<size_t> input_counts;
  std::vector<size_t> output_counts;
  weft_reduction reduction = WEFT_SUM;
  double factor = 1;
  int rank = 0;
  int tag = 0;
  std::string label;
  std::string shape;        // For errors, if the label has it.
  Seconds timeout{};        // If it is not positive, the group's.
  bool is_awaited = false;  // Whoever starts it must wait for it next.
  bool is_posted = false;   // As by weft_post_receive.

  bool is_message() const { return kind == WEFT_SEND || kind == WEFT_RECEIVE; }

  // Some calls name their tensor on both sides, whatever the rank does with it.
  bool is_read_by(int own_rank) const {
    return !inputs.hulls.empty() && (kind != WEFT_BROADCAST || rank == own_rank);
  }
  bool is_written_by(int own_rank) const {
    return !outputs.hulls.empty() && kind != (rank == own_rank ? WEFT_BROADCAST : WEFT_REDUCE);
  }

  weft_call view() const {
    weft_call call{};
    call.kind = kind;
    call.type = type;
    call.inputs = inputs.list.data();
    call.num_inputs = inputs.list.size();
    call.outputs = outputs.list.data();
    call.num_outputs = outputs.list.size();
    call.input_counts = input_counts.empty() ? nullptr : input_counts.data();
    call.output_counts = output_counts.empty() ? nullptr : output_counts.data();
    call.reduction = reduction;
    call.factor = factor;
    call.rank = rank;
    call.tag = tag;
    call.label = label.c_str();
    call.timeout_seconds = timeout.count();
    return call;
  }
};

// The messages that go one way between two ranks with one tag, or else a group's collectives.
struct Route {
  weft_kind kind = WEFT_BARRIER;
  int tag = 0;
  int peer = 0;

  static Route of(const Call& call) {
    return call.is_message() ? Route{call.kind, call.tag, call.rank} : Route{};
  }
  auto operator<=>(const Route&) const = default;
};

}  // namespace weft::pytorch
