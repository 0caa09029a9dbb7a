#include "lab/sim/thread_pool.h"

#include <chrono>

namespace weft::sim {
namespace {

// Waking a sleeping thread takes about as long as a short round. Yielding first makes that rare on
// a quiet machine, and gives the core away on a busy one.
template <typename Condition>
uint32_t await(const std::atomic<uint32_t>& word, Condition is_met) {
  const auto give_up = std::chrono::steady_clock::now() + std::chrono::microseconds(300);
  while (true) {
    const uint32_t value = word.load(std::memory_order_acquire);
    if (is_met(value)) return value;
    if (std::chrono::steady_clock::now() < give_up) {
      std::this_thread::yield();
    } else {
      word.wait(value);
    }
  }
}

}  // namespace

ThreadPool::ThreadPool(int threads, int items, std::function<void(int)> work)
    : threads_(threads), work_(std::move(work)), claims_(items) {
  for (int thread = 1; thread < threads; ++thread) {
    workers_.emplace_back([this, thread] { serve(thread); });
  }
}

ThreadPool::~ThreadPool() {
  stopping_ = true;
  ++round_;
  round_.notify_all();
  for (std::thread& worker : workers_) worker.join();
}

void ThreadPool::run_round() {
  items_left_ = claims_.size();
  const uint32_t round = ++round_;
  round_.notify_all();
  take_items(0, round);
  await(items_left_, [](uint32_t left) { return left == 0; });
}

void ThreadPool::serve(int thread) {
  uint32_t round = 0;
  while (true) {
    round = await(round_, [round](uint32_t current) { return current != round; });
    if (stopping_) return;
    take_items(thread, round);
  }
}

void ThreadPool::take_items(int thread, uint32_t round) {
  uint32_t done = 0;
  const auto try_item = [&](int item) {
    // The claim also fails for a thread that is so late that its round has ended.
    uint32_t previous = round - 1;
    std::atomic<uint32_t>& claim = claims_[item].round;
    if (claim.load(std::memory_order_relaxed) != previous) return;
    if (!claim.compare_exchange_strong(previous, round)) return;
    work_(item);
    ++done;
  };
  const int items = static_cast<int>(claims_.size());
  for (int item = thread; item < items; item += threads_) try_item(item);
  for (int item = items - 1; item >= 0; --item) try_item(item);
  if (done > 0 && items_left_.fetch_sub(done) == done) items_left_.notify_one();
}

}  // namespace weft::sim
