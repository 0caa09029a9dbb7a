#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <nlohmann/json.hpp>
#include <optional>
#include <thread>

#include "config/management_socket.h"
#include "core/node/controller.h"

namespace weft {

// Runs a Controller on a thread of its own, with a real socket, clock and store, so that operators'
// requests, which wait for the fabric, can come from other threads.
class ControllerDriver {
 public:
  // As kReadOnlyController it needs no store and no port of its own, and changes nothing.
  static Result<std::unique_ptr<ControllerDriver>> start(const Cluster& cluster, NodeId self);
  ~ControllerDriver();

  // Gives up the lead at once and for good. It can still be visited.
  void stop();

  // Calls `visitor` while holding the controller's lock.
  void visit(const std::function<void(Controller&, Instant now)>& visitor);

  // What the controller says of itself. It does not wait for a store that is known to fail.
  nlohmann::json summary();

  const Cluster& cluster() const { return cluster_; }
  NodeId self() const { return self_; }

 private:
  ControllerDriver(const Cluster& cluster, NodeId self) : cluster_(cluster), self_(self) {}

  Status open();
  void follow_keys();
  void receive(const ControlMessage& message);
  void advance();
  void follow_names(Instant now);
  void follow_addresses(Instant now);
  void log_changes(Instant now);
  void note_store_health(Instant now);
  nlohmann::json summarize(Instant now);

  const Cluster cluster_;
  const NodeId self_;
  EventLoop loop_;
  Timer timer_{loop_, [this] { advance(); }};
  std::unique_ptr<ManagementSocket> socket_;
  std::unique_ptr<ControlStore> store_;

  std::mutex mutex_;
  std::unique_ptr<Controller> controller_;
  uint64_t names_followed_ = 0;  // Both are digests of plans.
  uint64_t addresses_followed_ = 0;
  Labels labels_followed_;  // By the socket.
  KeyWatch keys_;
  FabricKey secret_opened_with_;  // The store's name in etcd follows from it.
  std::string logged_state_;

  // While a store hangs, the controller's lock is nearly always held by a call to it.
  std::mutex summary_mutex_;
  std::optional<nlohmann::json> summary_without_store_;

  std::thread thread_;
};

}  // namespace weft
