#pragma once

#include <chrono>
#include <future>
#include <memory>
#include <thread>

#include "device.h"

namespace weft::nccl {

// Work that waits for the daemon, on a thread of its own. NCCL serves all its connections from one
// thread, which a daemon that is down or frozen must not hold up. Unlike std::async, dropping an
// errand does not wait: its thread then destroys the result.
template <typename Outcome>
class Errand {
 public:
  // A daemon that runs answers well within this time, and the caller need not ask again.
  static constexpr std::chrono::milliseconds kFirstWait{250};

  template <typename Work>
  explicit Errand(Work work) {
    std::packaged_task<Outcome()> task(std::move(work));
    outcome_ = task.get_future();
    std::thread(std::move(task)).detach();
    outcome_.wait_for(kFirstWait);
  }

  bool is_done() const {
    return outcome_.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
  }

  // Once, when it is done. Throws what the work threw.
  Outcome take() { return outcome_.get(); }

 private:
  std::future<Outcome> outcome_;
};

// It leaves before this returns, since the process may end next, and would then count as dead.
template <typename Member>
Outcome close_in_background(void* opaque) {
  std::unique_ptr<Member> member(static_cast<Member*>(opaque));
  member->leave();
  return guard([&] { Errand<void>([member = std::move(member)]() mutable { member.reset(); }); });
}

}  // namespace weft::nccl
