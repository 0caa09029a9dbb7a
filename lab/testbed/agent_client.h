#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "config/cluster.h"
#include "lab/testbed/channel.h"
#include "lab/testbed/clocks.h"
#include "lab/testbed/messages.h"

namespace weft::testbed {

// A command's connections to the machine agents of a fabric. Its methods run the event loop while
// they wait. Once any agent reports a failure, times out or disconnects, they all return that
// error, unless the machine is one that they were told to carry on without.
class AgentClient {
 public:
  // Receives the replies that arrive asynchronously: Prepared and Ended.
  using Listener = std::function<void(int machine, const AgentReply&)>;

  AgentClient(EventLoop& loop, const Cluster& cluster, const FabricKey& token);

  // Connects to every machine, retrying until `timeout`. With `all_or_none` false,
  // those not reached are left out and named by missing().
  Status connect(Duration timeout, bool all_or_none = true);
  std::vector<std::string> missing() const;
  bool is_connected(int machine) const;

  // From now on the loss of a machine that has no hosts is only told to `notice`, since the fabric
  // must outlive its spines and controllers. Calls to a lost machine get an empty reply.
  void carry_on_without_hostless(std::function<void(const std::string&)> notice) {
    notice_loss_ = std::move(notice);
  }
  bool has_hosts(int machine) const;

  // Uses a socket to an agent in this same process, for a fabric on one machine.
  void adopt(Descriptor socket);

  int size() const { return static_cast<int>(machines_.size()); }
  const RemoteClock& clock(int machine) const { return machines_[machine].clock; }
  Duration largest_clock_error() const;

  void listen(Listener listener) { listener_ = std::move(listener); }
  void send(int machine, const AgentRequest& request);
  void send_all(const AgentRequest& request);
  Result<std::vector<AgentReply>> call_all(const AgentRequest& request, int first = 0);
  Result<AgentReply> call(int machine, const AgentRequest& request);

  Status measure_clocks();

  // Runs the loop until something happens, but not beyond `deadline`.
  Status wait(Instant deadline = kNever);

  void fail(Error error);

 private:
  struct Remote {
    std::unique_ptr<Channel> channel;
    std::string why_missing = "it does not answer";
    std::optional<AgentReply> answer;
    int silent_seconds = 0;
    RemoteClock clock;
    Instant asked_time;
    int samples_wanted = 0;
  };

  AgentReply await_answer(int machine);
  void dial(int machine);
  void open(int machine, Descriptor socket);
  void receive(int machine, const AgentReply& reply);
  void lose(int machine, const std::string& reason);
  void ask_time(int machine);
  void send_heartbeats();
  std::string name_of(int machine) const;

  EventLoop& loop_;
  const Cluster& cluster_;
  FabricKey token_;
  std::vector<Remote> machines_;
  bool shares_our_clock_ = false;
  Listener listener_;
  std::function<void(const std::string&)> notice_loss_;
  Timer heartbeat_;
  Status status_;
};

}  // namespace weft::testbed
