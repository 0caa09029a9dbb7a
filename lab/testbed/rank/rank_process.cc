#include "lab/testbed/rank/rank_process.h"

#include <fmt/core.h>

#include <algorithm>
#include <cstring>

#include "lab/testbed/channel.h"
#include "lab/testbed/rank/task.h"

namespace weft::testbed {
namespace {

constexpr Duration kReconnectPeriod = 10ms;

std::unique_ptr<RankTask> make_task(Rank& rank) {
  if (rank.job().kind == JobKind::kAllReduce) return make_all_reduce_task(rank);
  if (rank.job().kind == JobKind::kAllToAll) return make_all_to_all_task(rank);
  return rank.job().durable ? make_file_task(rank) : make_message_task(rank);
}

class RankProcess {
 public:
  explicit RankProcess(Descriptor socket)
      : channel_(loop_, std::move(socket), Channel::Side::kCalled, FabricKey(),
                 {parsing<RankRequest>([this](const RankRequest& order) { obey(order); }),
                  [this](const std::string&) { loop_.stop(); }}),
        reconnect_(loop_, [this] { try_to_join(); }) {}

  ~RankProcess() {
    if (rank_) weft_disconnect(rank_->client);
  }

  void run() { loop_.run(); }

 private:
  void obey(const RankRequest& order) {
    if (order.has_role()) return assume(order.role());
    if (!task_) return;
    AgentReply report;
    if (order.has_prepare()) *report.mutable_prepared() = prepare(order.prepare());
    if (order.has_release()) *report.mutable_ended() = perform(order.release());
    channel_.send(report);
  }

  void assume(const Role& role) {
    Result<Scenario> scenario = parse_scenario(role.run().scenario(), "the scenario");
    WEFT_CHECK(scenario.ok());  // The share has read it already.
    scenario->seed = role.run().seed();
    rank_.emplace(Rank{role, Workload(*scenario, role.job())});
    for (const Fault& fault : scenario->faults) {
      if (fault.kind == FaultKind::kAbsent && fault.node == NodeId::host(rank_->host())) {
        joins_late_ = true;
      }
    }
    task_ = make_task(*rank_);
    try_to_join();
  }

  // The daemon is not there if its host is absent, or has just had its power cut.
  void try_to_join() {
    if (rank_->client != nullptr) return;
    status_ = status_of(weft_connect(rank_->role.socket().c_str(), &rank_->client));
    if (!status_) return reconnect_.set(clock_now() + kReconnectPeriod);
    if (rank_->job().durable) return;
    status_ = allocate();
    if (status_) status_ = form_group();
    if (status_ && step_ >= 0) status_ = task_->prepare(step_);
  }

  Status allocate() {
    const size_t bytes = task_->memory_needed();
    if (bytes == 0) return {};
    void* memory = nullptr;
    if (Status status = status_of(weft_alloc(rank_->client, bytes, &memory)); !status) {
      return status;
    }
    rank_->memory = {static_cast<std::byte*>(memory), bytes};
    std::memset(memory, 0xff, bytes);  // No float, so that an output left alone is never right.
    return {};
  }

  Status form_group() {
    std::vector<int> hosts;
    for (HostId host : rank_->workload.ranks()) {
      hosts.insert(hosts.end(), rank_->job().ranks_per_host, host);
    }
    weft_group_id id{};
    const std::string& bytes = rank_->role.run().group_ids(rank_->role.job());
    std::memcpy(id.bytes, bytes.data(), std::min(bytes.size(), sizeof(id.bytes)));
    return status_of(weft_group_create(rank_->client, &id, rank_->role.rank(), rank_->count(),
                                       hosts.data(), to_seconds(rank_->job().timeout),
                                       &rank_->group));
  }

  Prepared prepare(const Prepare& order) {
    const bool has_files = rank_->job().durable;
    Prepared prepared;
    if (order.step() > 0 && (has_files || has_performed_)) {
      prepared = task_->check(order.step() - 1, order.last_step_failed());
    }
    has_performed_ = false;
    if (order.last_step_failed() || order.step() == rank_->job().steps) return prepared;
    step_ = order.step();
    if (has_files || (rank_->client != nullptr && status_)) preparation_ = task_->prepare(step_);
    return prepared;
  }

  Ended perform(const Release& order) {
    sleep_until(instant_of(order.time()) +
                rank_->workload.lateness(order.step(), rank_->host_rank()));
    if (!preparation_) return ended_now(preparation_);
    const Instant give_up = clock_now() + (joins_late_ ? 0s : rank_->job().timeout);
    for (try_to_join(); rank_->client == nullptr && clock_now() < give_up; try_to_join()) {
      sleep_until(clock_now() + kReconnectPeriod);
    }
    if (rank_->client == nullptr) return without_daemon(order.step());
    if (!status_) return ended_now(status_);
    has_performed_ = true;
    return task_->perform(order.step());
  }

  Ended without_daemon(int step) const {
    const std::vector<Transfer> transfers = rank_->workload.transfers(step);
    const bool is_needed =
        transfers.empty() || std::any_of(transfers.begin(), transfers.end(), [&](auto& transfer) {
          return transfer.from == rank_->host() ||
                 (transfer.to == rank_->host() && !rank_->job().durable);
        });
    if (!is_needed) return {};
    const std::string host = NodeId::host(rank_->host()).name();
    Ended ended = ended_now(
        joins_late_ ? Error{ErrorCode::kRefused, fmt::format("{} has not joined yet", host)}
                    : Error{ErrorCode::kUnavailable, host + ": " + status_.error().message});
    ended.set_failure_was_injected(true);
    return ended;
  }

  EventLoop loop_;
  Channel channel_;
  Timer reconnect_;
  std::optional<Rank> rank_;
  std::unique_ptr<RankTask> task_;
  bool joins_late_ = false;
  Status status_;  // Of joining.
  Status preparation_;
  int step_ = -1;
  bool has_performed_ = false;
};

}  // namespace

void run_rank(Descriptor socket) {
  RankProcess(std::move(socket)).run();
}

}  // namespace weft::testbed
