// What the backend needs of CUDA's streams, and not every version of PyTorch offers. It asks the
// driver, which is loaded at run time, so that the backend compiles without CUDA's headers.
#pragma once

#include <c10/core/Stream.h>

namespace weft::pytorch {

// One that nobody else has, for as long as the process lives. Those that PyTorch gives out come
// from a small pool, so a copy on one of them would wait for a stranger's kernels.
c10::Stream own_stream_on(c10::Device device);

bool is_being_captured(const c10::Stream& stream);

// While one exists, this thread may wait for the device although another is capturing a graph. By
// default CUDA forbids that, and ruins the graph too.
class UnaffectedByCaptures {
 public:
  UnaffectedByCaptures();
  UnaffectedByCaptures(const UnaffectedByCaptures&) = delete;
  UnaffectedByCaptures& operator=(const UnaffectedByCaptures&) = delete;
  ~UnaffectedByCaptures();

 private:
  int (*const exchange_mode_)(int*);
  int other_mode_;
};

}  // namespace weft::pytorch
