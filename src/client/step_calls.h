#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "client/client.h"

namespace weft::clients {

struct StepResults {
  uint64_t digest = 0;  // Of the calls that gave them, with their inputs.
  std::vector<std::vector<std::byte>> outputs;
};

// The calls of one step, which can run in one group after another until their results are
// delivered.
class StepCalls {
 public:
  // `first` is the group in which the application has made them.
  StepCalls(Client& client, std::shared_ptr<Membership> first, std::vector<Call> calls);
  StepCalls(const StepCalls&) = delete;
  ~StepCalls();

  // Comes first. No run then changes an input, or the buffer of a broadcast.
  Status keep_outputs_aside();

  // `rank_now` gives what has become of a rank of the first group. Fails if a root is lost.
  Status renumber_roots(const std::function<std::optional<int>(int)>& rank_now);
  void clear() { calls_.clear(); }

  Status run_in(const std::shared_ptr<Membership>& membership);

  // Comes before a run. Fails if an earlier call has left an input unwritten.
  Status check_inputs_for(const Membership& membership);
  void note_refusal() { watch_.note_refusal(); }  // The application is given that error.

  std::optional<StepResults> copy_results() const noexcept;
  bool have_given(const StepResults& results) const { return digest() == results.digest; }

  // These return false if an output cannot be written.
  bool restore(const StepResults& results);
  bool deliver();

 private:
  struct Aside {
    std::span<std::byte> bytes;
    Buffers output;
  };

  std::optional<uint64_t> digest() const;

  Client& client_;
  const std::shared_ptr<Membership> first_;
  std::vector<Call> calls_;
  std::vector<int> first_roots_;
  std::vector<Aside> asides_;
  SpoiltOutputs::Watch watch_;
};

}  // namespace weft::clients
