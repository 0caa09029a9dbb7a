#pragma once

#include "tensors.h"

namespace weft::pytorch {

// A group's all-reduces of sparse tensors, which run one after another. Every rank gathers all
// entries and adds them up, as Gloo does.
class SparseSums {
 public:
  std::shared_ptr<Task> start(Group& group, const at::Tensor& given,
                              std::chrono::milliseconds timeout);

 private:
  bool is_being_summed(const at::Tensor& tensor);

  std::mutex mutex_;
  std::map<const c10::TensorImpl*, std::weak_ptr<Task>> last_sums_;
};

}  // namespace weft::pytorch
