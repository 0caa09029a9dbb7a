#include "sparse.h"

#include <numeric>

#include "callbacks.h"

namespace weft::pytorch {
namespace {

constexpr const char* kSparseSum = "sparse_all_reduce";

// The sizes of the later steps are known only when the earlier have ended, by when the script may
// have started other collectives. So they run in the group's twin.
class SparseSum {
 public:
  SparseSum(Group& group, const weft_group_id& id, Seconds timeout)
      : group_(group), twin_(group.twin(id)), timeout_(timeout) {}

  void run(const at::Tensor& tensor) {
    // This is not the caller's thread, and is not in its modes.
    const c10::InferenceMode inference(tensor.is_inference());
    const at::NoGradGuard no_gradients;
    const at::Tensor own = tensor.coalesce();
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
    tensor.copy_(total.coalesce().to(own.scalar_type()));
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

std::shared_ptr<Task> SparseSums::start(Group& group, const at::Tensor& tensor,
                                        std::chrono::milliseconds timeout) {
  require(tensor.is_cpu(), "sparse tensors must be on the CPU, not on ", tensor.device().type());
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
  run_apart([previous = std::exchange(last_, whole), first, whole, id, tensor] {
    std::optional<Error> failure;
    try {
      if (previous && &previous->group() == &whole->group()) previous->await();
      first->await();
      SparseSum(whole->group(), *id, whole->timeout()).run(tensor);
    } catch (const Error& ours) {
      failure = ours;
    } catch (const std::exception& other) {
      failure = error(WEFT_ABORTED, kSparseSum, " has failed: ", other.what());
    }
    if (failure) whole->group().abort(failure->message());
    whole->finish(failure);
  });
  return whole;
}

}  // namespace weft::pytorch
