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

// A command's connections to the shares of a fabric. Its calls run the loop while they wait, and
// all fail from the moment that any share fails, falls silent or is lost.
class AgentClient {
 public:
  // Hears the reports that answer no order at once.
  using Listener = std::function<void(int machine, const AgentReply&)>;

  AgentClient(EventLoop& loop, const Cluster& cluster, const FabricKey& token);

  // Calls every machine until it answers, and gives up after `patience`. With `all_or_none` false,
  // those that did not are left out and named by missing().
  Status connect(Duration patience, bool all_or_none = true);
  std::vector<std::string> missing() const;

  // For a fabric of one share, in this very process.
  void adopt(Descriptor socket);

  int size() const { return static_cast<int>(machines_.size()); }
  const RemoteClock& clock(int machine) const { return machines_[machine].clock; }
  Duration largest_clock_error() const;

  void listen(Listener listener) { listener_ = std::move(listener); }
  void send(int machine, const AgentRequest& order);
  void send_all(const AgentRequest& order);
  Result<std::vector<AgentReply>> call_all(const AgentRequest& order);

  Status measure_clocks();

  // Runs the loop until something happens, but not beyond `deadline`.
  Status wait(Instant deadline = kNever);

  void fail(Error error);

 private:
  struct Remote {
    std::unique_ptr<Channel> channel;
    std::string trouble = "it does not answer";
    std::optional<AgentReply> answer;
    int silent_seconds = 0;
    RemoteClock clock;
    Instant asked_time;
    int samples_wanted = 0;
  };

  void dial(int machine);
  void open(int machine, Descriptor socket);
  void hear(int machine, const AgentReply& report);
  void lose(int machine, const std::string& reason);
  void ask_time(int machine);
  void beat();
  std::string name_of(int machine) const;

  EventLoop& loop_;
  const Cluster& cluster_;
  FabricKey token_;
  std::vector<Remote> machines_;
  bool shares_our_clock_ = false;
  Listener listener_;
  Timer heartbeat_;
  Status status_;
};

}  // namespace weft::testbed
