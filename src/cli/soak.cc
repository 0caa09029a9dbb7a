#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <map>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "cli/command.h"
#include "io/clock.h"
#include "lab/soak/clients/client_run.h"
#include "lab/soak/elastic/elastic_run.h"
#include "lab/soak/plan_runner.h"

namespace weft::cli::soak_command {
namespace {

constexpr Duration kReportPeriod = 10s;

struct SoakOptions {
  uint64_t first = 1;
  uint64_t seeds = 1000;
  unsigned threads = std::max(1U, std::thread::hardware_concurrency());
  uint64_t most_failures = 10;
  std::vector<uint64_t> except;
  std::optional<uint64_t> replay;
  int lanes = 1;
  double lane_lag = 0;
  bool packets = false;
  bool clients = false;
  bool elastic = false;
  bool disputes = false;
  bool repeats = false;
  bool small = false;
  bool inexact = false;
  bool uneven = false;
  bool staged = false;
  bool mixed = false;
  bool slow_disks = false;
  bool overlaps = false;
  bool survivor = false;
  bool exact_verdicts = false;
  bool lossy = false;
  bool bursts = false;
  bool planes = false;
  bool combined = false;
  bool starved = false;
  bool sliced = false;
  bool with_slices = false;
  bool hashed = false;

  auto runner() const {
    if (elastic) return soak::run_elastic;
    if (clients && combined) return soak::run_combined_clients;
    return clients ? soak::run_clients : soak::run_plan;
  }

  soak::Plan draw(uint64_t seed) const {
    soak::Plan plan = draw_for_mode(seed);
    while (hashed && plan.shape().planes > 1) plan = draw_for_mode(seed = mix(seed, 1));
    if (hashed) plan = soak::with_hashing(std::move(plan));
    plan.scenario.delays.lane_lag = scaled(plan.round_trip, lane_lag);
    return with_slices ? soak::with_slices(std::move(plan)) : plan;
  }

