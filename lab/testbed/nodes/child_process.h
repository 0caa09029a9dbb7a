#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "core/base/result.h"

namespace weft {

struct ChildOptions {
  std::vector<std::string> arguments;  // For this same program.
  std::filesystem::path log;           // Takes its output. Empty leaves it ours.
  int inherited = -1;                  // A descriptor that it finds as kInheritedDescriptor.
  bool outlives_us = false;            // It gets a session of its own, and no signal when we die.
};

inline constexpr int kInheritedDescriptor = 3;

// What a process has cost.
struct Usage {
  double cpu_seconds = 0;
  uint64_t peak_rss_bytes = 0;
  uint64_t unshared_bytes = 0;  // Resident now, apart from shared memory.
};

// Another process of this program. It is killed when this object or this process ends, however
// that happens, and the terminal's Ctrl-C does not reach it.
class ChildProcess {
 public:
  static Result<ChildProcess> start(const ChildOptions& options);

  ChildProcess(ChildProcess&& other) noexcept;
  ChildProcess& operator=(ChildProcess&& other) noexcept;
  ~ChildProcess() { kill(); }

  pid_t id() const { return id_; }
  void signal(int number) const;

  // Returns once it is gone.
  void kill();

  // Lets it live on unwatched. Only for one started with `outlives_us`.
  void abandon() { id_ = 0; }

  // Its exit status once it has ended, or 128 plus the signal that ended it. Never waits.
  std::optional<int> poll();

  Usage usage() const;

 private:
  explicit ChildProcess(pid_t id) : id_(id) {}
  void reap(int flags);

  pid_t id_ = 0;  // 0 once it has been reaped.
  std::optional<int> status_;
  Usage final_usage_;
};

}  // namespace weft
