#pragma once

#include <atomic>
#include <cstdint>

namespace weft {

// Shows whether a job for a pool of threads gets anywhere, however many others share its disk.
//
// While the job waits for a thread, any step of any job brings it nearer. Once it runs, only its
// own steps do, and those of others that began earlier and so may be ahead of it at the disk. They
// are soon over, so a call that hangs shows no progress, however busy the pool is.
class PooledWork {
 public:
  // Lasts for as long as the calling thread runs the job.
  class Turn {
   public:
    explicit Turn(PooledWork& work);
    Turn(const Turn&) = delete;
    ~Turn();
  };

  // Ends a step of the calling thread's job, if it has one, and begins the next.
  static void note_step();

  // Grows with each step that counts for this job. For any thread.
  uint64_t progress() const;

 private:
  static constexpr uint64_t kWaiting = UINT64_MAX;

  std::atomic<uint64_t> step_ = kWaiting;  // Steps are numbered as they begin.
};

}  // namespace weft
