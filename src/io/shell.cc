#include "io/shell.h"

#include <fmt/core.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>

#include "io/descriptor.h"

namespace weft {
namespace {

constexpr size_t kMostQuoted = 1000;

std::string as_one_line(const Descriptor& file) {
  std::string text(kMostQuoted, ' ');
  text.resize(std::max<ssize_t>(pread(file.get(), text.data(), text.size(), 0), 0));
  while (text.ends_with('\n')) text.pop_back();
  std::ranges::replace(text, '\n', ' ');
  return text;
}

}  // namespace

Status run_shell(const std::string& command, const std::string& input) {
  // Files, unlike pipes, cannot fill up while we wait.
  const Descriptor in(memfd_create("input", MFD_CLOEXEC));
  const Descriptor out(memfd_create("output", MFD_CLOEXEC));
  if (!out.is_open() || pwrite(in.get(), input.data(), input.size(), 0) != std::ssize(input)) {
    return system_error("cannot prepare to run " + command);
  }
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, in.get(), STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&actions, out.get(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, out.get(), STDERR_FILENO);
  std::array<std::string, 3> words{"sh", "-c", "PATH=$PATH:/usr/sbin:/sbin; " + command};
  const std::array<char*, 4> arguments{words[0].data(), words[1].data(), words[2].data(), nullptr};
  pid_t child = 0;
  const int error = posix_spawn(&child, "/bin/sh", &actions, nullptr, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) return system_error("cannot run " + command, ErrorCode::kUnavailable, error);

  int status = -1;
  while (waitpid(child, &status, 0) < 0 && errno == EINTR) {
  }
  if (status == 0) return {};
  return Error{ErrorCode::kUnavailable, fmt::format("`{}` failed: {}", command, as_one_line(out))};
}

}  // namespace weft
