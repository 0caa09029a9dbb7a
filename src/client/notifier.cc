#include "client/notifier.h"

#include "io/thread.h"

namespace weft::clients {

Notifier::Notifier() : thread_(start_without_signals([this] { run(); })) {}

void Notifier::finish() {
  if (!thread_.joinable()) return;
  std::unique_lock lock(mutex_);
  is_stopping_ = true;
  lock.unlock();
  changed_.notify_one();
  thread_.join();
}

void Notifier::add(std::list<Notification>& notifications) {
  std::unique_lock lock(mutex_);
  due_.splice(due_.end(), notifications);
  lock.unlock();
  changed_.notify_one();
}

void Notifier::run() {
  while (true) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return is_stopping_ || !due_.empty(); });
    if (due_.empty()) return;
    const std::list<Notification> taken = std::exchange(due_, {});
    lock.unlock();
    for (const auto& [tell, outcome] : taken) tell(outcome);
  }
}

}  // namespace weft::clients
