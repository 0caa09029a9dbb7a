#include "lab/testbed/nodes/child_process.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <future>
#include <limits>

#include "io/descriptor.h"
#include "io/event_loop.h"
#include "io/thread.h"

namespace weft {
namespace {

constexpr const char* kThisProgram = "/proc/self/exe";

// The kernel kills a child when the thread that started it ends, so one that never ends starts all.
EventLoop& parent_thread() {
  static EventLoop& loop = *[] {
    auto* lasting = new EventLoop;
    start_without_signals([lasting] { lasting->run(); }).detach();
    return lasting;
  }();
  return loop;
}

std::vector<std::string> own_command() {
  std::error_code error;
  const std::filesystem::path path = std::filesystem::read_symlink(kThisProgram, error);
  // A bundle is run through the loader that it carries, which is then all that kThisProgram keeps.
  // So once it has been unpacked anew, children can only be as the new one is.
  if (path.filename() == "ld.so" || path.filename() == "ld.so (deleted)") {
    return {path.parent_path() / "ld.so", path.parent_path() / "weft"};
  }
  // Our own name shows in `ps`. But if the file has been replaced, children must be as we are.
  if (!std::filesystem::equivalent(path, kThisProgram, error)) return {kThisProgram};
  return {path};
}

// Runs in the parent's memory, so it makes only system calls.
[[noreturn]] void become_child(const ChildOptions& options, char* const* arguments, int log,
                               pid_t parent) {
  if (options.outlives_us) {
    setsid();
  } else {
    setpgid(0, 0);
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (getppid() != parent) _exit(127);
  }
  if (log >= 0) {
    dup2(log, STDOUT_FILENO);
    dup2(log, STDERR_FILENO);
  }
  dup2(open("/dev/null", O_RDONLY | O_CLOEXEC), STDIN_FILENO);
  if (options.inherited >= 0) {
    dup2(options.inherited, kInheritedDescriptor);
    fcntl(kInheritedDescriptor, F_SETFD, 0);
  }
  sigset_t held;
  sigemptyset(&held);
  sigaddset(&held, SIGUSR1);  // Waits until the child is ready for it, instead of killing it.
  sigaddset(&held, SIGTTOU);  // It may write to the terminal from outside the foreground.
  sigprocmask(SIG_SETMASK, &held, nullptr);
  execv(arguments[0], arguments);
  _exit(127);
}

Result<pid_t> spawn(const ChildOptions& options, int log) {
  std::vector<std::string> words = own_command();
  words.insert(words.end(), options.arguments.begin(), options.arguments.end());
  std::vector<char*> arguments;
  for (std::string& word : words) arguments.push_back(word.data());
  arguments.push_back(nullptr);

  const pid_t parent = getpid();
  const pid_t child = vfork();  // NOLINT: copying a launcher's page tables 2,144 times is slow.
  if (child == 0) become_child(options, arguments.data(), log, parent);  // NOLINT
  if (child < 0) return system_error("cannot start a process (is `ulimit -u` too low?)");
  return child;
}

double seconds_of(const timeval& time) {
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_usec) / 1e6;
}

}  // namespace

Result<ChildProcess> ChildProcess::start(const ChildOptions& options) {
  Descriptor log;
  if (!options.log.empty()) {
    log = Descriptor(open(options.log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
    if (!log.is_open()) return system_error("cannot write " + options.log.string());
  }
  const auto promise = std::make_shared<std::promise<Result<pid_t>>>();
  std::future<Result<pid_t>> spawned = promise->get_future();
  parent_thread().post([&, promise] { promise->set_value(spawn(options, log.get())); });
  const Result<pid_t> id = spawned.get();
  if (!id) return id.error();
  return ChildProcess(*id);
}

ChildProcess::ChildProcess(ChildProcess&& other) noexcept {
  *this = std::move(other);
}

ChildProcess& ChildProcess::operator=(ChildProcess&& other) noexcept {
  kill();
  id_ = std::exchange(other.id_, 0);
  status_ = other.status_;
  final_usage_ = other.final_usage_;
  return *this;
}

void ChildProcess::signal(int number) const {
  if (id_ != 0) ::kill(id_, number);
}

void ChildProcess::kill() {
  if (id_ == 0) return;
  final_usage_ = usage();
  signal(SIGKILL);
  reap(0);
}

std::optional<int> ChildProcess::poll() {
  if (id_ != 0) reap(WNOHANG);
  return status_;
}

void ChildProcess::reap(int flags) {
  int status = 0;
  rusage used{};
  pid_t ended;
  do {
    ended = wait4(id_, &status, flags, &used);
  } while (ended < 0 && errno == EINTR);
  if (ended == 0) return;
  id_ = 0;
  status_ = WIFSIGNALED(status) ? 128 + WTERMSIG(status) : WEXITSTATUS(status);
  final_usage_.cpu_seconds = seconds_of(used.ru_utime) + seconds_of(used.ru_stime);
}

Usage ChildProcess::usage() const {
  if (id_ == 0) return final_usage_;
  Usage usage;
  clockid_t clock;
  timespec time{};
  if (clock_getcpuclockid(id_, &clock) == 0) clock_gettime(clock, &time);
  usage.cpu_seconds = static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;

  std::ifstream status(fmt::format("/proc/{}/status", id_));
  for (std::string name; status >> name;) {
    uint64_t kibibytes = 0;
    if (name == "VmHWM:" && status >> kibibytes) usage.peak_rss_bytes = kibibytes * 1024;
    if ((name == "RssAnon:" || name == "RssFile:") && status >> kibibytes) {
      usage.unshared_bytes += kibibytes * 1024;
    }
    status.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
  }
  return usage;
}

}  // namespace weft