  soak::Plan draw_for_mode(uint64_t seed) const {
    if (elastic) return soak::draw_elastic_plan(seed);
    if (clients && combined) return soak::draw_combined_plan_for_clients(seed);
    if (clients) return soak::draw_plan_for_clients(seed);
    if (mixed) return soak::draw_plan_with_mixed_settings(seed, lanes);
    if (slow_disks) return soak::draw_plan_with_slow_disks(seed);
    if (overlaps) return soak::draw_plan_with_overlapping_sends(seed);
    if (survivor) return soak::draw_plan_with_one_survivor(seed, lanes, exact_verdicts);
    if (starved) return soak::draw_starved_plan(seed);
    if (sliced) return soak::draw_sliced_plan(seed);
    if (lossy) return soak::draw_plan_with_a_lossy_link(seed);
    if (bursts) return soak::draw_plan_with_bursts(seed, lanes);
    if (planes) return soak::draw_plan_with_planes(seed);
    if (combined) return soak::draw_combined_plan(seed);
    if (small) return soak::draw_plan_with_small_costs(seed);
    if (inexact) return soak::draw_inexact_plan(seed);
    if (staged) return soak::draw_staged_plan(seed);
    if (uneven) return soak::draw_uneven_plan(seed);
    if (repeats) return soak::draw_repetitive_plan(seed);
    return disputes ? soak::draw_disputed_plan(seed, lanes) : soak::draw_plan(seed, lanes);
  }
};

// Formatted in advance, because formatting is not safe in a signal handler.
thread_local std::string crash_note;

void report_crash(int signal) {
  std::ignore = ::write(STDOUT_FILENO, crash_note.data(), crash_note.size());
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

class Soak {
 public:
  explicit Soak(const SoakOptions& options) : options_(options) {}

  ExitStatus run() {
    spdlog::set_level(spdlog::level::off);  // Some modes run the daemon's own code.
    for (const int signal : {SIGABRT, SIGSEGV, SIGFPE}) std::signal(signal, report_crash);
    std::vector<std::thread> threads;
    while (threads.size() < options_.threads) threads.emplace_back([this] { work(); });
    for (std::thread& thread : threads) thread.join();
    summarise();
    return failures_ == 0 ? kSucceeded : kWrongAnswer;
  }

 private:
  void work() {
    for (uint64_t index = 0; (index = next_++) < options_.seeds;) {
      if (failures_ >= options_.most_failures) return;
      const uint64_t seed = options_.first + index;
      if (std::ranges::count(options_.except, seed) > 0) continue;
      crash_note = fmt::format("seed {} broke \"no crash\"\n", seed);
      const soak::Plan plan = options_.draw(seed);
      note(seed, plan, options_.runner()(plan, {}));
    }
  }

  void note(uint64_t seed, const soak::Plan& plan, const soak::Outcome& outcome) {
    const std::lock_guard lock(mutex_);
    ++seeds_run_;
    for (const std::string& kind : soak::kinds_of_faults(plan)) ++faults_[kind];
    totals_.tasks_succeeded += outcome.tasks_succeeded;
    totals_.tasks_failed += outcome.tasks_failed;
    totals_.data_packets += outcome.data_packets;
    totals_.changes_of_plan += outcome.changes_of_plan;
    totals_.sliced_parts += outcome.sliced_parts;
    totals_.sliced_parts_resumed += outcome.sliced_parts_resumed;
    totals_.replays += outcome.replays;
    if (outcome.violation) {
      ++failures_;
      fmt::print("seed {} broke \"{}\": {}\n", seed, outcome.violation->promise,
                 outcome.violation->what);
      std::fflush(stdout);
    }
    if (clock_now() < next_report_) return;
    next_report_ += kReportPeriod;
    fmt::print(stderr, "{} of {} seeds, {} failed\n", seeds_run_, options_.seeds, failures_.load());
  }

  void summarise() const {
    for (const auto& [kind, count] : faults_) fmt::print("{:>9}  {}\n", count, kind);
    fmt::print("{:>9}  changes of plan\n", totals_.changes_of_plan);
    if (totals_.sliced_parts > 0) {
      fmt::print("{:>9}  parts of sliced calls, resumed {} times\n", totals_.sliced_parts,
                 totals_.sliced_parts_resumed);
    }
    fmt::print("{} tasks succeeded and {} failed explicitly; {} data packets, {} replays\n",
               totals_.tasks_succeeded, totals_.tasks_failed, totals_.data_packets,
               totals_.replays);
    const double seconds = to_seconds(clock_now() - start_);
    fmt::print("{} seeds from {} in {:.0f} s: {}\n", seeds_run_, options_.first, seconds,
               failures_ == 0
                   ? "every promise was kept"
                   : fmt::format("{} failed; see one with --replay SEED", failures_.load()));
  }

  const SoakOptions& options_;
  const Instant start_ = clock_now();
  std::atomic<uint64_t> next_ = 0;
  std::atomic<uint64_t> failures_ = 0;

  std::mutex mutex_;
  uint64_t seeds_run_ = 0;
  std::map<std::string, uint64_t> faults_;
  soak::Outcome totals_;
  Instant next_report_ = start_ + kReportPeriod;
};

ExitStatus replay(const SoakOptions& options) {
  const soak::Plan plan = options.draw(*options.replay);
  const soak::Detail detail = options.packets ? soak::Detail::kPackets : soak::Detail::kEvents;
  const auto print = [](const std::string& text) {
    fmt::print("{}", text);
    std::fflush(stdout);  // The next thing may be a crash.
  };
  print(soak::describe(plan));
  const soak::Outcome outcome = options.runner()(plan, {detail, print});
  fmt::print("{:8.2f} {}\n", ratio(outcome.ended_at, plan.round_trip),
             outcome.violation ? fmt::format("broke \"{}\": {}", outcome.violation->promise,
                                             outcome.violation->what)
                               : "every promise was kept");
  return outcome.violation ? kWrongAnswer : kSucceeded;
}

// Each mode has its own plans and checkers, and only --clients can be --combined.
void refuse_mixed_modes(CLI::App& command) {
  const std::vector<CLI::Option*> modes = command.get_options([](CLI::Option* option) {
    return option->get_expected_max() == 0 && !option->check_lname("help") &&
           !option->check_lname("exact-verdicts") && !option->check_lname("with-slices") &&
           !option->check_lname("hashed");
  });
  for (auto one = modes.begin(); one != modes.end(); ++one) {
    for (auto other = one + 1; other != modes.end(); ++other) {
      if (!(*one)->check_lname("clients") || !(*other)->check_lname("combined")) {
        (*one)->excludes(*other);
      }
    }
  }
}

Action declare(CLI::App& command) {
  auto options = std::make_shared<SoakOptions>();
  command.add_option("--seeds", options->seeds, "How many seeds to run")->capture_default_str();
  command.add_option("--first", options->first, "The first seed")->capture_default_str();
  command.add_option("--except", options->except, "Seeds to leave out");
  command.add_option("--threads", options->threads, "How many seeds to run in parallel")
      ->check(CLI::Range(1, 4096));
  command.add_option("--stop-after", options->most_failures, "Stop after so many have failed")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  command.add_flag("--disputes", options->disputes,
                   "Draw all-reduces whose hosts disagree about which cables are slow");
  command.add_flag("--clients", options->clients,
                   "Run the library itself, and the daemon's sessions");
  command.add_flag("--elastic", options->elastic,
                   "The same, with jobs that go on without lost hosts and take them back");
  command.add_flag("--repeats", options->repeats, "Draw groups that repeat small calls");
  command.add_flag("--bursts", options->bursts, "Draw bursts, runs and slow receivers");
  command.add_flag("--starved", options->starved, "Draw nodes that run short of processor time");
  command.add_flag(
      "--sliced", options->sliced,
      "Draw sliced all-reduces whose hosts are late, paused, starved or slow by turns");
  command.add_flag("--with-slices", options->with_slices,
                   "In any mode, slice the all-reduces and aim restarts at them");
  command.add_flag("--planes", options->planes, "Draw several planes, their faults, and lanes");
  command.add_flag("--combined", options->combined,
                   "Draw bursts and planes with the work of any other mode, or of --clients");
  command.add_flag("--small", options->small,
                   "Draw what packets and round trips cost a small all-reduce");
  command.add_flag("--inexact", options->inexact,
                   "Draw sums and averages that their types cannot hold exactly");
  command.add_flag("--staged", options->staged, "Draw ranks that copy while their operations run");
  command.add_flag("--uneven", options->uneven, "Draw uneven collectives, reduce and tags");
  command.add_flag("--mixed", options->mixed, "Draw groups whose hosts plan by different settings");
  command.add_flag("--slow-disks", options->slow_disks, "Draw disks that are sound but very slow");
  command.add_flag("--overlaps", options->overlaps, "Draw sends to one name that overlap");
  command.add_flag("--survivor", options->survivor,
                   "Draw lasting faults on the links of all spines but one");
  command
      .add_flag("--exact-verdicts", options->exact_verdicts,
                "Ask that every blackhole is found, and in the right direction")
      ->needs("--survivor");
  command.add_flag("--lossy", options->lossy, "Draw a link that loses 2% of a long message");
  command
      .add_flag("--hashed", options->hashed, "In any mode, use switches that hash, and not SRv6")
      ->excludes("--planes", "--exact-verdicts");
  command.add_option("--lanes", options->lanes, "How many lanes each host has")
      ->check(CLI::Range(1, kMostLanes))
      ->capture_default_str();
  // A timeout waits for the lanes twice, and more than ten round trips late it counts as a hang.
  command
      .add_option("--lane-lag", options->lane_lag,
                  "Let side lanes obey their commands up to so many round trips late")
      ->check(CLI::Range(0.0, 4.0));
  refuse_mixed_modes(command);
  CLI::Option* one =
      command.add_option("--replay", options->replay, "Run one seed and print its events");
  command.add_flag("--packets", options->packets, "Print every packet too")->needs(one);
  return [options] {
    if (!options->replay) return Soak(*options).run();
    return replay(*options);
  };
}

const Command kSoak("soak", "Check every promise on random fabrics, jobs and faults", declare,
                    Heap::kLarge);

}  // namespace
}  // namespace weft::cli::soak_command
