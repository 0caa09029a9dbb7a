#pragma once

#include <list>
#include <memory>
#include <optional>

#include "config/port_holder.h"
#include "io/cores.h"
#include "lab/testbed/agent/fault_scheduler.h"
#include "lab/testbed/agent/local_ranks.h"
#include "lab/testbed/channel.h"
#include "lab/testbed/messages.h"
#include "lab/testbed/nodes/planning.h"
#include "lab/testbed/nodes/supervisor.h"

namespace weft::testbed {

// The server on each machine of a testbed, through which `weft run` and `weft fault` start ranks,
// inject faults and read meters there. A client must hold the operator's token, and can ask only
// for what messages.proto lists.
class MachineAgent {
 public:
  MachineAgent(EventLoop& loop, const Cluster& cluster, int machine, Launcher& launcher,
               const FabricKey& token);

  // Accepts connections at the machine's launcher address.
  Status listen();

  void serve(Descriptor socket);

 private:
  struct Connection {
    std::unique_ptr<Channel> channel;
    int silent_seconds = 0;
  };

  struct Run {
    Connection* connection = nullptr;
    Begin parameters;
    Scenario scenario;
    std::vector<std::unique_ptr<LocalRanks>> jobs;
    std::optional<Instant> origin;  // The real time at which the scenario's clock read zero.
    Duration reading{};             // What that clock read when it last stopped.
    double stolen_before = read_machine_times().stolen_seconds;
  };

  void accept();
  void drop(Connection& connection);
  void drop_idle_connections();
  void handle(Connection& connection, const AgentRequest& request);
  Result<AgentReply> answer(Connection& connection, const AgentRequest& request);
  Result<AgentReply> answer_in_run(const AgentRequest& request);

  Status begin(Connection& connection, const Begin& parameters);
  Status start_ranks();
  void set_clock(const Clock& clock);
  Status forward_to_ranks(int job, int step, const RankRequest& request);
  PendingNodes pending_nodes() const;
  Measurements measurements() const;
  void add_link_loads(Measurements& measurements) const;
  void fail_run(const Error& error);
  void end_run();

  int first_free_fault_id() const;
  Result<int> inject(const Inject& request);
  FaultList list_faults();

  EventLoop& loop_;
  const Cluster& cluster_;
  int machine_;
  Launcher& launcher_;
  FabricKey token_;
  FaultScheduler faults_;
  std::optional<PortHolder> ports_;
  Descriptor listener_;
  std::optional<Watch> listening_;
  std::list<Connection> connections_;
  Timer idle_timer_;
  std::optional<Run> run_;
  std::map<int, uint64_t> hits_before_;  // Packets hit by earlier faults with each id.
};

// For supervise(): a MachineAgent that listens.
Attachment agent_server(const Cluster& cluster, int machine);

// The operator's token, as the key of a Channel.
Result<FabricKey> read_channel_key(const Cluster& cluster);

}  // namespace weft::testbed
