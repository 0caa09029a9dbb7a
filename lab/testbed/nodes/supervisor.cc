#include "lab/testbed/nodes/supervisor.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <csignal>

namespace weft {
namespace {

constexpr Duration kProgressPeriod = 20ms;
constexpr Duration kTimeToStart = 10s;
constexpr Duration kRestartDelay = 1s;

class Supervisor {
 public:
  Supervisor(const Cluster& cluster, Launcher& launcher, const StartProgress& progress)
      : cluster_(cluster), launcher_(launcher), progress_(progress) {}

  Status run(const Attachment& attach) {
    const Result<std::shared_ptr<void>> attached = attach(loop_, launcher_);
    if (!attached) return attached.error();
    if (Status started = launcher_.start_all(); !started) return started;
    started_at_ = loop_.refresh_now();
    progress_timer_.set(started_at_);
    loop_.run();
    return outcome_;
  }

 private:
  void on_signal(int signal) {
    if (signal != SIGCHLD) return loop_.stop();
    for (const NodeCrash& crash : launcher_.take_crashes()) {
      // One that cannot even start will do no better next time.
      const bool is_starting = !have_joined_ || std::ranges::count(judging_, crash.node) > 0;
      if (is_starting && loop_.now() < started_at_ + kTimeToStart) return fail(crash.error);
      spdlog::error("{}", crash.error.message);
      restart_later(crash.node);
    }
  }

  void restart_later(NodeId node) {
    if (crashed_.empty()) restart_timer_.set(loop_.now() + kRestartDelay);
    crashed_.push_back(node);
  }

  void restart() {
    for (const NodeId node : std::exchange(crashed_, {})) {
      if (!launcher_.start(node)) restart_later(node);
    }
  }

  // A disk that hangs stops no job, so it holds up the start only for a while.
  size_t count_awaited_disks() const {
    if (loop_.now() < started_at_ + kTimeToStart) return judging_.size();
    for (const NodeId node : judging_) {
      fmt::print(stderr, "{} is still opening {}, and may yet refuse it; see {}\n", node.name(),
                 cluster_.state_directory(node).string(), cluster_.log_file(node).string());
    }
    return 0;
  }

  void report_progress() {
    if (!outcome_) return;  // In the same turn of the loop. A node that has ended is not awaited.
    size_t waiting = launcher_.not_up(static_cast<int>(cluster_.topology().hosts().size())).size();
    have_joined_ |= waiting == 0;
    judging_ = launcher_.judging_disks();
    if (waiting == 0) waiting = count_awaited_disks();
    if (!progress_(waiting, launcher_.nodes().size())) loop_.stop();
    if (waiting > 0) progress_timer_.set(loop_.now() + kProgressPeriod);
  }

  void fail(const Error& error) {
    outcome_ = error;
    loop_.stop();
  }

  const Cluster& cluster_;
  Launcher& launcher_;
  const StartProgress& progress_;
  EventLoop loop_;
  SignalWatch signals_{
      loop_, {SIGINT, SIGTERM, SIGHUP, SIGCHLD}, [this](int signal) { on_signal(signal); }};
  Timer progress_timer_{loop_, [this] { report_progress(); }};
  Timer restart_timer_{loop_, [this] { restart(); }};
  std::vector<NodeId> crashed_;
  Instant started_at_;
  bool have_joined_ = false;
  std::vector<NodeId> judging_;  // Their disks, at the last look.
  Status outcome_;
};

}  // namespace

Status supervise(const Cluster& cluster, int machine, const StartProgress& progress,
                 const Attachment& attach) {
  std::signal(SIGPIPE, SIG_IGN);
  const Result<std::unique_ptr<Launcher>> launcher = Launcher::open(cluster, machine);
  if (!launcher) return launcher.error();
  return Supervisor(cluster, **launcher, progress).run(attach);
}

}  // namespace weft
