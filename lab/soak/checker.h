#pragma once

#include <fmt/core.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "lab/sim/fabric.h"
#include "lab/soak/partitions.h"
#include "lab/soak/plan.h"

namespace weft::soak {

struct Violation {
  std::string promise;
  std::string what;
};

// What checkers may look at, besides what they are told.
struct RunState {
  const Plan& plan;
  sim::Fabric& fabric;
  Partitions partitions{plan, fabric};
  Instant origin = kNever;  // Of the plan's times. Not known until the fabric is up.
  bool is_recovery_phase = false;
  Duration recovery_began = kForever;
  std::optional<Violation> violation;  // The first.

  Duration now() const { return fabric.now() - origin; }
  double in_round_trips(Instant time) const { return ratio(time - origin, plan.round_trip); }

  // Whether any host's cabling may have lacked the link at some moment from then until now. The
  // recovery phase begins only when all have the last cabling, which lacks nothing.
  bool has_lacked(Link link, Duration since) const {
    return since < recovery_began && plan.has_lacked(link, now());
  }
};

// Whether a fault makes packets vanish, rather than slowing, repeating or reordering them.
bool loses_packets(const Fault& fault);
bool harms(const Fault& fault, Link link);
bool slows(const Fault& fault, Link link);

// Whether it delays packets for so long that probes may take them for lost. Only plans with a
// survivor draw such faults on purpose, so no other plan has this excuse.
bool holds_back(const Plan& plan, const Fault& fault, Link link);

// Whether some loop crosses this direction of a cable between switches, and comes home by another
// leaf and another spine, over links that are all sound.
bool has_detour(const Shape& shape, Link link, const std::function<bool(Link)>& is_sound);

// The share of its rate that a link has if all that slows it between these times does so at once.
// At kTooSlow or less it may be taken out of use.
double least_rate(const Plan& plan, Link link, Duration from, Duration until);
inline constexpr double kTooSlow = 0.1;

// The sums of a task with inexact data, if all its hosts begin it together on a sound fabric.
Result<sim::OutputsByRank> run_without_faults(Scenario scenario, sim::Task task);

// Holds the system to one promise. It sees what a user, a cable or a disk could see, and the plan.
class Checker : public sim::Watcher {
 public:
  Checker(const char* promise, RunState& state) : state_(state), promise_(promise) {}

  // Applications on one host ask for a task, and learn how it has ended.
  virtual void task_begun(HostId /*host*/, const sim::Task& /*task*/, Instant /*now*/) {}
  virtual void task_ended(const sim::Ending& /*ending*/) {}

  // A script has made a request or changed a disk, and a request of a script has ended.
  virtual void file_step(const SharedName& /*name*/, const FileStep& /*step*/, Instant /*now*/) {}
  virtual void file_request_ended(const SharedName& /*name*/, const FileStep& /*step*/,
                                  const sim::Ending& /*ending*/) {}

  // About twice in each round trip.
  virtual void look() {}

  // After the recovery phase, the fabric runs on until no checker waits for anything, or for long
  // enough.
  virtual std::optional<std::string> awaited() { return std::nullopt; }

  template <typename... Values>
  void report_violation(fmt::format_string<Values...> format, Values&&... values) {
    if (state_.violation) return;
    state_.violation = {promise_, fmt::format(format, std::forward<Values>(values)...)};
  }

 protected:
  RunState& state_;

 private:
  const char* promise_;
};

std::unique_ptr<Checker> check_right_answers(RunState& state);
std::unique_ptr<Checker> check_fixed_bits(RunState& state);
std::unique_ptr<Checker> check_participation(RunState& state);
std::unique_ptr<Checker> check_patience(RunState& state);
std::unique_ptr<Checker> check_completion(RunState& state);
std::unique_ptr<Checker> check_nothing_hangs(RunState& state);
std::unique_ptr<Checker> check_files(RunState& state);
std::unique_ptr<Checker> check_shared_names(RunState& state);
std::unique_ptr<Checker> check_resumption(RunState& state);
std::unique_ptr<Checker> check_reaction(RunState& state);
std::unique_ptr<Checker> check_choice_of_planes(RunState& state);
std::unique_ptr<Checker> check_blame(RunState& state);
std::unique_ptr<Checker> check_detection(RunState& state);
std::unique_ptr<Checker> check_healing(RunState& state);
std::unique_ptr<Checker> check_calm(RunState& state);
std::unique_ptr<Checker> check_plain_ip(RunState& state);
std::unique_ptr<Checker> check_epochs(RunState& state);
std::unique_ptr<Checker> check_freshness(RunState& state);

}  // namespace weft::soak
