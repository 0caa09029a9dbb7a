#pragma once

#include <list>
#include <memory>
#include <optional>

#include "lab/testbed/agent/fault_scheduler.h"
#include "lab/testbed/agent/local_ranks.h"
#include "lab/testbed/channel.h"
#include "lab/testbed/messages.h"
#include "lab/testbed/nodes/supervisor.h"

namespace weft::testbed {

// Lets `weft run` and `weft fault` use one machine's share of a fabric. A caller must hold the
// operator's token, and can ask only for what messages.proto lists.
class MachineAgent {
 public:
  MachineAgent(EventLoop& loop, const Cluster& cluster, int machine, Launcher& launcher,
               const FabricKey& token);

  // Takes callers at the machine's launcher address.
  Status listen();

  void serve(Descriptor socket);

 private:
  struct Caller {
    std::unique_ptr<Channel> channel;
    int silent_seconds = 0;
  };

  struct Run {
    Caller* caller = nullptr;
    Begin terms;
    Scenario scenario;
    std::vector<std::unique_ptr<LocalRanks>> jobs;
    std::optional<Instant> origin;  // Of the scenario's clock, once it has started.
    Duration reading{};             // At which it last stopped.
  };

  void accept();
  void drop(Caller& caller);
  void drop_the_silent();
  void obey(Caller& caller, const AgentRequest& order);
  Result<AgentReply> answer(Caller& caller, const AgentRequest& order);
  Result<AgentReply> answer_in_run(const AgentRequest& order);

  Status begin(Caller& caller, const Begin& terms);
  Status start_ranks();
  void set_clock(const Clock& clock);
  Status forward_to_ranks(int job, int step, const RankRequest& order);
  PendingNodes pending_nodes() const;
  Measurements measurements() const;
  void add_link_loads(Measurements& measurements) const;
  void fail_run(const Error& error);
  void end_run();

  Status inject(const Inject& order);
  FaultList list_faults();

  EventLoop& loop_;
  const Cluster& cluster_;
  int machine_;
  Launcher& launcher_;
  FabricKey token_;
  FaultScheduler faults_;
  Descriptor listener_;
  std::optional<Watch> listening_;
  std::list<Caller> callers_;
  Timer second_;
  std::optional<Run> run_;
  std::map<int, uint64_t> hits_before_;  // By earlier faults that had the same id.
};

// For supervise(): a MachineAgent that listens.
Attachment agent_server(const Cluster& cluster, int machine);

// The operator's token, as the key of a Channel.
Result<FabricKey> read_channel_key(const Cluster& cluster);

}  // namespace weft::testbed
