#pragma once

#include <map>
#include <string_view>
#include <vector>

#include "lab/scenario/record.h"
#include "lab/scenario/scenario.h"

namespace weft::testbed {

// Sorts the accounts that a run's machines hand in by call, and gives each step its tables.
class CallCollector {
 public:
  // An entry of an AccountLog. `ended` is on the scenario's clock.
  void add(std::string_view encoded, Duration ended);

  void add_tables(const Scenario& scenario, Record& record) const;

 private:
  struct Call {
    std::vector<CallAccount> accounts;
    Duration first_end = Duration::max();
  };

  std::map<std::pair<uint64_t, uint64_t>, Call> calls_;
  Duration complete_until_ = Duration::max();  // Some host's log was full from then on.
};

}  // namespace weft::testbed
