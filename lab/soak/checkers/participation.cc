#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "lab/soak/checker.h"

namespace weft::soak {
namespace {

// A success holds only for the very ranks that took part. Right bytes do not show that: a sender
// has no output, and neither has a barrier. All that succeed have run one plan, which right bytes
// do not show either, since whole numbers add up alike in any order.
class Participation final : public Checker {
 public:
  explicit Participation(RunState& state) : Checker("participation", state) {}

  void task_begun(HostId host, const sim::Task& task, Instant) override {
    Part& part = parts_[{task.id, host}];
    part.call = describe(task.collective, *task.roster);
    ++part.calls;
    part.accepted.clear();
  }

  void submitted(HostId host, const Request& request, Instant) override {
    Part& part = parts_[{request.id, host}];
    const Schedule& schedule = request.schedule;
    if (part.relief && request.relief && part.relief != request.relief) {
      const size_t shared_epochs = request.relief->epochs_shared_with(*part.relief);
      std::erase_if(part.accepted, [&](size_t stream) {
        return stream >= schedule.outgoing.size() ||
               schedule.outgoing[stream].most_kept(shared_epochs, 1) == 0;
      });
    }
    part.relief = request.relief;
    part.receivers.clear();
    for (int index = 0; index < std::ssize(schedule.outgoing); ++index) {
      const Stream& stream = schedule.outgoing[index];
      if (stream.ranges.empty()) continue;
      part.receivers[index] = stream.peer;
      part.peers.insert(stream.peer);
    }
    for (const Stream& stream : schedule.incoming) {
      if (!stream.ranges.empty()) part.peers.insert(stream.peer);
    }
  }

  void grown(HostId host, const OperationId& id, const Schedule& schedule,
             const ChangedStreams& changed) override {
    Part& part = parts_[{id, host}];
    for (const int index : changed.outgoing) {
      const Stream& stream = schedule.outgoing[index];
      if (!stream.ranges.empty()) part.peers.insert(part.receivers[index] = stream.peer);
    }
    for (const int index : changed.incoming) {
      const Stream& stream = schedule.incoming[index];
      if (!stream.ranges.empty()) part.peers.insert(stream.peer);
    }
  }

  void stream_started(HostId host, const OperationId& id, int stream, uint64_t, Instant) override {
    parts_[{id, host}].accepted.insert(stream);
  }

  void task_ended(const sim::Ending& ending) override {
    if (!ending.status || ending.task->durable) return;
    const OperationId id = ending.task->id;
    Part& part = parts_[{id, ending.host}];
    ++part.successes;
    const auto object = [&](HostId peer, const std::string& reason) {
      report_violation("{:x}/{} succeeded on host{}, but host{} {}", id.group, id.sequence,
                       ending.host, peer, reason);
    };
    const auto& [first, relief] =
        first_success_.try_emplace(id, ending.host, part.relief).first->second;
    // No relief and an empty one both mean the usual plan.
    if (part.relief.value_or(Relief()) != relief.value_or(Relief())) {
      object(first, "succeeded by another plan");
    }
    for (const HostId peer : part.peers) {
      const Part& other = parts_[{id, peer}];
      if (other.calls > 0 && other.call != part.call) object(peer, "called " + other.call);
      if (other.calls < part.successes) object(peer, "never called it with these ranks");
    }
    if (is_meeting_of_all(*ending.task)) {
      for (const HostId host : ending.task->roster->hosts()) {
        if (parts_[{id, host}].calls == 0) object(host, "has yet to call it");
      }
    }
    for (const auto& [stream, peer] : part.receivers) {
      if (!part.accepted.contains(stream)) object(peer, "never accepted what these ranks sent");
    }
  }

 private:
  // No host may leave a barrier before all have come, even those with which it exchanges nothing.
  // The same holds for a roll call, and for the collective that follows it.
  bool is_meeting_of_all(const sim::Task& task) const {
    const auto is_roll_call = [](const auto& each) {
      return each->collective.kind == CollectiveKind::kRollCall;
    };
    return task.collective.kind == CollectiveKind::kBarrier ||
           (task.id.sequence <= 1 && task.collective.kind != CollectiveKind::kSend &&
            std::ranges::any_of(state_.plan.session_of(task.id.group).tasks, is_roll_call));
  }

  // One host's part in one operation.
  struct Part {
    std::string call;
    int calls = 0;  // More than one if its ranks have crashed and come back.
    int successes = 0;
    std::optional<Relief> relief;
    std::set<HostId> peers;           // Those that it sends to or receives from.
    std::map<int, HostId> receivers;  // By outgoing stream.
    std::set<int> accepted;           // Outgoing streams, since its latest call.
  };

  std::map<std::pair<OperationId, HostId>, Part> parts_;
  std::map<OperationId, std::pair<HostId, std::optional<Relief>>> first_success_;
};

}  // namespace

std::unique_ptr<Checker> check_participation(RunState& state) {
  return std::make_unique<Participation>(state);
}

}  // namespace weft::soak
