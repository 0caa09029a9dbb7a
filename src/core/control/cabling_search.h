#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "core/base/ring.h"
#include "core/control/config_publisher.h"
#include "core/control/liveness.h"
#include "core/control/messages.pb.h"
#include "core/control/plan_pages.h"
#include "core/control/timing.h"
#include "core/wire/control_message.h"

namespace weft {

// Fetches the cablings that hosts announce and the publisher has not seen.
//
// A controller that was restored from a backup polls only the hosts of that backup's plan. A host
// that was added later is not in it, and its number may even be another host's there.
// So each announced cabling is asked for where the announcement came from, and from one host at a
// time, however many hold it.
class CablingSearch {
 public:
  struct Missing {
    NodeId holder;  // By its number in that cabling.
    CablingVersion version;
    Liveness liveness;  // Of all its holders together. Only the whole cabling counts as an answer.
  };

  CablingSearch(const Settings& settings, NodeId self, uint64_t seed, ConfigPublisher& publisher);

  void receive(NodeId from, const pb::Envelope& envelope, Instant now);
  Instant deadline() const;
  void expire(Instant now, Ring<ControlMessage>& outbox);

  // Those that are known to exist, and have not arrived.
  std::vector<Missing> missing() const;

  // For when an operator has chosen to go on without them. A holder that runs announces its again.
  void give_up() { fetches_.clear(); }

 private:
  struct Fetch : Missing {
    uint64_t incarnation = 0;
    uint64_t last_serial = 0;  // Answers up to this one are out of date.
    int polls_of_holder = 0;
    Instant next_poll = Instant::min();
    std::optional<FabricConfig> config;
    PlanAssembler arriving;
    std::string plan;

    Instant due() const;
  };

  void note_holder(NodeId host, uint64_t incarnation, CablingVersion version, uint64_t digest,
                   Instant now);
  bool take_reply(uint64_t digest, Fetch& fetch, const pb::Envelope& envelope, Instant now);
  void send_poll(Fetch& fetch, Instant now, Ring<ControlMessage>& outbox);
  bool is_wanted(CablingVersion version, uint64_t plan_digest) const;

  const Shape shape_;
  const ControlTiming timing_;
  const NodeId self_;
  ConfigPublisher& publisher_;
  uint64_t serial_;

  // Both by the plan's digest. One that has lost to the cabling in force goes on being announced.
  std::map<uint64_t, Fetch> fetches_;
  std::set<uint64_t> fetched_;
};

}  // namespace weft
