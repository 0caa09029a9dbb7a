#pragma once

#include <map>
#include <string>

#include "core/base/ring.h"
#include "core/settings/settings.h"
#include "core/transport/request.h"

namespace weft {

namespace pb {
class Telemetry;
}

// How long a host's last few operations took, and how long its link needed for them.
class OperationLog {
 public:
  explicit OperationLog(const Settings& settings)
      : link_rate_(settings.link_rate * settings.shape.planes),
        round_trip_(settings.base_round_trip()) {}

  void begin(const Request& request, HostId self, Instant now);
  void end(const Completion& completion, Instant now);
  void report(pb::Telemetry& telemetry, Instant now) const;

 private:
  struct Entry {
    OperationId id;
    std::string description;
    std::string error;
    Duration ideal{};
    Instant began;
    Instant ended;
  };

  Rate link_rate_;  // Of all ports together.
  Duration round_trip_;
  std::map<OperationId, Entry> running_;
  Ring<Entry> finished_;
  uint64_t succeeded_ = 0;
  uint64_t failed_ = 0;
};

}  // namespace weft
