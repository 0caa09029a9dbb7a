#pragma once

#include <atomic>
#include <memory>
#include <thread>

#include "core/node/host.h"
#include "daemon/link_driver.h"
#include "io/cores.h"

namespace weft {

// Runs one of a host's side lanes on a thread of its own, with its own loop and NICs.
//
// The host's thread posts commands, which this one obeys between two turns. News and answers go the
// other way by post too, so neither waits for the other. The thread holds the lane's lock for one
// turn at a time, and takes no other. The host's takes it only to change paths, to make a report
// and to withdraw a request.
class LaneThread final : private LaneDriver {
 public:
  // `host_loop` must not be run again once this is destroyed, nor `host` be called.
  static Result<std::unique_ptr<LaneThread>> start(EventLoop& host_loop, Host& host, int lane,
                                                   CoreShare cores,
                                                   const Nic::LaneOpener& open_nics);
  ~LaneThread() override;

  Discards discards();

 private:
  // A mutex that serves in order of arrival. With an ordinary one, a busy lane would have it again
  // before the host's thread had woken.
  class FairMutex {
   public:
    void lock() {
      const uint32_t ticket = next_ticket_++;
      for (uint32_t seen = serving_; seen != ticket; seen = serving_) serving_.wait(seen);
    }
    void unlock() {
      ++serving_;
      serving_.notify_all();
    }

   private:
    std::atomic<uint32_t> next_ticket_ = 0;
    std::atomic<uint32_t> serving_ = 0;
  };

  LaneThread(EventLoop& host_loop, Host& host) : host_loop_(host_loop), host_(host) {}

  void wake() override;
  void lock() override { mutex_.lock(); }
  void unlock() override;

  void run(SideLane& lane);
  Instant pass_on_news(SideLane& lane);

  EventLoop& host_loop_;
  Host& host_;
  EventLoop loop_;
  Nics nics_;
  FairMutex mutex_;
  Instant next_routine_news_{};
  std::thread thread_;
};

}  // namespace weft
