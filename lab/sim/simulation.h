#pragma once

#include <deque>
#include <functional>
#include <string>
#include <vector>

#include "lab/scenario/record.h"
#include "lab/scenario/scenario.h"
#include "lab/sim/fabric.h"
#include "lab/sim/job_runner.h"

namespace weft::sim {

struct Progress {
  Duration simulated{};
  int steps_ended = 0;
  int steps = 0;
  uint64_t data_packets = 0;
};

struct Options {
  int threads = 1;
  Payloads payloads = Payloads::kLeftOut;
  Watcher* watcher = nullptr;
  MemoryDisk::Timing disks;

  // Each time a host starts, its wall clock is wrong by up to this, either way. NTP on a local
  // network does as well.
  Duration wall_clock_error = 250us;

  // The cabling that the controller plans from, if it is not the full one.
  std::optional<Topology> topology;

  // What the nodes are told, if it is not settings_in_simulation().
  std::optional<Settings> settings;

  // On the scenario's clock. A step that is still under way then fails with kAborted.
  Duration time_limit = kForever;

  // Called about once in each second of real time.
  std::function<void(const Progress&)> report_progress;

  // Called when a step ends, with all that has been measured so far, but only once in each minute
  // of real time. So a run of hours that is cut short has still told something.
  std::function<void(const Record&)> report_steps;
  std::chrono::seconds between_reports_of_steps = 60s;
};

// What the nodes are told, which includes the delays that the scenario gives their cables.
Settings settings_in_simulation(const Scenario& scenario);

// The same, less what a network that hashes keeps from its hosts.
Settings settings_of_hosts(const Scenario& scenario);

// One run of a scenario in simulated time. The scenario and its seed decide all of the result.
class Simulation {
 public:
  Simulation(Scenario scenario, Options options);

  // Brings the fabric up and runs all the jobs. An error means that the fabric never came up.
  Result<Record> run();

  // Keeps the fabric running after run(), up to a time on the scenario's clock.
  void run_until(Duration time);

  // For looking at nodes and disks, and for giving them actions of one's own: before or after a
  // run, or in Watcher::fabric_up.
  Fabric& fabric() { return fabric_; }

  // Where the scenario's clock started.
  Instant origin() const { return origin_; }

  // What was wrong with the first few results that Record counts as wrong.
  const std::vector<std::string>& flaws() const { return flaws_; }

 private:
  Status bring_up();
  bool is_up(const std::vector<HostId>& started);
  void start_scenario();
  void run_jobs(std::chrono::steady_clock::time_point started);
  void run_window();
  std::optional<std::string> find_flaw_in_file(const Task& task);
  int steps_ended() const;
  void report_progress();
  Record make_record();

  Scenario scenario_;
  Options options_;
  Context context_;
  Fabric fabric_;
  Instant origin_{};
  std::deque<JobRunner> jobs_;
  std::vector<std::string> flaws_;
};

}  // namespace weft::sim
