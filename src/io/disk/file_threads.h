#pragma once

#include <functional>

#include "core/base/disk.h"
#include "io/descriptor.h"
#include "io/disk/pooled_work.h"
#include "io/disk/thread_pool.h"
#include "io/disk/worker_task.h"

namespace weft {

// This process's threads for files that may be anywhere. Hashing has its own, so that reads never
// queue behind it.
const ThreadPool& file_threads();
const ThreadPool& hashing_threads();

// Even close() may wait: for a network file system's server, or while a removed file is freed.
void close_in_background(Descriptor descriptor);

// A descriptor that any thread may be the last to let go of.
std::shared_ptr<Descriptor> share_descriptor(Descriptor descriptor);

// Has `threads` call `work`, unless the task has been dropped by then.
template <typename Value, typename Threads>
DiskTaskOf<Value> run_on(Threads& threads, std::function<Result<Value>()> work,
                         std::function<uint64_t()> progress, Instant now) {
  auto job = std::make_shared<std::packaged_task<Result<Value>()>>(std::move(work));
  auto task =
      std::make_unique<WorkerTask<Value>>(job->get_future().share(), now, job, std::move(progress));
  threads.add([wanted = std::weak_ptr(job)] {
    if (const auto held = wanted.lock()) (*held)();
    return true;
  });
  return task;
}

template <typename Value>
DiskTaskOf<Value> run_on(const ThreadPool& threads, std::function<Result<Value>()> work,
                         Instant now) {
  auto pooled = std::make_shared<PooledWork>();
  const auto take_turn = [pooled, work = std::move(work)] {
    const PooledWork::Turn turn(*pooled);
    return work();
  };
  return run_on<Value>(
      threads, take_turn, [pooled] { return pooled->progress(); }, now);
}

}  // namespace weft
