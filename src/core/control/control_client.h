#pragma once

#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "core/base/ring.h"
#include "core/control/fabric_config.h"
#include "core/control/plan_encoding.h"
#include "core/control/plan_pages.h"
#include "core/control/timing.h"
#include "core/topology/path_plan.h"
#include "core/wire/control_message.h"

namespace weft {

namespace pb {
class Answer;
class CableTest;
class CallQuery;
class CallReport;
class Dismissal;
class FabricConfig;
class Poll;
class Envelope;
class Hello;
class PlanPage;
class Telemetry;
class Trace;
}  // namespace pb

// What a host can tell operators about itself.
class Reporter {
 public:
  virtual ~Reporter() = default;
  // `telemetry` comes with its scope and uptime.
  virtual void report(pb::Telemetry& telemetry, Instant now) = 0;
  virtual void trace(LeafId /*leaf*/, pb::Trace& /*trace*/) const {}
  virtual void test_cables(const pb::CableTest& /*order*/, pb::CableTest& /*passed*/) {}
  virtual void report_calls(const pb::CallQuery& /*query*/, pb::CallReport& /*report*/,
                            Instant /*now*/) {}
};

// A host's end of the control protocol.
//
// It repeats a hello until a controller has admitted it, and from then on only answers polls and
// announces its cabling, if that is not the fabric's first. It has no lease and no timeout, so
// nothing changes for a host when the controller goes away.
class ControlClient {
 public:
  // `saved` is what record() returned in an earlier incarnation, or anything else: it is checked.
  ControlClient(const Settings& settings, HostId self, uint64_t seed, std::string_view saved,
                Instant now);

  // For a `saved` that the disk was slow to give. If another config has come since, and lacks
  // orders that this one has, a controller is shown it.
  void restore(std::string_view saved, Instant now);

  // The plan that follows from this machine's own files, for a host that has no other yet. It is
  // used only if a config names it. Otherwise the parts that are the same need not be sent.
  void expect_plan(std::string plan);

  void receive(const ControlMessage& message, Reporter& reporter, Instant now);
  std::optional<ControlMessage> take_message();

  Instant deadline() const { return std::min({next_hello_, next_pages_, next_announcement()}); }
  void expire(Instant now);

  // A path set for each plane, if they are newer than the last ones taken, or else none. They must
  // be installed before the next message leaves, since that message may confirm them.
  std::vector<PathSet> take_paths();

  // Why this host may not join, while the fabric speaks a protocol that it does not, or a later
  // cabling than its own has no place for it.
  const Status& admissibility() const { return admissibility_; }

  // Those that the controller's last poll named as unable to speak the fabric's protocol.
  const std::vector<HostId>& refused_hosts() const { return refused_hosts_; }

  // What to keep on the disk.
  std::string record() const;

  // Names a host that this one has a transfer with. It is likely to be running, so the next hello
  // goes to it as well.
  void suggest_peer(HostId peer) { suggested_peer_ = peer; }

  // For a host that may have a wrong `salt` or `id`. The doubt lasts until a controller has heard
  // every host under the same two. A list of members shows nothing, since it may be an old one.
  // `stored` is the cabling that the host last ran with, under the other two.
  void doubt_fabric(CablingVersion stored, Instant now);
  bool doubts_fabric() const { return doubts_fabric_; }

 private:
  void answer(const pb::Poll& poll, NodeId controller, Reporter& reporter, Instant now);
  void show_config(const pb::Poll& poll, NodeId controller, pb::Answer& answer, Instant now);
  bool may_report(const pb::Poll& poll, Instant now);
  void add_reports(const pb::Poll& poll, Reporter& reporter, pb::Answer& answer, Instant now) const;
  bool take_serial(NodeId controller, uint64_t serial);
  bool take_hello(const pb::Hello& hello, Instant now);
  void add_page(const pb::PlanPage& page);
  bool would_undo(const FabricConfig& offered) const;
  void take_config(const pb::FabricConfig& offered);
  Status check_protocols(ProtocolRange acceptable) const;
  void take_plan(std::string bytes);
  void adopt_if_complete();
  bool may_use_config() const;
  void answer_hello(NodeId asker, const pb::Hello& hello, Instant now);
  void dismiss_if_unplanned(NodeId asker, const pb::Hello& hello);
  void take_dismissal(const pb::Dismissal& dismissal);
  void send_plan(PlanPages pages, uint64_t version, uint64_t incarnation, NodeId to, Instant now);
  void send_pages(Instant now);
  void announce_cabling(Instant now);

  // No backup is older than the first cabling.
  Instant next_announcement() const {
    return config_.cabling.is_first() ? kNever : announcement_turn_;
  }
  std::span<const uint64_t> parts_worth_naming() const;
  HostId next_peer();
  void send(const pb::Envelope& envelope, NodeId to, bool may_be_elsewhere = false);

  const Shape shape_;
  const int controllers_;
  const ControlTiming timing_;
  const ProtocolRange protocols_;
  NodeId self_;
  HostKey key_;
  const uint64_t fabric_id_;
  const uint64_t incarnation_;
  const Instant started_;

  // A config is adopted only together with the plan that it names.
  FabricConfig config_;
  std::shared_ptr<const HeldPlan> plan_ = std::make_shared<HeldPlan>();
  bool has_changes_ = false;
  bool doubts_fabric_ = false;
  CablingVersion known_cabling_;  // See Answer.known_cabling.

  FabricConfig offered_;  // Newer than `config_` while its plan is on the way.
  PlanAssembler arriving_;
  std::shared_ptr<const HeldPlan> arrived_;  // It waits for the config that names it.

  // A saved config that came too late to be used, with drains or a cabling that `config_` lacks.
  // It may be the last copy of those, so it stays on the disk until a controller has merged it.
  struct Overlooked {
    FabricConfig config;
    std::string plan;

    // The last controller and term known to have `config_`. Any other must see that first.
    std::pair<NodeId, uint64_t> show_to;
  };
  std::optional<Overlooked> overlooked_;

  // A saved config may be old, so it is held back until others have had a chance to say so. Another
  // host's may be old too: only a controller knows who has joined.
  bool has_been_answered_ = false;
  bool is_admitted_ = false;
  CablingVersion dismissed_by_;
  Status admissibility_;
  std::vector<HostId> refused_hosts_;

  std::map<std::pair<NodeId, uint64_t>, uint64_t> last_serials_;  // By controller and term.
  Instant next_first_report_ = Instant::min();
  std::set<uint64_t> recent_hellos_;  // Their incarnations.
  Instant forget_hellos_at_ = Instant::min();

  std::optional<HostId> suggested_peer_;
  const std::vector<bool> planned_;  // See Settings::planned_hosts.
  const int others_;                 // How many of those there are, apart from this one.
  int peer_stride_;
  int last_peer_;
  Instant next_hello_;
  Instant announcement_turn_;  // Each host has its own phase, so they never come in a burst.
  Duration retry_{};
  int hellos_ = 0;
  Ring<ControlMessage> outbox_;

  // Plans that others have asked for. They leave a few pages at a time, between packets.
  struct PlanUnderWay {
    PlanPages pages;
    uint64_t version = 0;
    uint64_t incarnation = 0;
    NodeId to;
    size_t sent = 0;
  };
  std::list<PlanUnderWay> under_way_;
  Instant next_pages_ = kNever;
};

}  // namespace weft
