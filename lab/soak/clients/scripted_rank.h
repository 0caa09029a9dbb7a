#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>

#include "client/client.h"
#include "lab/soak/checker.h"
#include "lab/soak/clients/script.h"

namespace weft::soak {

// One rank of a script, played through the library. It never blocks, and waits for no call before
// it starts the next.
class ScriptedRank {
 public:
  struct Group {
    clients::GroupKey key{};
    std::vector<HostId> hosts;
    Duration timeout{};
    Script script;
  };

  ScriptedRank(const Group& group, int rank, uint64_t seed)
      : group_(group), rank_(rank), script_(group.script.ranks[rank]), random_(seed) {}

  void act(clients::Client& client);
  void abort(clients::Client& client);

  bool is_over() const { return is_over_; }
  uint64_t calls_succeeded() const { return succeeded_; }
  uint64_t calls_failed() const { return started_ - succeeded_ - unfinished_.size(); }
  const std::optional<Error>& failure() const { return failure_; }
  const std::optional<Violation>& violation() const { return violation_; }

 private:
  void join(clients::Client& client);
  void start_call(clients::Client& client);
  void note_outcome(size_t number, const Status& outcome);
  void check(std::span<const uint32_t> found, const Words& expected, std::string_view what);

  const Group& group_;
  int rank_;
  const Script::Rank& script_;
  Random random_;
  double pace_ = 0.2 + 0.79 * random_.unit();  // The chance of starting one more call in a turn.

  clients::Operation* joining_ = nullptr;
  std::shared_ptr<clients::Membership> membership_;
  Words ordinary_memory_;
  std::span<uint32_t> memory_;
  std::map<size_t, clients::Operation*> unfinished_;  // By the number of their step.
  size_t started_ = 0;
  size_t succeeded_ = 0;
  bool is_over_ = false;
  std::optional<Error> failure_;
  std::optional<Violation> violation_;
};

}  // namespace weft::soak
