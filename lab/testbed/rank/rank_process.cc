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
  switch (rank.job().kind) {
    case JobKind::kAllReduce:
      return make_all_reduce_task(rank);
    case JobKind::kReduceScatter:
      return make_reduce_scatter_task(rank);
    case JobKind::kAllGather:
      return make_all_gather_task(rank);
    case JobKind::kAllToAll:
    case JobKind::kUnevenAllToAll:
      return make_all_to_all_task(rank);
    default:
      return rank.job().durable ? make_file_task(rank) : make_message_task(rank);
  }
}

class RankProcess {
 public:
  explicit RankProcess(Descriptor socket)
      : channel_(loop_, std::move(socket), /*tls=*/nullptr,
                 {parsing<RankRequest>([this](const RankRequest& request) { handle(request); }),
                  [this](const std::string&) { loop_.stop(); }}),
        reconnect_(loop_, [this] { try_to_join(); }) {}

  ~RankProcess() {
    if (rank_) weft_disconnect(rank_->client);
  }

  void run() { loop_.run(); }

 private:
  void handle(const RankRequest& request) {
    if (request.has_role()) return take_role(request.role());
    if (!task_) return;
    AgentReply reply;
    if (request.has_prepare()) *reply.mutable_prepared() = prepare(request.prepare());
    if (request.has_release()) *reply.mutable_ended() = perform(request.release());
    channel_.send(reply);
  }

  void take_role(const Role& role) {
    Result<Scenario> scenario = parse_scenario(role.run().scenario(), "the scenario");
    WEFT_CHECK(scenario.ok());  // The agent has parsed the same text.
    scenario->seed = role.run().seed();
    rank_.emplace(Rank{role, Workload(*scenario, role.job())});
    joins_late_ = std::ranges::count(scenario->absent_hosts(), NodeId::host(rank_->host())) > 0;
    task_ = make_task(*rank_);
    try_to_join();
  }

  // The daemon is not there if its host is absent, or has just had its power cut.
  void try_to_join() {
    if (rank_->client != nullptr) return;
    join_status_ = status_of(weft_connect(rank_->role.socket().c_str(), &rank_->client));
    if (!join_status_) return reconnect_.set(clock_now() + kReconnectPeriod);
    if (rank_->job().durable) return;
    weft_name_job(rank_->client, rank_->job().name.c_str());
    join_status_ = allocate();
    if (join_status_) join_status_ = form_group();
    if (join_status_ && step_) join_status_ = task_->prepare(*step_);
  }

  Status allocate() {
    const size_t bytes = task_->memory_needed();
    if (bytes == 0) return {};
    void* memory = nullptr;
    if (Status status = status_of(weft_alloc(rank_->client, bytes, &memory)); !status) {
      return status;
    }
    rank_->memory = {static_cast<std::byte*>(memory), bytes};
    std::memset(memory, 0xff, bytes);  // NaN, so that an unwritten output fails the check.
    return {};
  }

  Status form_group() {
    std::vector<int> hosts;
    for (HostId host : rank_->workload.group(rank_->group_index())) {
      hosts.insert(hosts.end(), rank_->job().ranks_per_host, host);
    }
    weft_group_id id{};
    const std::string& bytes = rank_->role.run().group_ids(rank_->role.job());
    std::memcpy(id.bytes, bytes.data(), std::min(bytes.size(), sizeof(id.bytes)));
    const int group = rank_->group_index();  // The job's groups share the rest of its id.
    std::memcpy(id.bytes, &group, sizeof group);
    return status_of(weft_group_create(rank_->client, &id, rank_->number(), rank_->count(),
                                       hosts.data(), to_seconds(rank_->job().timeout),
                                       &rank_->group));
  }

  Prepared prepare(const Prepare& request) {
    const bool has_files = rank_->job().durable;
    Prepared prepared;
    if (request.step() > 0 && (has_files || has_performed_)) {
      prepared = task_->check(request.step() - 1, request.last_step_failed());
    }
    has_performed_ = false;
    if (request.last_step_failed() || request.step() == rank_->job().steps) return prepared;
    step_ = request.step();
    if (has_files || (rank_->client != nullptr && join_status_)) {
      preparation_ = task_->prepare(*step_);
    }
    return prepared;
  }

  Ended perform(const Release& request) {
    sleep_until(instant_of(request.time()) +
                rank_->workload.lateness(request.step(), rank_->host_rank()));
    if (!preparation_) return ended_now(preparation_);
    const Instant give_up = clock_now() + (joins_late_ ? 0s : rank_->job().timeout);
    for (try_to_join(); rank_->client == nullptr && clock_now() < give_up; try_to_join()) {
      sleep_until(clock_now() + kReconnectPeriod);
    }
    if (rank_->client == nullptr) return without_daemon(request.step());
    if (!join_status_) return ended_now(join_status_);
    has_performed_ = true;
    return task_->perform(request.step());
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
                    : Error{ErrorCode::kUnavailable, host + ": " + join_status_.error().message});
    ended.set_failure_was_injected(true);
    return ended;
  }

  EventLoop loop_;
  Channel channel_;
  Timer reconnect_;
  std::optional<Rank> rank_;
  std::unique_ptr<RankTask> task_;
  bool joins_late_ = false;
  Status join_status_;
  Status preparation_;
  std::optional<int> step_;  // The last that we were asked to prepare.
  bool has_performed_ = false;
};

}  // namespace

void run_rank(Descriptor socket) {
  RankProcess(std::move(socket)).run();
}

}  // namespace weft::testbed
