#pragma once

#include <mutex>
#include <thread>

#include "controller/controller_driver.h"
#include "controller/controller_problems.h"

namespace weft {

// Keeps a leader informed of the other controllers. It has a thread, since one that is paused takes
// seconds not to answer, and the page and the metrics must not wait for that.
class StandbyWatch {
 public:
  explicit StandbyWatch(ControllerDriver& driver);

  void refresh();

  // As of the last look.
  nlohmann::json problems();

  // It looks again before it refuses.
  Status check_leads_alone();

 private:
  void watch(const std::stop_token& stop);

  ControllerDriver& driver_;
  std::mutex mutex_;
  Instant looked_at_ = Instant::min();
  nlohmann::json problems_ = nlohmann::json::array();
  Status leads_alone_;
  std::jthread thread_;
};

}  // namespace weft
