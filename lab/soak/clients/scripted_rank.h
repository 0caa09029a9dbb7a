#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>

#include "client/client.h"
#include "lab/soak/checker.h"
#include "lab/soak/clients/scripted_memory.h"
#include "lab/soak/draws.h"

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
    uint64_t earlier_messages = 0;  // That each queue is taken to have had.
  };

  ScriptedRank(const Group& group, int rank, uint64_t seed)
      : group_(group), rank_(rank), script_(group.script.ranks[rank]), random_(seed) {}

  void act(clients::Client& client);
  void abort(clients::Client& client);
  void leave(clients::Client& client);
  void fail_a_write();
  void prepare_to_disconnect(
      clients::Client& client);  // It then hears its outcomes by notification.

  // By the numbers of their calls.
  std::set<uint64_t> messages(bool receives, bool have_succeeded) const;

  bool is_over() const { return is_over_; }
  uint64_t calls_succeeded() const { return std::ranges::count(succeeded_, true); }
  uint64_t calls_failed() const {
    return succeeded_.size() - calls_succeeded() - unfinished_.size();
  }
  const std::optional<Error>& failure() const { return failure_; }
  const std::optional<Violation>& violation() const { return violation_; }

 private:
  void join(clients::Client& client);
  void start_call(clients::Client& client);
  void post_needless_receive(clients::Client& client);
  void ask_for_posted(clients::Client& client);
  void note_outcome(size_t number, const Status& outcome);
  void finish();
  void check(bool holds, std::string_view promise, std::string_view otherwise);

  const Group& group_;
  int rank_;
  const Script::Rank& script_;
  Random random_;
  double pace_ = 0.2 + 0.79 * random_.unit();  // The chance of starting one more call in a turn.

  // It posts this part of its receives, and asks for each so many turns later. The longest wait
  // outlasts the timeout, so a send fails if a dormant receive does not wake by itself.
  double part_posted_ = one_of(random_, {0.0, 0.5, 1.0});
  int turns_until_asking_ = one_of(random_, {0, 20, 1500});
  int turn_ = 0;
  std::map<size_t, int> ask_in_turn_;  // By the number of their step.
  uint32_t needless_output_ = 0;

  clients::Operation* joining_ = nullptr;
  std::shared_ptr<clients::Membership> membership_;
  std::optional<ScriptedMemory> memory_;
  std::optional<Words> memory_on_leaving_;
  std::map<size_t, clients::Operation*> unfinished_;  // By the number of their step.
  std::vector<bool> succeeded_;                       // For each step that has been started.
  bool is_over_ = false;
  std::optional<Error> failure_;
  std::optional<Violation> violation_;
};

}  // namespace weft::soak
