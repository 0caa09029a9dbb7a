#include "io/disk/file_threads.h"

#include <utility>

namespace weft {

// Neither is ever destroyed, because a job may still use it while the process exits.
const ThreadPool& file_threads() {
  static const auto* const pool = new ThreadPool(4);
  return *pool;
}

const ThreadPool& hashing_threads() {
  static const auto* const pool = new ThreadPool(1);
  return *pool;
}

void close_in_background(Descriptor descriptor) {
  if (!descriptor.is_open()) return;
  file_threads().add([number = descriptor.release()] {
    ::close(number);
    return true;
  });
}

std::shared_ptr<Descriptor> share_descriptor(Descriptor descriptor) {
  return {new Descriptor(std::move(descriptor)), [](Descriptor* last) {
            close_in_background(std::move(*last));
            delete last;
          }};
}

}  // namespace weft
