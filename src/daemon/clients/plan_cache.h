#pragma once

#include <list>
#include <memory>
#include <mutex>

#include "core/collective/collective.h"

namespace weft::clients {

// The schedules that were last used, since a job repeats its calls in every step. For one host's
// settings. Any thread may use it.
class PlanCache {
 public:
  struct Key {
    std::weak_ptr<const Roster> roster;
    Collective collective;
    Relief relief;
    Finish finish;
  };
  struct Plan {
    Schedule schedule;
    uint64_t fingerprint = 0;
    size_t size = 0;  // Its ranges, terms and streams.
  };

  std::shared_ptr<const Plan> find(const Key& key);

  // Keeps a copy, unless that would be too large or is unlikely to be asked for.
  void offer(const Key& key, const Schedule& schedule, uint64_t fingerprint);

 private:
  std::mutex mutex_;
  std::list<std::pair<Key, std::shared_ptr<const Plan>>> plans_;  // The last used first.
};

}  // namespace weft::clients
