// The time that two hosts' ranks need for their memory alone in an all-reduce: each has a thread,
// which sums its share of the tensor and copies the result. No byte is sent. Prints the seconds.
// Usage: ranks_roofline BYTES RANKS_OF_A_HOST shared|ordinary|one-result
//
// In ordinary memory, inputs first pass through frames, and each rank has a copy of the result,
// which it delivers at the end. With one-result, a host's ranks all deliver from the same copy.
#include <algorithm>
#include <barrier>
#include <chrono>
#include <cstdio>
#include <string>
#include <thread>
#include <vector>

#include "core/collective/quick_sum.h"
#include "tensor_memory.h"

namespace weft {
namespace {

constexpr size_t kPiece = 128 << 10;
constexpr size_t kFrames = 8 << 20;

struct Rank {
  std::byte* tensor;
  std::byte* frames;
  std::byte* result;
};

void take_part(std::span<const Rank> host, size_t rank, size_t bytes, const std::string& memory,
               std::barrier<>& all) {
  const Rank& own = host[rank];
  const bool is_shared = memory == "shared";
  const std::span receivers = memory == "one-result" ? host.first(1) : host;
  std::vector<std::byte> sum(kPiece);
  std::vector<Partial> operands(host.size());
  for (size_t at = 0; at < bytes; at += kPiece) {
    if (!is_shared)
      copy_slot(own.frames + at % kFrames, own.tensor + at, kPiece, Stores::kStreaming);
    if (at / kPiece % host.size() != rank) continue;
    std::ranges::transform(host, operands.begin(), [&](const Rank& each) {
      return Partial{is_shared ? each.tensor + at : each.frames + at % kFrames};
    });
    QuickSum{Element::kFloat32, Reduction::kSum}(operands, sum.data(), kPiece, Stores::kCached);
    for (const Rank& each : receivers) {
      copy_slot(each.result + at, sum.data(), kPiece, Stores::kStreaming);
    }
  }
  all.arrive_and_wait();
  const std::byte* const result = receivers[rank % receivers.size()].result;
  if (!is_shared) copy_slot(own.tensor, result, bytes, Stores::kStreaming);
}

double time_once(std::span<const Rank> ranks, size_t bytes, const std::string& memory) {
  const size_t each = ranks.size() / 2;
  std::barrier<> all(std::ssize(ranks));
  const auto start = std::chrono::steady_clock::now();
  std::vector<std::jthread> threads;
  for (size_t rank = 0; rank < ranks.size(); ++rank) {
    threads.emplace_back([&, rank] {
      take_part(ranks.subspan(rank / each * each, each), rank % each, bytes, memory, all);
    });
  }
  threads.clear();
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
}

}  // namespace
}  // namespace weft

int main(int argc, char** argv) {
  using namespace weft;
  if (argc != 4) return 2;
  const size_t bytes = std::stoul(argv[1]) / kPiece * kPiece;
  std::vector<Rank> ranks(2 * std::stoul(argv[2]));
  for (Rank& rank : ranks)
    rank = {tensor_memory(bytes), tensor_memory(kFrames), tensor_memory(bytes)};
  std::vector<double> seconds(5);
  for (double& each : seconds) each = time_once(ranks, bytes, argv[3]);
  std::ranges::sort(seconds);
  std::printf("%f\n", seconds[seconds.size() / 2]);
}
