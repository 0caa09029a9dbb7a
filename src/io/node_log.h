#pragma once

#include <memory>
#include <string>

namespace spdlog::details {
class thread_pool;
}

namespace weft {

// While it lives, spdlog's lines go to the standard error stream from a thread of their own, so
// that a slow disk or a pipe that nobody reads stops no packet. If the writer falls far behind, the
// oldest lines are dropped. The destructor writes those that are left.
class NodeLog {
 public:
  explicit NodeLog(const std::string& node);
  NodeLog(const NodeLog&) = delete;
  ~NodeLog();

 private:
  std::shared_ptr<spdlog::details::thread_pool> writer_;
};

}  // namespace weft
