#include "daemon/clients/helpers.h"

#include <algorithm>
#include <atomic>
#include <bit>

#include "core/base/random.h"
#include "io/cores.h"

namespace weft::clients {
namespace {

// To wake a thread costs a lane about as much as ten packets.
constexpr size_t kPiecesForEachThread = 3;

// This is only for speed, so where the system refuses, the thread stays as it is.
void move_to(const cpu_set_t& cores) {
  thread_local cpu_set_t last{};
  if (CPU_EQUAL(&cores, &last)) return;
  last = cores;
  sched_setaffinity(0, sizeof(cores), &cores);
}

}  // namespace

// Jobs keep it, since they may get their turn long after the operation has ended.
struct Helpers::Shared {
  Helpers& helpers;
  RankWork& work;
  Place place;
  std::atomic<uint32_t> called = 0;  // A bit for each thread that has a job for this work.
  std::atomic<int> inside = 0;
  std::atomic<bool> has_ended = false;
};

Helpers::Place Helpers::place_for(std::span<const pid_t> processes,
                                  const Settings& settings) const {
  constexpr int kLeastSpareCores = 2;
  constexpr size_t kLeastRanks = 3;  // For two, to pass the bytes on is as much work as it saves.
  const bool is_fast =
      settings.link_rate.bits_per_second() * settings.shape.planes >= rules_.least_bits_per_second;
  if (rules_.run) return {.most_threads = kMostThreads, .pays = is_fast};
  Place place{.first_thread = mix(processes.front(), 0) % kMostThreads};
  const Unconfined unconfined;
  const auto add_cores_of = [](pid_t process, cpu_set_t& all) {
    cpu_set_t cores{};
    sched_getaffinity(process, sizeof(cores), &cores);
    CPU_OR(&all, &all, &cores);
  };
  for (const pid_t process : processes) add_cores_of(process, place.cores);
  cpu_set_t with_lanes = place.cores;
  add_cores_of(0, with_lanes);
  place.most_threads = std::clamp<size_t>(CPU_COUNT(&place.cores), 1, kMostThreads);
  place.pays = is_fast && processes.size() >= kLeastRanks &&
               CPU_COUNT(&with_lanes) >= settings.lanes + kLeastSpareCores;
  return place;
}

Helpers::Hire::Hire(Helpers& helpers, const Place& place, RankWork& work) {
  if (helpers.threads_ == nullptr) {
    helpers.threads_ = std::make_unique<std::array<Thread, kMostThreads>>();
  }
  shared_.reset(new Shared{helpers, work, place});
}

// Helpers call each other, which spares the lanes that.
void Helpers::Hire::call() const {
  if (shared_->called == 0) shared_->helpers.call_one_more(shared_);
}

void Helpers::Hire::end() const {
  shared_->has_ended = true;
  for (int inside = 0; (inside = shared_->inside) > 0;) shared_->inside.wait(inside);
}

void Helpers::call_one_more(const std::shared_ptr<Shared>& shared) {
  uint32_t called = shared->called;
  const auto index = static_cast<size_t>(std::countr_one(called));
  if (shared->has_ended || index >= shared->place.most_threads ||
      shared->work.pieces_waiting() < kPiecesForEachThread * (std::popcount(called) + 1) ||
      !shared->called.compare_exchange_strong(called, called | 1U << index)) {
    return;
  }
  // One piece at a time, so that operations take turns.
  const auto job = [this, shared, index, caller = std::this_thread::get_id()] {
    // In this order, and end() does the opposite. So one of the two sees the other.
    ++shared->inside;
    bool has_helped = false;
    if (!shared->has_ended) {
      // A system that has no thread to give leaves the job to its caller.
      const bool has_own_thread = std::this_thread::get_id() != caller;
      if (has_own_thread || rules_.run) call_one_more(shared);
      if (has_own_thread && !rules_.run) move_to(shared->place.cores);
      has_helped = shared->work.help();
    }
    if (--shared->inside == 0 && shared->has_ended) shared->inside.notify_all();
    if (!has_helped) shared->called &= ~(1U << index);
    return !has_helped;
  };
  if (rules_.run) return rules_.run(job);
  Thread& thread = (*threads_)[(shared->place.first_thread + index) % kMostThreads];
  const std::lock_guard lock(thread.adding);
  thread.worker.add(job);
}

}  // namespace weft::clients
