#pragma once

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "core/base/time.h"
#include "core/control/call_key.h"
#include "core/control/messages.pb.h"
#include "core/topology/node_id.h"

namespace weft {

// One finished call, put together from what each of its hosts said.
struct StepView {
  CallKey key;
  std::string job;
  std::string description;
  std::string error;
  Instant ended;
  double ideal_seconds = 0;
  double longest_seconds = 0;

  // All hosts finish together, so the one that spent least time in it was the last to enter.
  double shortest_seconds = 0;
  HostId last_to_enter = 0;
  double link_seconds = 0;  // That host's: see Telemetry.Finished.

  int hosts = 0;  // That have reported it.
  int hosts_in_all = 0;

  // Whether a host reported it as one of its latest, and so not because of how long it took.
  bool is_sampled = false;

  // How many of the job's calls it stands for, since a busy host reports only a few.
  double weight = 1;

  // Calls that overlap share a link. This is the least time for all that the job had on it.
  double shared_ideal_seconds() const {
    return ideal_seconds > 0 ? std::max(ideal_seconds, link_seconds) : 0;
  }

  // Its part of the time after all had entered. The parts of calls that overlap add up to the time
  // in which any of them ran.
  double own_seconds() const {
    return shortest_seconds * (ideal_seconds > 0 ? ideal_seconds / shared_ideal_seconds() : 1);
  }

  double wait_seconds() const { return longest_seconds - shortest_seconds; }
  double excess_seconds() const { return longest_seconds - shared_ideal_seconds(); }
};

// The fabric's latest calls, and the slowest of the last ten minutes.
class StepHistory {
 public:
  using Steps = std::vector<const StepView*>;

  explicit StepHistory(int hosts) : hosts_(hosts) {}

  // `earlier` is the host's report before this one. Returns the calls whose failure is news.
  std::vector<StepView> take_report(HostId host, const pb::Telemetry& fresh,
                                    const pb::Telemetry& earlier, Instant now);

  const StepView* find(const CallKey& key) const;

  // Both in the order in which they ended.
  Steps all() const;
  Steps of_last_minute(Instant now) const;  // Without any that are kept only for being slow.

 private:
  struct Entry {
    StepView step;
    std::vector<bool> is_reported_by;
    bool is_among_slowest = false;
  };

  static void add(HostId host, const pb::Telemetry::Finished& report, double weight, Entry& entry,
                  Instant now);
  void forget_excess(Instant now);

  const int hosts_;
  std::map<CallKey, Entry> entries_;
};

// When something happened that a host says is so old.
Instant time_of(float age_seconds, Instant now);

}  // namespace weft
