#include <map>

#include "lab/soak/checker.h"

namespace weft::soak {
namespace {

// A file appears only whole, and only once. It is called saved only when a power cut could not take
// it away, and stays so. A receiver that has had its disk replaced starts with a clean slate.
class Files final : public Checker {
 public:
  explicit Files(RunState& state) : Checker("durable files", state) {}

  void task_begun(HostId, const sim::Task& task, Instant) override {
    if (!task.durable) return;
    Delivery& delivery = deliveries_.try_emplace(task.id, Delivery{&task}).first->second;
    delivery.name = sim::received_name(task);
    delivery.disks_at_request = receiver_of(delivery).disks_replaced();
  }

  void task_ended(const sim::Ending& ending) override {
    if (!ending.task->durable || !ending.status) return;
    Delivery& delivery = deliveries_.at(ending.task->id);
    inspect(delivery);
    delivery.is_confirmed = delivery.disks_at_request == delivery.disks;
    delivery.must_reread = true;
    inspect(delivery);
  }

  void node_killed(NodeId, Instant) override {
    for (auto& [id, delivery] : deliveries_) delivery.must_reread = true;
  }

  void look() override {
    for (auto& [id, delivery] : deliveries_) inspect(delivery);
  }

 private:
  struct Delivery {
    const sim::Task* task;
    std::string name;
    uint64_t disks_at_request = 0;
    uint64_t disks = 0;
    const Contents* seen = nullptr;  // Tells one file from another of the same name.
    bool must_reread = false;
    bool is_confirmed = false;
  };

  sim::SimulatedHost& receiver_of(const Delivery& delivery) {
    return state_.fabric.host(delivery.task->roster->host_of(1));
  }

  void inspect(Delivery& delivery) {
    sim::SimulatedHost& receiver = receiver_of(delivery);
    if (std::exchange(delivery.disks, receiver.disks_replaced()) != receiver.disks_replaced()) {
      delivery.seen = nullptr;
      delivery.is_confirmed = false;
    }
    const Contents* visible = receiver.disk().find(delivery.name);
    if (visible != nullptr && visible != delivery.seen) {
      if (delivery.seen != nullptr) report_violation("{} was delivered twice", delivery.name);
      delivery.seen = visible;
      delivery.must_reread = true;
    }
    const Contents* durable = receiver.disk().find_durable(delivery.name);
    if (delivery.is_confirmed && (durable == nullptr || visible == nullptr)) {
      return report_violation("{} was called saved, but is not safe on the disk", delivery.name);
    }
    if (!std::exchange(delivery.must_reread, false)) return;
    if (visible != nullptr && !is_whole(*visible, *delivery.task)) {
      report_violation("{} is under its name with the wrong bytes", delivery.name);
    }
    if (delivery.is_confirmed && !is_whole(*durable, *delivery.task)) {
      report_violation("{} was called saved before its bytes were synced", delivery.name);
    }
  }

  // A source that was changed before the sender first looked is sent as it then is.
  static bool is_whole(const Contents& contents, const sim::Task& task) {
    return contents == sim::file_contents(task) || contents == sim::file_contents(task, 1);
  }

  std::map<OperationId, Delivery> deliveries_;
};

}  // namespace

std::unique_ptr<Checker> check_files(RunState& state) {
  return std::make_unique<Files>(state);
}

}  // namespace weft::soak
