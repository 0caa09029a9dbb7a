#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <thread>
#include <vector>

namespace weft::sim {

// Threads that work through the same numbered items, round after round.
//
// Each thread takes its own items first, which keeps their memory in its cache, and then any that
// are left. A round ends when the items are done, not when the threads have all turned up, so a
// thread that the system has descheduled holds nobody up unless it is in the middle of an item.
class ThreadPool {
 public:
  // `threads` includes the caller's.
  ThreadPool(int threads, int items, std::function<void(int)> work);
  ~ThreadPool();

  void run_round();

 private:
  struct alignas(64) Claim {
    std::atomic<uint32_t> round = 0;  // The last in which the item was taken.
  };

  void serve(int thread);
  void take_items(int thread, uint32_t round);

  int threads_;
  std::function<void(int)> work_;
  std::vector<Claim> claims_;
  alignas(64) std::atomic<uint32_t> round_ = 0;
  alignas(64) std::atomic<uint32_t> items_left_ = 0;
  std::atomic<bool> stopping_ = false;
  std::vector<std::thread> workers_;
};

}  // namespace weft::sim
