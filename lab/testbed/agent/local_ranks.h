#pragma once

#include <functional>
#include <list>
#include <memory>
#include <optional>

#include "config/cluster.h"
#include "lab/scenario/scenario.h"
#include "lab/testbed/channel.h"
#include "lab/testbed/messages.h"
#include "lab/testbed/nodes/child_process.h"

namespace weft::testbed {

// The rank processes of one job on one machine. It passes each request to all of them, and replies
// once when all have answered.
class LocalRanks {
 public:
  using Reporter = std::function<void(const AgentReply&)>;

  LocalRanks(EventLoop& loop, const Cluster& cluster, const Begin& run, int job, Reporter report)
      : loop_(loop), cluster_(cluster), run_(run), job_(job), report_(std::move(report)) {}
  ~LocalRanks();

  Status start(const Scenario& scenario, int machine);

  void send_all(const RankRequest& request);

  // A power cut kills the host's ranks too. Those of a durable job are restarted, to resume.
  void host_killed(const Fault& fault);

  Usage usage() const;

 private:
  struct Child {
    int rank = 0;
    NodeId host;
    std::optional<ChildProcess> process;
    std::unique_ptr<Channel> channel;  // Null if the rank was killed and not restarted.
    bool owes_answer = false;
    bool lost_disk = false;  // Since the last step was released.
  };

  Status start(Child& child);
  void stop(Child& child);
  void take_answer(Child& child, const AgentReply& answer);
  void answer_for_killed(Child& child);
  void report_if_all_answered();
  std::filesystem::path source_folder(NodeId host) const;
  std::filesystem::path received_folder(NodeId host) const;

  EventLoop& loop_;
  const Cluster& cluster_;
  const Begin& run_;
  int job_;
  Reporter report_;
  bool is_durable_ = false;
  bool survives_ = false;
  std::list<Child> children_;
  Usage past_usage_;

  RankRequest request_;
  int answers_owed_ = 0;
  AgentReply answers_;
};

}  // namespace weft::testbed
