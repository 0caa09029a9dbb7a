#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>

#include "core/base/time.h"

namespace weft {

// Keeps short the queue that one lane's sockets have together in their host's kernel, on a link
// whose rate is not known. A socket's own buffer bounds only that socket, and packets that wait
// there have already been given their paths, and hold up acknowledgements.
class KernelQueue {
 public:
  // How many bytes of memory the kernel holds for a socket's packets that have not yet left.
  using Gauge = std::function<int64_t(int socket)>;
  static int64_t ask_kernel(int socket);

  // It always allows `least_bytes`.
  KernelQueue(int64_t least_bytes, Gauge gauge);

  void add(int64_t bytes) { bytes_ += bytes; }
  void note_socket(int socket) { stuck_by_socket_.try_emplace(socket, 0); }
  bool is_full() const { return bytes_ >= limit_; }

  // Once all that was added is in the kernel. Returns when to call it again, if it is still full.
  Instant review(Instant now);

 private:
  // A measure of the full queue, since which nothing has been added.
  struct Look {
    Instant at;
    int64_t bytes;
  };

  int64_t measure();
  void learn_pace(const Look& before, Instant now);

  int64_t least_;
  Gauge gauge_;
  int64_t limit_;
  int64_t bytes_ = 0;  // As last measured, and those added since.

  // The sockets that may hold packets, each with the bytes that are not expected to leave.
  std::map<int, int64_t> stuck_by_socket_;

  std::optional<Look> look_;
  Duration between_looks_;
  Duration watched_{};   // For how long it has been seen to drain, since the limit was last set...
  int64_t drained_ = 0;  // ...and by how much.
};

}  // namespace weft
