#pragma once

#include <torch/csrc/distributed/c10d/Backend.hpp>

#include "sparse.h"
#include "work.h"

namespace weft::pytorch {

// The methods have the names that all versions of PyTorch know. Its newer names lead to them.
class Backend final : public c10d::Backend {
 public:
  using WorkPtr = c10::intrusive_ptr<c10d::Work>;
  using Lists = std::vector<Tensors>;

  Backend(std::shared_ptr<Group> group, std::string socket);

  // Its group, of this rank alone, then only holds the connection and the timeouts.
  void await_reconfiguring(int rank, int size);

  WorkPtr allreduce(Tensors& tensors, const c10d::AllreduceOptions& options) override;
  WorkPtr allreduce_sparse(Tensors& tensors, const c10d::AllreduceOptions& options) override;
  WorkPtr allreduce_coalesced(Tensors& tensors,
                              const c10d::AllreduceCoalescedOptions& options) override;
  WorkPtr reduce(Tensors& tensors, const c10d::ReduceOptions& options) override;
  WorkPtr reduce_scatter(Tensors& outputs, Lists& inputs,
                         const c10d::ReduceScatterOptions& options) override;
  WorkPtr _reduce_scatter_base(at::Tensor& output, at::Tensor& input,
                               const c10d::ReduceScatterOptions& options) override;
  WorkPtr reduce_scatter_tensor_coalesced(Tensors& outputs, Tensors& inputs,
                                          const c10d::ReduceScatterOptions& options) override;

  WorkPtr broadcast(Tensors& tensors, const c10d::BroadcastOptions& options) override;
  WorkPtr allgather(Lists& outputs, Tensors& inputs,
                    const c10d::AllgatherOptions& options) override;
  WorkPtr _allgather_base(at::Tensor& output, at::Tensor& input,
                          const c10d::AllgatherOptions& options) override;
  WorkPtr allgather_coalesced(Lists& outputs, Tensors& inputs,
                              const c10d::AllgatherOptions& options) override;
  WorkPtr allgather_into_tensor_coalesced(Tensors& outputs, Tensors& inputs,
                                          const c10d::AllgatherOptions& options) override;
  WorkPtr gather(Lists& outputs, Tensors& inputs, const c10d::GatherOptions& options) override;
  // NOLINTNEXTLINE(modernize-use-override): older versions of PyTorch lack it.
  WorkPtr gather_into_tensor(at::Tensor& output, at::Tensor& input,
                             const c10d::GatherOptions& options);
  WorkPtr scatter(Tensors& outputs, Lists& inputs, const c10d::ScatterOptions& options) override;
  WorkPtr alltoall(Tensors& outputs, Tensors& inputs,
                   const c10d::AllToAllOptions& options) override;
  WorkPtr alltoall_base(at::Tensor& output, at::Tensor& input, std::vector<int64_t>& output_splits,
                        std::vector<int64_t>& input_splits,
                        const c10d::AllToAllOptions& options) override;
  WorkPtr barrier(const c10d::BarrierOptions& options) override;
  void monitoredBarrier(const c10d::BarrierOptions& options, bool names_all) override;

  WorkPtr send(Tensors& tensors, int peer, int tag) override;
  WorkPtr recv(Tensors& tensors, int peer, int tag) override;
  WorkPtr recvAnysource(Tensors& tensors, int tag) override;

  bool supportsSplitting() const override { return true; }
  c10::intrusive_ptr<c10d::Backend> split(const c10::intrusive_ptr<c10d::Store>& store,
                                          const std::vector<int>& ranks,
                                          const c10::intrusive_ptr<Options>& options) override;

  bool supportsShrinking() const override { return true; }
  c10::intrusive_ptr<c10d::Backend> shrink(const std::vector<int64_t>& excluded, int flags,
                                           const c10::intrusive_ptr<Options>& options) override;

  // These change the backend's rank and size. No other thread may start calls meanwhile.
#ifdef C10D_BACKEND_HAS_RECONFIGURE
  bool supportsReconfigure() const override {
    return true;
  }
  std::string get_reconfigure_handle() const override {
    return handle_;
  }
  WorkPtr reconfigure(const c10d::ReconfigureOptions& options) override;
#endif
  uint64_t go_on_with_survivors(uint64_t held, Seconds grace);  // Returns the least that any holds.
  std::string admit(const std::vector<weft_ticket>& tickets);   // Returns their invitation.
  weft_ticket draw_ticket();
  void accept(const std::string& invitation);

  std::shared_ptr<Group> group() const;

  // Only for the CPU, whose tensors have no index.
  bool supportsTensorAlloc(c10::DeviceIndex device) override {
    return device < 0;
  }
  at::Tensor allocateTensor(long count, at::TensorOptions options) override;
  at::Tensor allocate(int64_t count, at::TensorOptions options);

  const std::string getBackendName() const override {
    return "weft";
  }
  c10::intrusive_ptr<Options> getBackendOptions() override;
  void setTimeout(std::chrono::milliseconds timeout) override {
    group()->set_timeout(timeout);
  }
  void setSequenceNumberForGroup() override {}  // All ranks count from 0.
  uint64_t getSequenceNumberForGroup() override {
    return collectives_;
  }
  void abort() override;
  void shutdown() override;

 private:
  // One of PyTorch's calls, as its profiler and its Work show it.
  struct Shown {
    c10d::OpType type;
    const char* title;
    const Tensors& inputs;
    const Tensors& results;
  };

  WorkPtr issue(const Shown& shown, std::span<const TensorCall> calls);
  WorkPtr issue(const Shown& shown, const TensorCall& call) {
    return issue(shown, {&call, 1});
  }
  WorkPtr reduce_together(const Shown& shown, weft_kind kind, const c10d::ReduceOp& op,
                          Waiting waiting);
  WorkPtr gather_together(const Shown& shown, Tensors parts, Waiting waiting);
  const Tensors& one_for_each_rank(const Tensors& tensors) const;
  Tensors parts_at_root(const Lists& lists, int64_t root, const at::Tensor& like) const;
  std::shared_ptr<Group> formed_group() const;
  Connection working_connection(Timeouts timeouts) const;
  void renumber(int rank, int size);
  void replace_group(std::shared_ptr<Group> next);

  const std::string socket_;
  std::string handle_;
  std::set<int64_t> used_uuids_;
  Connection ticket_holder_;  // From drawing a ticket until it is accepted.
  mutable std::mutex mutex_;  // For `group_`, which any thread may abort while it is replaced.
  std::shared_ptr<Group> group_;
  std::atomic<bool> is_formed_ = true;
  std::atomic<uint64_t> collectives_ = 0;
  SparseSums sparse_sums_;
};

}  // namespace weft::pytorch
