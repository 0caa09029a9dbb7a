#pragma once

#include <mutex>
#include <nlohmann/json.hpp>
#include <set>
#include <string>

#include "controller/api.h"
#include "controller/controller_driver.h"
#include "controller/explanation.h"
#include "controller/standby_watch.h"
#include "controller/throttle.h"
#include "core/control/fabric_config.h"

namespace weft {

class LeaderTerm;

// Asking the nodes takes time from their jobs, so those without the token share a bounded rate.
enum class Asker { kOperator, kStranger };

// Asks for the sole right to rotate the key, or gives it back.
struct TurnRequest {
  std::string holder;
  bool is_done = false;
};

// Says that nobody waits for the answer any more. It may be empty.
using IsAbandoned = std::function<bool()>;

struct DrainRequest {
  std::string target;
  bool drained = true;
  bool force = false;
  Duration timeout = 10s;
  IsAbandoned is_abandoned;
};

struct CablingRequest {
  uint64_t digest = 0;  // Of the operator's cabling.toml, which the controller's must equal.
  bool force = false;
  bool ignores_silent = false;
  Duration timeout = 10s;
  IsAbandoned is_abandoned;
};

// Serves operators' requests, waiting for nodes to answer where it must. The HTTP routes are a thin
// layer over it, and so are the commands when no controller runs and they poll the nodes
// themselves. docs/operations.md has the form of the answers.
class OperatorApi {
 public:
  explicit OperatorApi(ControllerDriver& driver) : driver_(driver) {}

  nlohmann::json state();
  std::string metrics(std::optional<size_t> part = std::nullopt);

  // If `fresh`, every node is asked first.
  Result<nlohmann::json> status(bool fresh, Asker asker = Asker::kOperator,
                                std::optional<LeafRange> only = std::nullopt);

  // Of a link, or of a host's own cable.
  Result<nlohmann::json> cable(const std::string& name);
  Result<nlohmann::json> trace(const std::string& from, const std::string& to,
                               Asker asker = Asker::kOperator);

  // Asks the hosts where their calls' time went.
  Result<nlohmann::json> explain(const ExplainRequest& request, Asker asker = Asker::kOperator);

  // Returns when every host has confirmed the change, or names those that have not. Fails if
  // another order undoes it meanwhile.
  Result<nlohmann::json> drain(const DrainRequest& request);

  // The same, after putting in force the cabling.toml in this controller's directory.
  Result<nlohmann::json> apply_cabling(const CablingRequest& request);

  // Gives the `holder` of the turn, who is the asker unless another came first. A turn lapses
  // unless it is asked for again.
  nlohmann::json take_turn(const TurnRequest& request);

 private:
  using Task = std::function<Status(LeaderTerm&, Instant now)>;

  // A change that has been published, and that hosts have yet to confirm.
  struct Order {
    uint64_t version = 0;
    bool frees_links = false;

    // Fails if a later order has undone it.
    std::function<Status(const LeaderTerm&)> check_holds;
  };

  // A decision that must count only on cables which have just been shown to carry data.
  struct Trial {
    // The drains and the cabling that it would leave. Null is the cabling in force.
    std::function<std::set<Drain>(const LeaderTerm&)> drains;
    const Topology* cabling = nullptr;

    // While it refuses and changes nothing, it is called again as more cables pass.
    std::function<Status(LeaderTerm&, const std::set<Link>& unproved, Instant)> decide;
  };

  // Fails on a standby, and on a controller that has not caught up.
  Status with_term(const Task& task);
  bool wait_until(Duration timeout, const std::function<bool(const LeaderTerm&, Instant)>& done);
  void refresh() { await_reports(ask_for_reports()); }
  std::vector<NodeId> ask_for_reports();
  void await_reports(const std::vector<NodeId>& nodes);
  void await_answers(const std::vector<NodeId>& nodes,
                     const std::function<bool(const LeaderTerm&, NodeId)>& is_owed_by);
  Result<CallReports> ask_about_calls(const pb::CallQuery& query, std::vector<NodeId> hosts);
  Status decide_untested(const Trial& trial);
  Status test_what_remains(const Trial& trial, const IsAbandoned& is_abandoned);
  void refresh_for_status();
  bool is_watching() const;
  Status order_drain(const DrainRequest& request, Order& order, nlohmann::json& view);
  Status check_is_unused(const DrainRequest& request, const Order& order, nlohmann::json& view);
  Status await_hosts(const CablingRequest& request, const Topology& next, Instant limit);
  Status await_confirmation(const Order& order, Duration timeout, const IsAbandoned& is_abandoned,
                            nlohmann::json& view);

  const Settings& settings() const { return driver_.cluster().settings(); }

  ControllerDriver& driver_;
  StandbyWatch standbys_{driver_};
  Throttle strangers_refreshes_{1s};
  Throttle strangers_traces_{50ms};
  Throttle strangers_explanations_{1s};
  std::mutex call_round_mutex_;  // The poller has one round at a time.

  std::mutex turn_mutex_;
  std::string turn_holder_;
  Instant turn_ends_ = Instant::min();
};

}  // namespace weft
