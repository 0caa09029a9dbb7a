#include "tensors.h"

#include <torch/csrc/distributed/c10d/debug.h>
#include <numeric>

#include "callbacks.h"
#include "devices.h"

namespace weft::pytorch {
namespace {

std::optional<weft_type> own_type_of(at::ScalarType type) {
  constexpr std::pair<at::ScalarType, weft_type> kTypes[] = {
      {at::kFloat, WEFT_FLOAT32}, {at::kDouble, WEFT_FLOAT64}, {at::kBFloat16, WEFT_BFLOAT16},
      {at::kHalf, WEFT_FLOAT16},  {at::kInt, WEFT_INT32},      {at::kLong, WEFT_INT64},
      {at::kByte, WEFT_BYTES},    {at::kChar, WEFT_INT8},      {at::kShort, WEFT_INT16},
      {at::kUInt16, WEFT_UINT16}, {at::kUInt32, WEFT_UINT32},  {at::kUInt64, WEFT_UINT64},
      {at::kBool, WEFT_BOOL}};
  for (const auto& [theirs, ours] : kTypes) {
    if (theirs == type) return ours;
  }
  return std::nullopt;
}

// A type that Weft lacks goes under its own name: a complex number as two real ones, and any other
// as bytes. Returns how many of Weft's elements make one of the tensor's.
size_t set_type(Call& call, at::ScalarType type, Group& group) {
  if (const std::optional<weft_type> own = own_type_of(type)) {
    call.type = *own;
    return 1;
  }
  const std::optional<weft_type> half = own_type_of(c10::toRealValueType(type));
  check(weft_name_type(group.handles()->connection.get(), half.value_or(WEFT_BYTES),
                       c10::toString(type), &call.type));
  return half ? 2 : c10::elementSize(type);
}

void set_reduction(Call& call, const c10d::ReduceOp& op, at::ScalarType type, Group& group) {
  // In the order of ReduceOp::RedOpType.
  constexpr std::array kReductions = {WEFT_SUM, WEFT_AVERAGE, WEFT_PRODUCT,
                                      WEFT_MIN, WEFT_MAX,     WEFT_AND,
                                      WEFT_OR,  WEFT_XOR,     WEFT_PREMUL_SUM};
  static_assert(kReductions[c10d::ReduceOp::PREMUL_SUM] == WEFT_PREMUL_SUM);
  require(op.op_ < kReductions.size(), "there is no reduction number ", int{op.op_});
  const weft_reduction reduction = call.reduction = kReductions[op.op_];

  const at::ScalarType real = c10::toRealValueType(type);
  const bool is_bitwise = reduction == WEFT_AND || reduction == WEFT_OR || reduction == WEFT_XOR;
  const bool adds =
      reduction == WEFT_SUM || reduction == WEFT_AVERAGE || reduction == WEFT_PREMUL_SUM;
  require(own_type_of(real).has_value(), type, " cannot be reduced");
  require(adds || !c10::isComplexType(type), "complex numbers can only be added or averaged");
  require(!is_bitwise || !c10::isFloatingType(real), "BAND, BOR and BXOR take no floats");
  if (reduction != WEFT_PREMUL_SUM) return;

  const auto* const given = dynamic_cast<c10d::NCCLPreMulSumSupplement*>(op.supplement_.get());
  require(given != nullptr && c10::isFloatingType(real), "PREMUL_SUM takes a factor, and floats");
  if (given->tensor_factor.defined()) await_contents({given->tensor_factor}, group);
  call.factor =
      given->tensor_factor.defined() ? given->tensor_factor.item<double>() : given->double_factor;
}

std::span<const std::byte> hull_of(const at::Tensor& tensor) {
  require(tensor.has_storage() &&
              (tensor.storage().data() != nullptr || tensor.storage().nbytes() == 0),
          "this tensor has no memory itself: pass a plain one");
  const size_t size = tensor.element_size();
  size_t elements = 1;
  for (int64_t axis = 0; axis < tensor.dim(); ++axis) {
    elements += (tensor.size(axis) - 1) * tensor.stride(axis);
  }
  const size_t offset = tensor.storage_offset() * size;
  require(offset + elements * size <= tensor.storage().nbytes(),
          "the tensor's storage has been freed or shrunk");
  // Asking for mutable memory gives a lazy clone its own.
  return {static_cast<std::byte*>(tensor.storage().mutable_data()) + offset, elements * size};
}

void append(Buffers& buffers, const at::Tensor& tensor, size_t units_in_element) {
  require(!tensor.is_meta(), "a meta tensor has no data");
  require(tensor.layout() == at::kStrided && !tensor.is_nested(),
          "this call takes only dense tensors: call to_dense() first");
  if (tensor.numel() == 0) return;
  buffers.hulls.push_back(hull_of(tensor));

  int64_t run = 1;
  int64_t outer = tensor.dim();
  for (; outer > 0 && (tensor.size(outer - 1) == 1 || tensor.stride(outer - 1) == run); --outer) {
    run *= tensor.size(outer - 1);
  }
  weft_buffer buffer{const_cast<std::byte*>(buffers.hulls.back().data()), run * units_in_element};
  if (outer > 0) {
    const auto axes = std::make_shared<std::vector<weft_axis>>();
    for (int64_t axis = 0; axis < outer; ++axis) {
      axes->push_back({static_cast<size_t>(tensor.size(axis)),
                       tensor.stride(axis) * static_cast<ptrdiff_t>(tensor.element_size())});
    }
    buffer.axes = axes->data();
    buffer.num_axes = axes->size();
    buffers.axes.push_back(axes);
  }
  buffers.list.push_back(buffer);
  buffers.row_bytes.push_back(run * tensor.element_size());
  buffers.storages.push_back(tensor.storage().getWeakStorageImpl());
}

at::ScalarType common_type_of(const TensorCall& call) {
  std::optional<at::ScalarType> type;
  for (const Tensors* side : {&call.inputs, &call.outputs}) {
    for (const at::Tensor& tensor : *side) {
      if (!type) type = tensor.scalar_type();
      require(tensor.scalar_type() == *type, "the tensors mix ", *type, " and ",
              tensor.scalar_type());
    }
  }
  return type.value_or(at::kByte);
}

// That of this rank's own tensors, if every rank's must have the same.
std::string common_shape_in(const TensorCall& call) {
  const bool scatters = call.kind == WEFT_SCATTER || call.kind == WEFT_REDUCE_SCATTER;
  const Tensors& parts = scatters ? call.inputs : call.outputs;
  const auto differ = [](const auto& one, const auto& next) { return one.sizes() != next.sizes(); };
  const bool is_uneven = !(scatters ? call.input_counts : call.output_counts).empty() &&
                         std::ranges::adjacent_find(parts, differ) != parts.end();
  std::string shape;
  if (is_uneven || call.kind == WEFT_ALLTOALL) return shape;
  for (const at::Tensor& own : scatters ? call.outputs : call.inputs) {
    shape += c10::str(own.sizes());
  }
  return shape;
}

}  // namespace

Call translate(const TensorCall& given, const char* name, Group& group) {
  const int64_t lowest = given.kind == WEFT_RECEIVE ? kAnyRank : 0;
  require(given.rank >= lowest && given.rank < group.size(), "there is no rank ", given.rank,
          " in a group of ", group.size());
  require(given.tag > kTagOfMonitoredBarriers, "tag ", given.tag, " is reserved");
  require_no_capture(given.inputs);
  require_no_capture(given.outputs);
  Call call{.name = name,
            .kind = given.kind,
            .input_counts = given.input_counts,
            .output_counts = given.output_counts,
            .rank = static_cast<int>(given.rank),
            .tag = given.tag,
            .label = given.label,
            .timeout = given.waiting.timeout};
  const at::ScalarType type = given.moves_bytes ? at::kByte : common_type_of(given);
  if (given.op != nullptr) set_reduction(call, *given.op, type, group);
  call.type_name = c10::toString(type);
  const size_t units = set_type(call, type, group);
  const auto units_of = [&](const at::Tensor& tensor) -> size_t {
    return given.moves_bytes ? tensor.element_size() : units;
  };
  for (const at::Tensor& tensor : given.inputs) append(call.inputs, tensor, units_of(tensor));
  for (const at::Tensor& tensor : given.outputs) append(call.outputs, tensor, units_of(tensor));
  call.inputs.accessor = accessor_for(given.inputs);
  call.outputs.accessor = accessor_for(given.outputs);
  for (size_t& count : call.input_counts) count *= units;
  for (size_t& count : call.output_counts) count *= units;
  if (c10d::debug_level() == c10d::DebugLevel::Detail && !call.is_message()) {
    call.shape = common_shape_in(given);
    call.label.insert(0, call.shape);
  }
  return call;
}

Buffers buffers_of(const Tensors& tensors) {
  Buffers buffers;
  for (const at::Tensor& tensor : tensors) append(buffers, tensor, 1);
  return buffers;
}

void await_contents(const Tensors& tensors, Group& group) {
  require_no_capture(tensors);
  await_turn(group, buffers_of(tensors));
}

Storages storages_of(const TensorCall& call) {
  Storages storages;
  for (const Tensors* side : {&call.inputs, &call.outputs}) {
    for (const at::Tensor& tensor : *side) {
      if (tensor.has_storage()) storages.push_back(tensor.storage());
    }
  }
  return storages;
}

std::string types_and_counts_of(const Tensors& tensors) {
  std::string text;
  for (const at::Tensor& each : tensors) {
    text += c10::str(each.scalar_type(), '[', each.numel(), ']');
  }
  return text;
}

std::vector<size_t> counts_of(const Tensors& tensors) {
  std::vector<size_t> counts;
  for (const at::Tensor& tensor : tensors) counts.push_back(tensor.numel());
  return counts;
}

std::vector<size_t> counts_of(const at::Tensor& tensor, std::vector<int64_t> splits, int ranks) {
  const int64_t rows = tensor.dim() > 0 ? tensor.size(0) : 1;
  if (splits.empty()) splits.assign(ranks, rows / ranks);
  require(std::ssize(splits) == ranks &&
              std::ranges::all_of(splits, [&](int64_t n) { return n >= 0 && n <= rows; }) &&
              std::reduce(splits.begin(), splits.end()) == rows,
          rows, " rows cannot be split among ", ranks, " ranks as ", at::IntArrayRef(splits));
  std::vector<size_t> counts;
  for (const int64_t split : splits) counts.push_back(rows > 0 ? tensor.numel() / rows * split : 0);
  return counts;
}

Tensors parts_by_rank(const Tensors& wholes, int ranks) {
  if (wholes.size() == 1) return wholes;
  Tensors parts(wholes.size() * ranks);
  for (size_t index = 0; index < wholes.size(); ++index) {
    at::Tensor whole = wholes[index].detach();
    if (whole.is_contiguous()) whole = whole.view(-1);
    require(whole.size(0) % ranks == 0, "a tensor that is not contiguous needs as many rows for ",
            "each rank in a coalesced call, but there are ", whole.size(0), " for ", ranks);
    const int64_t rows = whole.size(0) / ranks;
    for (int rank = 0; rank < ranks; ++rank) {
      parts[rank * wholes.size() + index] = whole.narrow(0, rank * rows, rows);
    }
  }
  return parts;
}

}  // namespace weft::pytorch
