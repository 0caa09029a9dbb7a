#include "backend.h"

#include <c10/util/ScopeExit.h>

#include <cstring>

#include "callbacks.h"
#include "exit.h"
#include "interpreter.h"
#include "monitored_barrier.h"

namespace weft::pytorch {
namespace {

using c10d::OpType;
using WorkPtr = Backend::WorkPtr;

template <typename Item>
const Item& only(const std::vector<Item>& items) {
  require(items.size() == 1, "expected one tensor for each process, not ", items.size());
  return items.front();
}

template <typename Options>
Waiting waiting_of(const Options& options) {
  return {options.timeout, !options.asyncOp};
}

void require_count(const at::Tensor& tensor, int64_t count) {
  require(tensor.numel() == count, "a tensor must have ", count, " elements, but has ",
          tensor.numel());
}

// Each of `wholes` is `times` its part.
void require_pairs(const Tensors& wholes, const Tensors& parts, int times) {
  require(wholes.size() == parts.size(), "there must be as many outputs as inputs");
  for (size_t each = 0; each < parts.size(); ++each) {
    require_count(wholes[each], times * parts[each].numel());
    require(wholes[each].dtype() == parts[each].dtype(), "the tensors mix ",
            wholes[each].scalar_type(), " and ", parts[each].scalar_type());
  }
}

// A failure must leave all inputs intact, although some of the calls have succeeded. So they write
// to scratch tensors, which a last call copies out: an all-to-all with only the rank's own part.
// That can fail too, and keeps only its own inputs intact. So it swaps the two sets of tensors.
void make_all_or_nothing(std::vector<TensorCall>& calls, const Group& group) {
  TensorCall swap{.kind = WEFT_ALLTOALL, .moves_bytes = true, .waiting = calls.front().waiting};
  swap.input_counts.resize(group.size());
  for (TensorCall& call : calls) {
    for (at::Tensor& output : call.outputs) {
      const at::Tensor result = std::exchange(output, at::empty(output.sizes(), output.dtype()));
      swap.inputs.insert(swap.inputs.end(), {output, result});
      swap.outputs.insert(swap.outputs.end(), {result, output});
      swap.input_counts[group.rank()] += 2 * output.nbytes();
    }
  }
  swap.output_counts = swap.input_counts;
  calls.push_back(std::move(swap));
}

}  // namespace

// All calls are checked before any is started. Each but the last must be one that the last needs.
WorkPtr Backend::issue(const Shown& shown, std::span<const TensorCall> calls) {
  const char* const name = std::strchr(shown.title, ':') + 1;
  const std::shared_ptr<Group> group = formed_group();
  c10::SmallVector<Call, 1> translated;
  for (const TensorCall& call : calls) translated.push_back(translate(call, name, *group));
  collectives_ += !translated.back().is_message();

  auto work =
      c10::make_intrusive<Work>(rank_, shown.type, shown.title, shown.inputs, shown.results);
  for (size_t each = 0; each + 1 < calls.size(); ++each) {
    start_in_turn(*group, std::move(translated[each]))->keep_until_end(storages_of(calls[each]));
  }
  const bool is_awaited = translated.back().is_awaited = calls.back().waiting.is_at_once;
  const std::shared_ptr<Task> task = start_in_turn(*group, std::move(translated.back()));
  // The wait begins here, since nothing binds the caller to it.
  if (is_awaited) {
    interpreter::without_gil([&] { task->advance(kSlice); });
    task->expect_wait();
  }
  work->follow(task, storages_of(calls.back()), /*is_the_whole=*/calls.size() == 1);
  return work;
}

const Tensors& Backend::one_for_each_rank(const Tensors& tensors) const {
  require(std::ssize(tensors) == size_, "expected a tensor for each of ", size_, " ranks, not ",
          tensors.size());
  return tensors;
}

// ---- Reductions

// The tensors of each type go in one call.
WorkPtr Backend::reduce_together(const Shown& shown, weft_kind kind, const c10d::ReduceOp& op,
                                 Waiting waiting) {
  std::vector<TensorCall> calls;
  for (size_t each = 0; each < shown.inputs.size(); ++each) {
    auto call =
        std::ranges::find(calls, shown.inputs[each].scalar_type(),
                          [](const TensorCall& one) { return one.inputs[0].scalar_type(); });
    if (call == calls.end()) {
      call = calls.insert(call, {.kind = kind, .op = &op, .waiting = waiting});
    }
    call->inputs.push_back(shown.inputs[each]);
    call->outputs.push_back(shown.results[each]);
  }
  for (TensorCall& call : calls) {
    if (call.outputs.size() > 1) call.label = types_and_counts_of(call.outputs);
    if (kind == WEFT_REDUCE_SCATTER) call.inputs = parts_by_rank(call.inputs, size_);
  }
  if (calls.empty()) calls.push_back({.kind = kind, .waiting = waiting});
  if (calls.size() > 1) {
    calls.front().label += " of " + types_and_counts_of(shown.inputs);
    make_all_or_nothing(calls, *formed_group());
  }
  return issue(shown, calls);
}

WorkPtr Backend::allreduce(Tensors& tensors, const c10d::AllreduceOptions& options) {
  if (only(tensors).is_sparse()) return allreduce_sparse(tensors, options);
  return reduce_together({OpType::ALLREDUCE, "weft:all_reduce", tensors, tensors}, WEFT_ALLREDUCE,
                         options.reduceOp, waiting_of(options));
}

WorkPtr Backend::allreduce_coalesced(Tensors& tensors,
                                     const c10d::AllreduceCoalescedOptions& options) {
  return reduce_together({OpType::ALLREDUCE_COALESCED, "weft:all_reduce", tensors, tensors},
                         WEFT_ALLREDUCE, options.reduceOp, waiting_of(options));
}

WorkPtr Backend::allreduce_sparse(Tensors& tensors, const c10d::AllreduceOptions& options) {
  require(only(tensors).is_sparse(), "this call takes a sparse tensor");
  require(options.reduceOp.op_ == c10d::ReduceOp::SUM, "sparse tensors are reduced only with SUM");
  auto work = c10::make_intrusive<Work>(rank_, OpType::_ALLREDUCE_SPARSE, "weft:sparse_all_reduce",
                                        tensors, tensors);
  const auto task = sparse_sums_.start(*formed_group(), tensors[0], options.timeout);
  if (!options.asyncOp) task->expect_wait();
  work->follow(task, {}, /*is_the_whole=*/false);
  ++collectives_;
  return work;
}

WorkPtr Backend::reduce(Tensors& tensors, const c10d::ReduceOptions& options) {
  return issue({OpType::REDUCE, "weft:reduce", tensors, tensors}, {.kind = WEFT_REDUCE,
                                                                   .inputs = {only(tensors)},
                                                                   .outputs = tensors,
                                                                   .op = &options.reduceOp,
                                                                   .rank = options.rootRank,
                                                                   .waiting = waiting_of(options)});
}

WorkPtr Backend::reduce_scatter(Tensors& outputs, Lists& inputs,
                                const c10d::ReduceScatterOptions& options) {
  const Tensors& parts = one_for_each_rank(only(inputs));
  require_count(parts[rank_], only(outputs).numel());
  return issue({OpType::REDUCE_SCATTER, "weft:reduce_scatter", parts, outputs},
               {.kind = WEFT_REDUCE_SCATTER,
                .inputs = parts,
                .outputs = outputs,
                .input_counts = counts_of(parts),
                .op = &options.reduceOp,
                .waiting = waiting_of(options)});
}

WorkPtr Backend::_reduce_scatter_base(at::Tensor& output, at::Tensor& input,
                                      const c10d::ReduceScatterOptions& options) {
  require_count(input, size_ * output.numel());
  return reduce_together({OpType::_REDUCE_SCATTER_BASE, "weft:reduce_scatter", {input}, {output}},
                         WEFT_REDUCE_SCATTER, options.reduceOp, waiting_of(options));
}

WorkPtr Backend::reduce_scatter_tensor_coalesced(Tensors& outputs, Tensors& inputs,
                                                 const c10d::ReduceScatterOptions& options) {
  require_pairs(inputs, outputs, size_);
  return reduce_together({OpType::COALESCED, "weft:reduce_scatter", inputs, outputs},
                         WEFT_REDUCE_SCATTER, options.reduceOp, waiting_of(options));
}

// ---- Moving data

WorkPtr Backend::broadcast(Tensors& tensors, const c10d::BroadcastOptions& options) {
  return issue({OpType::BROADCAST, "weft:broadcast", tensors, tensors},
               {.kind = WEFT_BROADCAST,
                .inputs = {only(tensors)},
                .outputs = tensors,
                .rank = options.rootRank,
                .waiting = waiting_of(options)});
}

WorkPtr Backend::allgather(Lists& outputs, Tensors& inputs, const c10d::AllgatherOptions& options) {
  const Tensors& parts = one_for_each_rank(only(outputs));
  require_count(parts[rank_], only(inputs).numel());
  return issue({OpType::ALLGATHER, "weft:all_gather", inputs, parts},
               {.kind = WEFT_ALLGATHER,
                .inputs = inputs,
                .outputs = parts,
                .output_counts = counts_of(parts),
                .waiting = waiting_of(options)});
}

// Several tensors go as bytes in one call, whose label has what the ranks must agree on.
WorkPtr Backend::gather_together(const Shown& shown, Tensors parts, Waiting waiting) {
  TensorCall call{.kind = WEFT_ALLGATHER,
                  .inputs = shown.inputs,
                  .outputs = std::move(parts),
                  .moves_bytes = shown.inputs.size() > 1,
                  .waiting = waiting};
  if (call.moves_bytes) call.label = types_and_counts_of(shown.inputs);
  return issue(shown, call);
}

WorkPtr Backend::_allgather_base(at::Tensor& output, at::Tensor& input,
                                 const c10d::AllgatherOptions& options) {
  require_count(output, size_ * input.numel());
  return gather_together({OpType::_ALLGATHER_BASE, "weft:all_gather", {input}, {output}}, {output},
                         waiting_of(options));
}

WorkPtr Backend::allgather_coalesced(Lists& outputs, Tensors& inputs,
                                     const c10d::AllgatherOptions& options) {
  require(std::ssize(outputs) == size_, "expected a list for each of ", size_, " ranks, not ",
          outputs.size());
  Tensors parts;
  for (const Tensors& of_rank : outputs) {
    require_pairs(of_rank, inputs, 1);
    parts.insert(parts.end(), of_rank.begin(), of_rank.end());
  }
  return gather_together({OpType::ALLGATHER_COALESCED, "weft:all_gather", inputs, parts}, parts,
                         waiting_of(options));
}

WorkPtr Backend::allgather_into_tensor_coalesced(Tensors& outputs, Tensors& inputs,
                                                 const c10d::AllgatherOptions& options) {
  require_pairs(outputs, inputs, size_);
  return gather_together({OpType::COALESCED, "weft:all_gather", inputs, outputs},
                         parts_by_rank(outputs, size_), waiting_of(options));
}

Tensors Backend::parts_at_root(const Lists& lists, int64_t root, const at::Tensor& like) const {
  if (root != rank_) return {};
  for (const at::Tensor& part : one_for_each_rank(only(lists))) require_count(part, like.numel());
  return lists.front();
}

WorkPtr Backend::gather(Lists& outputs, Tensors& inputs, const c10d::GatherOptions& options) {
  const Tensors parts = parts_at_root(outputs, options.rootRank, only(inputs));
  return issue({OpType::GATHER, "weft:gather", inputs, parts}, {.kind = WEFT_GATHER,
                                                                .inputs = inputs,
                                                                .outputs = parts,
                                                                .rank = options.rootRank,
                                                                .waiting = waiting_of(options)});
}

WorkPtr Backend::gather_into_tensor(at::Tensor& output, at::Tensor& input,
                                    const c10d::GatherOptions& options) {
  const Tensors outputs = options.rootRank == rank_ ? Tensors{output} : Tensors{};
  if (!outputs.empty()) require_count(output, size_ * input.numel());
  return issue({OpType::GATHER, "weft:gather", {input}, outputs}, {.kind = WEFT_GATHER,
                                                                   .inputs = {input},
                                                                   .outputs = outputs,
                                                                   .rank = options.rootRank,
                                                                   .waiting = waiting_of(options)});
}

WorkPtr Backend::scatter(Tensors& outputs, Lists& inputs, const c10d::ScatterOptions& options) {
  const Tensors parts = parts_at_root(inputs, options.rootRank, only(outputs));
  return issue({OpType::SCATTER, "weft:scatter", parts, outputs}, {.kind = WEFT_SCATTER,
                                                                   .inputs = parts,
                                                                   .outputs = outputs,
                                                                   .rank = options.rootRank,
                                                                   .waiting = waiting_of(options)});
}

WorkPtr Backend::alltoall(Tensors& outputs, Tensors& inputs, const c10d::AllToAllOptions& options) {
  require_count(one_for_each_rank(outputs)[rank_], one_for_each_rank(inputs)[rank_].numel());
  return issue({OpType::ALLTOALL, "weft:all_to_all", inputs, outputs},
               {.kind = WEFT_ALLTOALL,
                .inputs = inputs,
                .outputs = outputs,
                .input_counts = counts_of(inputs),
                .output_counts = counts_of(outputs),
                .waiting = waiting_of(options)});
}

WorkPtr Backend::alltoall_base(at::Tensor& output, at::Tensor& input,
                               std::vector<int64_t>& output_splits,
                               std::vector<int64_t>& input_splits,
                               const c10d::AllToAllOptions& options) {
  const TensorCall call{.kind = WEFT_ALLTOALL,
                        .inputs = {input},
                        .outputs = {output},
                        .input_counts = counts_of(input, input_splits, size_),
                        .output_counts = counts_of(output, output_splits, size_),
                        .waiting = waiting_of(options)};
  require(call.input_counts[rank_] == call.output_counts[rank_], "rank ", rank_, " sends itself ",
          call.input_counts[rank_], " elements, but expects ", call.output_counts[rank_]);
  return issue({OpType::ALLTOALL_BASE, "weft:all_to_all", call.inputs, call.outputs}, call);
}

WorkPtr Backend::barrier(const c10d::BarrierOptions& options) {
  return issue({OpType::BARRIER, "weft:barrier", {}, {}},
               {.kind = WEFT_BARRIER, .waiting = waiting_of(options)});
}

void Backend::monitoredBarrier(const c10d::BarrierOptions& options, bool names_all) {
  const auto pause = c10::make_scope_exit(pause_if_exiting);
  const bool is_given = options.timeout.count() >= 0;
  monitored_barrier(*formed_group(), is_given ? Seconds(options.timeout) : group()->timeout(),
                    names_all);
}

// ---- Messages

WorkPtr Backend::send(Tensors& tensors, int peer, int tag) {
  return issue({OpType::SEND, "weft:send", tensors, tensors},
               {.kind = WEFT_SEND, .inputs = {only(tensors)}, .rank = peer, .tag = tag});
}

WorkPtr Backend::recv(Tensors& tensors, int peer, int tag) {
  require(peer != kAnyRank, "there is no rank ", peer);
  return issue({OpType::RECV, "weft:recv", tensors, tensors},
               {.kind = WEFT_RECEIVE, .outputs = {only(tensors)}, .rank = peer, .tag = tag});
}

WorkPtr Backend::recvAnysource(Tensors& tensors, int tag) {
  return issue({OpType::RECVANYSOURCE, "weft:recvAnySource", tensors, tensors},
               {.kind = WEFT_RECEIVE, .outputs = {only(tensors)}, .rank = kAnyRank, .tag = tag});
}

// ---- The group itself

// A copy, since some versions of PyTorch write a child's settings into its parent's options.
c10::intrusive_ptr<Backend::Options> Backend::getBackendOptions() {
  return c10::make_intrusive<Options>(
      getBackendName(), std::chrono::round<std::chrono::milliseconds>(group()->timeout()));
}

// DistributedDataParallel asks for a complex bucket, and then takes it for pairs of real numbers.
at::Tensor Backend::allocateTensor(long count, at::TensorOptions options) {
  const at::Tensor tensor = allocate(count, options);
  return tensor.is_complex() ? at::view_as_real(tensor).flatten() : tensor;
}

at::Tensor Backend::allocate(int64_t count, at::TensorOptions options) {
  require(options.device().is_cpu(), "the weft backend allocates only CPU tensors");
  size_t bytes = 0;
  require(!__builtin_mul_overflow(count, options.dtype().itemsize(), &bytes), "no tensor has ",
          count, " elements");
  if (bytes == 0) return at::empty({0}, options);
  const Connection connection = group()->handles()->connection;
  void* memory = nullptr;
  check(weft_alloc_uninitialized(connection.get(), bytes, &memory));
  return at::from_blob(
      memory, {count}, [connection](void* own) { weft_free(connection.get(), own); }, options);
}

void Backend::abort() {
  const std::shared_ptr<Group> ending = group();
  if (ending->is_inherited()) return;
  ending->receipt()->sign();
  ending->abort("it aborted the process group");
  ending->close();
}

void Backend::shutdown() {
  const std::shared_ptr<Group> ending = group();
  if (ending->is_inherited()) return;
  const auto closing = c10::make_scope_exit([&] { ending->close(); });
  if (is_in_callback()) return;  // It cannot wait for what it is itself holding up.
  const interpreter::Leaving leaving = interpreter::how_to_leave();
  if (leaving.error) ending->abort(*leaving.error);
  const Instant began = now();
  const Instant deadline = began + Seconds(leaving.patience_seconds);
  interpreter::without_gil([&] {
    if (leaving.leaves_all_groups) Group::drain_callbacks(began, deadline);
    ending->drain(began, deadline);
  });
}

}  // namespace weft::pytorch
