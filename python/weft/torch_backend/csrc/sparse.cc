#include "sparse.h"

#include <numeric>

#include "callbacks.h"
#include "interpreter.h"
#include "spoilt_outputs.h"

namespace weft::pytorch {
namespace {

constexpr const char* kSparseSum = "sparse_all_reduce";

// The sizes of the later steps are known only when the earlier have ended, by when the script may
// have started other collectives. So they run in the group's twin.
class SparseSum {
 public:
  SparseSum(Group& group, const weft_group_id& id, Seconds timeout)
      : group_(group), twin_(group.twin(id)), timeout_(timeout) {}

  at::Tensor total_of(const at::Tensor& input) {
    const at::Tensor own = input.coalesce();
    const at::Tensor counts =
        gather_rows(at::full({1}, own._nnz(), at::kLong), std::vector<int64_t>(group_.size(), 1));
    const std::vector rows(counts.data_ptr<int64_t>(), counts.data_ptr<int64_t>() + group_.size());
    const at::Tensor indices = gather_rows(own._indices().t(), rows).t();
    at::Tensor values = gather_rows(own._values(), rows);
    if (values.is_floating_point() || values.is_complex()) {  // Coalescing rounds once a rank.
      values = values.to(c10::promoteTypes(values.scalar_type(), at::kDouble));
    }
    at::_validate_sparse_coo_tensor_args(indices, values, own.sizes());
    const at::Tensor total =
        at::sparse_coo_tensor(indices, values, own.sizes(), values.options().layout(at::kSparse));
    return total.coalesce().to(own.scalar_type());
  }

 private:
  at::Tensor gather_rows(const at::Tensor& own, const std::vector<int64_t>& rows) {
    std::vector<int64_t> shape = own.sizes().vec();
    shape[0] = std::reduce(rows.begin(), rows.end());
    const at::Tensor all = own.new_empty(shape);
    Call call = translate({.kind = WEFT_ALLGATHER,
                           .inputs = {own},
                           .outputs = {all},
                           .output_counts = counts_of(all, rows, group_.size())},
                          kSparseSum, *twin_);
    call.timeout = timeout_;
    call.label = call.shape = "";  // Ranks have different numbers of rows.
    const std::shared_ptr<Task> task = twin_->start(std::move(call));
    task->keep_until_end(Tensors{own, all});
    // The twin never hears of a rank that has died before joining it.
    while (!task->advance(4 * kSlice)) group_.throw_if_failed();
    task->throw_if_failed();
    return all;
  }

  Group& group_;
  const std::shared_ptr<Group> twin_;
  const Seconds timeout_;
};

}  // namespace

bool SparseSums::is_being_summed(const at::Tensor& tensor) {
  const std::lock_guard lock(mutex_);
  std::erase_if(last_sums_, [](const auto& each) {
    const std::shared_ptr<Task> sum = each.second.lock();
    return !sum || sum->has_ended();
  });
  return last_sums_.contains(tensor.unsafeGetTensorImpl());
}

std::shared_ptr<Task> SparseSums::start(Group& group, const at::Tensor& given,
                                        std::chrono::milliseconds timeout) {
  require(given.is_cpu(), "sparse tensors must be on the CPU, not on ", given.device().type());
  const at::Tensor tensor = interpreter::original_of(given);
  // Later calls may write its entries, so they are copied now. Those that an earlier sum has yet to
  // give it will be in new memory, which no call can have been given.
  await_turn(group, {});
  at::Tensor input = tensor;
  if (!is_being_summed(tensor)) {
    await_contents({tensor._indices(), tensor._values()}, group);
    input = tensor.detach().clone();
  }

  // The first step takes the sum's place among the group's collectives, and spreads the twin's id.
  const auto id = std::make_shared<weft_group_id>();
  if (group.rank() == 0) check(weft_draw_group_id(group.handles()->connection.get(), id.get()));
  const Buffers bytes{.list = {{id->bytes, sizeof id->bytes}}};
  const std::shared_ptr<Task> first =
      start_in_turn(group, {.name = kSparseSum,
                            .kind = WEFT_ALLREDUCE,
                            .inputs = bytes,
                            .outputs = bytes,
                            .label = c10::str("for ", tensor.scalar_type(), tensor.sizes(),
                                              ", sparse in ", tensor.sparse_dim()),
                            .timeout = timeout});
  first->keep_until_end(id);

  std::shared_ptr<Task> whole = group.promise({.name = kSparseSum, .timeout = timeout});
  const std::lock_guard lock(mutex_);
  last_sums_[tensor.unsafeGetTensorImpl()] = whole;
  run_apart([first, whole, id, input, tensor, given] {
    std::optional<Error> failure;
    try {
      first->await();  // And so the sum before this one.
      // This is not the caller's thread, and is not in its modes.
      const c10::InferenceMode inference(input.is_inference() || tensor.is_inference());
      const at::NoGradGuard no_gradients;
      const at::Tensor total = SparseSum(whole->group(), *id, whole->timeout()).total_of(input);
      if (!given.is_same(tensor)) given.copy_(at::view_as_real(total));
      tensor.copy_(total);
    } catch (const Error& ours) {
      failure.emplace(ours.status(), ours.message());
    } catch (const std::exception& other) {
      failure = error(WEFT_ABORTED, kSparseSum, " has failed: ", other.what());
    }
    if (failure) {
      whole->group().abort(failure->message());
      failure->add_receipt(whole->group().receipt());
      spoilt_outputs::add(buffers_of({tensor._values()}), *failure);
    }
    whole->finish(failure);
  });
  return whole;
}

}  // namespace weft::pytorch
