// PyTorch's calls, in Weft's terms.
#pragma once

#include <torch/csrc/distributed/c10d/Types.hpp>
#include <torch/csrc/distributed/c10d/Work.hpp>

#include "group.h"

namespace weft::pytorch {

using Tensors = std::vector<at::Tensor>;
using Storages = std::vector<c10::Storage>;

// How the script waits for a call.
struct Waiting {
  std::chrono::milliseconds timeout{};
  bool is_at_once = false;
};

// A Call, of tensors. Counts are in their elements.
struct TensorCall {
  weft_kind kind;
  Tensors inputs;
  Tensors outputs;
  std::vector<size_t> input_counts;
  std::vector<size_t> output_counts;
  const c10d::ReduceOp* op = nullptr;
  int64_t rank = 0;
  int tag = 0;
  std::string label;
  bool moves_bytes = false;  // The tensors' types may then differ.
  Waiting waiting;
};

// Throws if Weft cannot take the tensors.
Call translate(const TensorCall& call, const char* name, Group& group);

Buffers buffers_of(const Tensors& tensors);  // Only to tell what they overlap.

// Before the backend reads the tensors itself: waits for the group's calls that write them, and
// throws if they are spoilt.
void await_contents(const Tensors& tensors, Group& group);

// They keep the call's memory although the script gives a tensor another, by `tensor.data = ...`.
Storages storages_of(const TensorCall& call);

// For ranks to compare: "Float[6]Int[2]".
std::string types_and_counts_of(const Tensors& tensors);

// The elements in each tensor.
std::vector<size_t> counts_of(const Tensors& tensors);

// The elements in each rank's rows. No `splits` mean equal ones.
std::vector<size_t> counts_of(const at::Tensor& tensor, std::vector<int64_t> splits, int ranks);

// Rank 0's part of each tensor, then rank 1's, and so on.
Tensors parts_by_rank(const Tensors& wholes, int ranks);

}  // namespace weft::pytorch
