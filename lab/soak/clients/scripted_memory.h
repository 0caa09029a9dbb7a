#pragma once

#include <deque>
#include <functional>
#include <span>
#include <vector>

#include "client/buffers.h"
#include "lab/soak/clients/script.h"

namespace weft::soak {

// A scripted rank's memory: how the library reaches it, and what it must hold in the end.
class ScriptedMemory {
 public:
  // In ordinary memory if `shared` is null.
  ScriptedMemory(const Script::Rank& script, void* shared);
  ScriptedMemory(const ScriptedMemory&) = delete;

  std::span<uint32_t> words() const { return words_; }
  bool is_ordinary() const { return words_.data() == ordinary_.data(); }
  clients::Buffers buffers_of(const Layout& layout);

  // The next write by an accessor fails halfway.
  void fail_a_write() { fails_a_write_ = true; }

  // For when all the steps that were started have ended, each well or not. Those that succeeded
  // have taken effect in order, and the others have harmed no input of one that failed.
  bool is_right_after(const std::vector<bool>& succeeded) const;

 private:
  struct Tensor {
    ScriptedMemory* memory;
    const Layout& layout;  // In the script.
    int times_asked = 0;
    std::vector<std::function<int()>> started;  // Its copies, which are made when it is polled.
  };
  static int read(void* tensor, size_t offset, void* to, size_t bytes);
  static int write(void* tensor, size_t offset, const void* from, size_t bytes);
  static weft_polled_accessor polled_accessor_for(Tensor& tensor);

  const Script::Rank& script_;
  Words ordinary_;
  std::span<uint32_t> words_;
  std::deque<Tensor> behind_accessors_;
  bool fails_a_write_ = false;
};

}  // namespace weft::soak
