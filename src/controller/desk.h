#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "controller/controller_driver.h"

namespace weft {

class Tenure;

struct DrainOrder {
  std::string target;
  bool drained = true;
  bool force = false;
  Duration patience = 10s;
};

// Serves operators' requests, waiting for the fabric where it must. The HTTP API is a thin layer
// over it, and so are the commands when they ask the nodes directly. docs/operations.md has the
// form of the answers.
class Desk {
 public:
  explicit Desk(ControllerDriver& driver) : driver_(driver) {}

  nlohmann::json census();
  std::string metrics();

  // If `fresh`, every node is asked first.
  Result<nlohmann::json> status(bool fresh);
  Result<nlohmann::json> trace(const std::string& from, const std::string& to);

  // Returns when every host has confirmed the change, or names those that have not.
  Result<nlohmann::json> drain(const DrainOrder& order);

 private:
  using Task = std::function<Status(Tenure&, Instant now)>;

  // Fails on a standby, and on a controller that has not caught up.
  Status with_tenure(const Task& task);
  bool wait_until(Duration patience, const std::function<bool(const Tenure&, Instant)>& done);
  void refresh();

  const Settings& settings() const { return driver_.cluster().settings(); }

  ControllerDriver& driver_;
};

}  // namespace weft
