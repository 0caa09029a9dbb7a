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

// The rank processes of one job on one machine. It passes each order to all of them, and reports
// once when all have answered.
class LocalRanks {
 public:
  using Reporter = std::function<void(const AgentReply&)>;

  LocalRanks(EventLoop& loop, const Cluster& cluster, const Begin& run, int job, Reporter report)
      : loop_(loop), cluster_(cluster), run_(run), job_(job), report_(std::move(report)) {}
  ~LocalRanks();

  Status start(const Scenario& scenario, int machine);

  void order(const RankRequest& order);

  // A power cut takes the host's ranks along. Those that send files are started again.
  void host_killed(const Fault& fault);

  Usage usage() const;

 private:
  struct Member {
    int rank = 0;
    NodeId host;
    std::optional<ChildProcess> process;
    std::unique_ptr<Channel> channel;  // Null once it is gone for good.
    bool owes_answer = false;
    bool lost_disk = false;  // Since the last step was released.
  };

  Status start(Member& member);
  void stop(Member& member);
  void take_answer(Member& member, const AgentReply& answer);
  void answer_for_the_dead(Member& member);
  void report_if_all_answered();
  void report_failure(const Error& error);
  std::filesystem::path source_folder(NodeId host) const;
  std::filesystem::path received_folder(NodeId host) const;

  EventLoop& loop_;
  const Cluster& cluster_;
  const Begin& run_;
  int job_;
  Reporter report_;
  bool is_durable_ = false;
  std::list<Member> members_;
  Usage past_usage_;

  RankRequest order_;
  int answers_owed_ = 0;
  AgentReply answers_;
};

}  // namespace weft::testbed
