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

}  // namespace weft::clients
