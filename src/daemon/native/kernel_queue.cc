#include "daemon/native/kernel_queue.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <utility>

namespace weft {
namespace {

// The queue should last this long, which carries the link over a late wake.
constexpr Duration kQueueTime = 2ms;
constexpr int kLooksPerQueue = 4;
constexpr Duration kSoonestLook = 100us;
constexpr Duration kTimeToLearnPace = 4 * kQueueTime;

constexpr int64_t kFirstLimit = 256 << 10;
constexpr int64_t kLargestLimit = 8 << 20;

// The kernel holds packets for seconds while it seeks a neighbour that is gone. They are in
// nobody's way, and must not keep the host from sending to the others.
constexpr Duration kTimeUntilStuck = 50ms;

}  // namespace

int64_t KernelQueue::ask_kernel(int socket) {
  int bytes = 0;
  return ioctl(socket, SIOCOUTQ, &bytes) == 0 ? bytes : 0;
}

KernelQueue::KernelQueue(int64_t least_bytes, Gauge gauge)
    : least_(std::min(least_bytes, kLargestLimit)),
      gauge_(std::move(gauge)),
      limit_(std::max(least_, kFirstLimit)),
      between_looks_(kSoonestLook) {}

int64_t KernelQueue::measure() {
  int64_t bytes = 0;
  for (auto entry = stuck_by_socket_.begin(); entry != stuck_by_socket_.end();) {
    auto& [socket, stuck] = *entry;
    const int64_t held = gauge_(socket);
    stuck = std::min(stuck, held);
    bytes += held - stuck;
    entry = held == 0 ? stuck_by_socket_.erase(entry) : std::next(entry);
  }
  return bytes;
}

Instant KernelQueue::review(Instant now) {
  if (!is_full()) return kNever;
  if (look_ && now < look_->at + between_looks_) return look_->at + between_looks_;
  bytes_ = measure();
  const std::optional<Look> before = std::exchange(look_, std::nullopt);
  // The link may have been idle. If it was waiting for nothing else, it had too short a queue.
  if (bytes_ == 0 && before) {
    limit_ = std::min(2 * limit_, kLargestLimit);
    between_looks_ = kSoonestLook;
  } else if (before) {
    learn_pace(*before, now);
  }
  if (!is_full()) return kNever;
  look_ = {now, bytes_};
  return now + between_looks_;
}

void KernelQueue::learn_pace(const Look& before, Instant now) {
  watched_ += now - before.at;
  drained_ += std::max<int64_t>(before.bytes - bytes_, 0);  // Other lanes share the sockets.
  if (watched_ < (drained_ > 0 ? kTimeToLearnPace : kTimeUntilStuck)) return;
  if (drained_ > 0) {
    const double fitting = static_cast<double>(drained_) * ratio(kQueueTime, watched_);
    limit_ = std::clamp(static_cast<int64_t>(fitting), least_, kLargestLimit);
    between_looks_ = kQueueTime / kLooksPerQueue;
  } else {
    for (auto& [socket, stuck] : stuck_by_socket_) stuck = gauge_(socket);
    bytes_ = 0;
  }
  watched_ = {};
  drained_ = 0;
}

}  // namespace weft
