#pragma once

#include "tensors.h"

namespace weft::pytorch {

// A group's all-reduces of sparse tensors, which run one after another. Every rank gathers all
// entries and adds them up, as Gloo does.
class SparseSums {
 public:
  std::shared_ptr<Task> start(Group& group, const at::Tensor& tensor,
                              std::chrono::milliseconds timeout);

 private:
  std::mutex mutex_;
  std::shared_ptr<Task> last_;
};

}  // namespace weft::pytorch
