#pragma once

#include <functional>

namespace weft::clients {

// Runs `action` if the process that made this exits while it exists. A child of fork() does not.
class AtExit {
 public:
  explicit AtExit(std::function<void()> action);
  AtExit(const AtExit&) = delete;
  ~AtExit();

 private:
  std::function<void()> action_;
};

// If this process comes to exit with 0, it then exits with 1. All its exit handlers still run.
void fail_at_exit();

}  // namespace weft::clients
