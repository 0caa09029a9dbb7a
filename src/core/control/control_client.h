#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/base/ring.h"
#include "core/control/fabric_config.h"
#include "core/control/timing.h"
#include "core/topology/path_set.h"
#include "core/wire/control_message.h"

namespace weft {

namespace pb {
class FabricConfig;
class Poll;
class Envelope;
class PlanPage;
class Telemetry;
class Trace;
}  // namespace pb

// What a node can tell operators about itself.
class Reporter {
 public:
  virtual ~Reporter() = default;
  virtual void report(pb::Telemetry& telemetry, Instant now) const = 0;
  virtual void trace(LeafId /*leaf*/, pb::Trace& /*trace*/) const {}
};

// A node's end of the control protocol.
//
// It repeats a hello until a controller has admitted it, and from then on only answers polls. It
// has no lease and no timeout, so nothing changes for a node when the controller goes away.
class ControlClient {
 public:
  // `saved` is what record() returned in an earlier incarnation, or anything else: it is checked.
  ControlClient(const Settings& settings, NodeId self, uint64_t seed, std::string_view saved,
                Instant now);

  void receive(const ControlMessage& message, const Reporter& reporter, Instant now);
  std::optional<ControlMessage> take_message();

  Instant deadline() const { return next_hello_; }
  void expire(Instant now);

  // For hosts: a path set that is newer than the last one taken. It must be installed before the
  // next message leaves, since that message may confirm it.
  std::optional<PathSet> take_paths();

  // For hosts: what to keep on the disk.
  std::string record() const;

  const FabricConfig& config() const { return config_; }

 private:
  void answer(const pb::Poll& poll, NodeId controller, const Reporter& reporter, Instant now);
  void add_page(const pb::PlanPage& page);
  void adopt(const pb::FabricConfig& offered);
  void send_config(NodeId asker, uint64_t its_incarnation);
  NodeId next_neighbour();
  void send(const pb::Envelope& envelope, NodeId to);

  const Shape shape_;
  const int controllers_;
  const ControlTiming timing_;
  const NodeId self_;
  const uint64_t incarnation_;
  const Instant started_;

  FabricConfig config_;
  std::string plan_;
  bool has_changes_ = false;

  // A saved path set may be old, so it is held back until another node has had a chance to say so.
  bool may_use_saved_ = false;
  bool is_confirmed_ = false;

  struct PlanInTransit {
    uint64_t digest = 0;
    std::string content;
  } arriving_;

  Instant next_hello_;
  Duration retry_{};
  int hellos_ = 0;
  Ring<ControlMessage> outbox_;
};

}  // namespace weft
