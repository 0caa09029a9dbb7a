#include <algorithm>
#include <climits>
#include <map>
#include <set>
#include <tuple>

#include "core/files/file_stream.h"
#include "lab/sim/simulation.h"
#include "lab/soak/checker.h"

namespace weft::soak {
namespace {

// After a restart of either end, a stream goes on from its last acknowledged offset or beyond. Only
// a receiver with an old or empty disk, or one whose files an operator has changed, may ask for
// less.
class Resumption final : public Checker {
 public:
  explicit Resumption(RunState& state) : Checker("resumption", state) {}

  // Ranks that come back have sent nothing yet, whatever those before them had.
  void task_begun(HostId host, const sim::Task& task, Instant) override {
    if (!task.durable) forget(host, task.id);
  }

  // What has been acknowledged stands in the epochs that two plans share. Other streams carry other
  // bytes.
  void submitted(HostId host, const Request& request, Instant) override {
    if (!request.relief) return;
    const Relief before = std::exchange(reliefs_[{host, request.id}], *request.relief);
    if (before == *request.relief) return;
    const std::vector<Stream>& streams = request.schedule.outgoing;
    const size_t shared_epochs = before.epochs_shared_with(*request.relief);
    const int slot_bytes = sim::settings_in_simulation(state_.plan.scenario).slot_bytes();
    for (int stream = 0; stream < std::ssize(streams); ++stream) {
      uint64_t& offset = acknowledged_[{host, request.id, stream}];
      offset = std::min(offset, streams[stream].most_kept(shared_epochs, slot_bytes));
    }
    forget(host, request.id, static_cast<int>(streams.size()));
  }

  void file_step(const SharedName& name, const FileStep& step, Instant) override {
    if (step.is_tampering() || step.kind == FileStep::kAge) tampered_with_.insert(name.receiver);
  }

  void stream_acknowledged(HostId host, const OperationId& operation, int stream, uint64_t offset,
                           Instant) override {
    uint64_t& highest = acknowledged_[{host, operation, stream}];
    highest = std::max(highest, offset);
  }

  void stream_started(HostId host, const OperationId& operation, int stream, uint64_t offset,
                      Instant) override {
    const uint64_t acknowledged = acknowledged_[{host, operation, stream}];
    if (offset >= acknowledged) return;
    if (operation.sequence == kFileSequence && may_have_lost_its_disk(host)) return;
    if (operation.sequence == kFileSequence && may_have_been_tampered_with(operation.group)) return;
    report_violation("host{} sends {:x}/{} again from {}, though {} bytes were acknowledged", host,
                     operation.group, operation.sequence, offset, acknowledged);
  }

 private:
  void forget(HostId host, const OperationId& operation, int first_stream = 0) {
    acknowledged_.erase(acknowledged_.lower_bound({host, operation, first_stream}),
                        acknowledged_.upper_bound({host, operation, INT_MAX}));
  }

  bool may_have_lost_its_disk(HostId sender) const {
    return std::ranges::any_of(state_.plan.fault_phase, [&](const Session& session) {
      return session.is_file() && session.hosts()[0] == sender &&
             state_.fabric.host(session.hosts()[1]).disks_replaced() > 0;
    });
  }

  // Operators may take away the acknowledged bytes of a transfer to a shared name.
  bool may_have_been_tampered_with(TransferId id) const {
    return std::ranges::any_of(state_.plan.shared_names, [&](const SharedName& name) {
      const auto files = std::ranges::count_if(
          name.versions, [id](const sim::Task& task) { return task.id.group == id; });
      if (files == 0) return false;
      // If two files have one identity, the bytes may have been acknowledged of the other.
      return files > 1 || tampered_with_.contains(name.receiver) ||
             state_.fabric.host(name.receiver).disks_replaced() > 0;
    });
  }

  std::map<std::tuple<HostId, OperationId, int>, uint64_t> acknowledged_;
  std::map<std::pair<HostId, OperationId>, Relief> reliefs_;
  std::set<HostId> tampered_with_;  // Receivers.
};

}  // namespace

std::unique_ptr<Checker> check_resumption(RunState& state) {
  return std::make_unique<Resumption>(state);
}

}  // namespace weft::soak
