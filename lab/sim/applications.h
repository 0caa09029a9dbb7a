#pragma once

#include <map>
#include <memory>
#include <vector>

#include "core/collective/rank_records.h"
#include "core/node/host.h"
#include "lab/sim/memory_disk.h"
#include "lab/sim/node_clock.h"
#include "lab/sim/node_group.h"
#include "lab/sim/task.h"

namespace weft::sim {

// The applications on one host. As the client library does, they keep their memory and their
// requests while the daemon is away, and hand them in again when it is back.
class Applications {
 public:
  Applications(const Context& context, HostId self, const NodeClock& clock, MemoryDisk& disk,
               std::vector<Ending>& endings)
      : context_(context), self_(self), clock_(clock), disk_(disk), endings_(endings) {}

  void add(std::shared_ptr<const Task> task, Instant now);

  // Hands in the tasks that the daemon has not been given since it last started, but for those that
  // wait for their group's roll call.
  void submit_to(Host& host, Instant now);
  bool has_unsubmitted() const { return !unsubmitted_.empty(); }
  void complete(const Completion& completion, Instant now);
  void replan(const OperationId& id, const Relief& relief, Host& host, Instant now);
  void complete(const FileCompletion& completion, Instant now);

  void daemon_died();
  void lose_memory(Instant now);

  // A group's ranks on this host exit, or crash. A crash is modelled only while the daemon is dead,
  // so the daemon never reports one to the other hosts.
  void leave(GroupId group);
  void crash(GroupId group, Instant now);

  // Fails the tasks that have waited their whole timeout for a daemon that has not run since
  // `away_since`. Returns when to look again.
  Instant give_up(Instant away_since, Instant now);

 private:
  // This host's ranks in one group. They live and die together, so one record serves them all.
  struct Member {
    Incarnation incarnation = 0;
    std::map<int, std::vector<uint64_t>> peers;  // What each rank remembers of the others.
    bool has_roll_call = false;                  // Only the soak's groups may have one.
    std::optional<Error> refusal;                // If that has failed.

    RankRecord record_of(int rank, const Roster& roster);
  };

  struct Running {
    std::shared_ptr<const Task> task;
    std::unique_ptr<TaskMemory> memory;  // Null for a file.
    std::shared_ptr<Member> member;
    std::vector<uint64_t> deliveries;
    std::unique_ptr<Participants> participants;
    std::unique_ptr<Growth> growth;  // It is the daemon's, and so is made anew for each.
    std::unique_ptr<Growth> watched_growth;
    std::optional<Relief> relief;  // Chosen once, and kept through restarts of the daemon.
    size_t shared_epochs = 0;      // Of that relief and the one that the memory last ran under.
    Instant entered;
    std::optional<LastProgress> last_progress;  // On the daemon's clock, once it has had the task.
    uint64_t call = 0;                          // Counts this host's tasks.
    std::optional<HostKey> receiver_key;        // These two as in FileRequest.
    std::string turn;
    bool has_restarted_again = false;
    std::optional<Suspect> suspect;
    Requesters* requesters = nullptr;
    Instant waiting_since = kNever;  // Set once the daemon is found to be away.
    bool has_ended = false;          // For the application, though not yet for the daemon.
  };

  std::shared_ptr<Member> join(const Task& task);
  void prepare_roll_call(Running& running, const Task& task);
  bool awaits_opening(const Running& running) const;
  void submit(Running& running, Host& host, Instant now);
  Result<Schedule> plan_part(Running& running, const Settings& usual) const;
  const Settings& settings_for(const Task& task) const;
  Relief advise(const Task& task, const Host& host, bool has_resumed,
                const Relief* in_force = nullptr, uint64_t bytes_reduced = 0);
  void send_file(Running& running, Host& host, Instant now);
  void end(Running& running, Status status, Instant now);

  const Context& context_;
  HostId self_;
  const NodeClock& clock_;  // The daemon's. Times here are true ones.
  MemoryDisk& disk_;
  std::vector<Ending>& endings_;
  std::map<OperationId, Running> running_;
  std::vector<OperationId> unsubmitted_;
  uint64_t calls_ = 0;
  std::map<GroupId, std::shared_ptr<Member>> members_;
  uint64_t members_made_ = 0;
  uint64_t submissions_ = 0;
};

}  // namespace weft::sim
