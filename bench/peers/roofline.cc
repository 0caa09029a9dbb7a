// Only the work on the bytes of an all-reduce between two hosts: a tag for each packet sent and
// received, the sum, and the writing of the result. Nothing is copied for sending, no frame passes
// between cores, and there is no protocol. Prints the seconds of the median step.
// Usage: roofline BYTES CORES_OF_EACH_HOST PAYLOAD
#include <algorithm>
#include <barrier>
#include <cstdio>
#include <string>
#include <thread>

#include "core/base/check.h"
#include "core/collective/quick_sum.h"
#include "core/wire/codec.h"
#include "io/clock.h"
#include "io/cores.h"
#include "tensor_memory.h"

namespace weft {
namespace {

constexpr int kSteps = 7;
constexpr size_t kRingFrames = 256;

class Lane {
 public:
  Lane(size_t bytes, size_t payload)
      : payload_(payload),
        half_((bytes / 2 + payload - 1) / payload * payload),
        input_(tensor_memory(2 * half_)),
        output_(tensor_memory(2 * half_)),
        ring_(tensor_memory(kRingFrames * payload)),
        sum_(tensor_memory(payload)) {
    gmac_.set_key({std::byte{1}});
  }

  void step() {
    const QuickSum add{Element::kFloat32, Reduction::kSum};
    for (size_t at = 0, frame = 0; at < half_; at += payload_, frame = (frame + 2) % kRingFrames) {
      const std::byte* addend = ring_ + frame * payload_;
      const std::byte* result = addend + payload_;
      tag(input_ + half_ + at, addend);
      tag(addend, input_ + at);
      WEFT_CHECK(
          add(std::array<Partial, 2>{{{addend}, {input_ + at}}}, sum_, payload_, Stores::kCached));
      copy_slot(output_ + at, sum_, payload_, Stores::kStreaming);
      tag(sum_, result);
      tag(result, input_ + half_ + at + payload_);
      copy_slot(output_ + half_ + at, result, payload_, Stores::kStreaming);
    }
    finish_streaming();
  }

 private:
  void tag(const std::byte* body, const std::byte* upcoming) {
    gmac_.tag({}, OwnHeaderBytes{}, {body, payload_}, {upcoming});
  }

  size_t payload_;
  size_t half_;
  std::byte* input_;
  std::byte* output_;
  std::byte* ring_;
  std::byte* sum_;
  Gmac gmac_;
};

Duration median_step(size_t bytes, int cores, size_t payload) {
  std::vector<Instant> ends;
  std::barrier all_done(2 * cores, [&]() noexcept { ends.push_back(clock_now()); });
  std::vector<std::jthread> threads;
  for (int index = 0; index < 2 * cores; ++index) {
    threads.emplace_back([&, index] {
      confine_thread({index, 2 * cores});
      Lane lane(bytes / cores, payload);
      all_done.arrive_and_wait();
      for (int step = 0; step < kSteps; ++step) {
        lane.step();
        all_done.arrive_and_wait();
      }
    });
  }
  threads.clear();
  std::vector<Duration> steps;
  for (int step = 0; step < kSteps; ++step) steps.push_back(ends[step + 1] - ends[step]);
  std::ranges::sort(steps);
  return steps[kSteps / 2];
}

}  // namespace
}  // namespace weft

int main(int argc, char** argv) {
  if (argc != 4) return 2;
  const weft::Duration step =
      weft::median_step(std::stoul(argv[1]), std::stoi(argv[2]), std::stoul(argv[3]));
  std::printf("%.6f\n", weft::to_seconds(step));
}
