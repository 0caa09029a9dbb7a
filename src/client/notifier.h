#pragma once

#include <condition_variable>
#include <list>
#include <mutex>
#include <thread>

#include "client/operation.h"

namespace weft::clients {

// Runs the application's functions on a thread that does nothing else. One of them may block, as on
// Python's lock, and calls must advance meanwhile.
class Notifier {
 public:
  Notifier();
  Notifier(const Notifier&) = delete;
  ~Notifier() { finish(); }

  // Returns when all have run, with those that they add meanwhile.
  void finish();

  // Takes them out of the list, which needs no memory and so cannot fail.
  void add(std::list<Notification>& notifications);

 private:
  void run();

  std::mutex mutex_;
  std::condition_variable changed_;
  std::list<Notification> due_;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace weft::clients
