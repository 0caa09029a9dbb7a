#pragma once

#include <map>
#include <optional>
#include <set>
#include <utility>

#include "core/control/messages.pb.h"
#include "core/topology/node_id.h"

namespace weft {

struct CallReports {
  std::map<HostId, pb::CallReport> by_host;
  std::set<HostId> unanswered;
};

// One question about calls, which rides on the polls to some hosts until each has answered it.
class CallRound {
 public:
  // Polls up to `last_serial` went out without it.
  void begin(pb::CallQuery query, std::set<HostId> hosts, uint64_t last_serial) {
    query_ = std::move(query);
    last_serial_before_ = last_serial;
    reports_ = CallReports{.unanswered = std::move(hosts)};
  }

  bool awaits(HostId host) const { return reports_ && reports_->unanswered.contains(host); }

  // Returns about how many packets that adds to the answer.
  int add_query(HostId host, pb::Poll& poll) const {
    if (!awaits(host)) return 0;
    *poll.mutable_calls() = query_;
    return query_.accounts_of_size() / 2;
  }

  // A host ignores the question unless the poll echoed its incarnation, and is then asked again.
  // One that ignores it all the same runs a release that keeps no accounts.
  void take_answer(HostId host, const pb::Answer& answer, bool was_echoed) {
    if (!awaits(host) || answer.serial() <= last_serial_before_) return;
    if (!answer.has_calls() && !was_echoed) return;
    reports_->unanswered.erase(host);
    reports_->by_host[host] = answer.calls();
  }

  // Ends the round. Nothing if none has begun.
  std::optional<CallReports> take_reports() { return std::exchange(reports_, std::nullopt); }

 private:
  pb::CallQuery query_;
  uint64_t last_serial_before_ = 0;
  std::optional<CallReports> reports_;
};

}  // namespace weft
