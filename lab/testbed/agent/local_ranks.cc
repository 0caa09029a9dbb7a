#include "lab/testbed/agent/local_ranks.h"

#include <fmt/core.h>

#include <csignal>

#include "core/files/file_request.h"
#include "lab/scenario/workload.h"

namespace weft::testbed {

LocalRanks::~LocalRanks() {
  // They die side by side, instead of each being waited for in turn.
  for (Member& member : members_) {
    if (member.process) member.process->signal(SIGKILL);
  }
  for (Member& member : members_) {
    stop(member);
    if (!is_durable_) continue;
    std::error_code ignored;
    std::filesystem::remove_all(source_folder(member.host), ignored);
    std::filesystem::remove_all(received_folder(member.host), ignored);
  }
}

Status LocalRanks::start(const Scenario& scenario, int machine) {
  const Workload workload(scenario, job_);
  is_durable_ = workload.job().durable;
  const int ranks_per_host = workload.job().ranks_per_host;
  for (int rank = 0; rank < std::ssize(workload.ranks()) * ranks_per_host; ++rank) {
    const NodeId host = NodeId::host(workload.ranks()[rank / ranks_per_host]);
    if (cluster_.machine_of(host) != machine) continue;
    members_.push_back({rank, host});
    if (Status started = start(members_.back()); !started) return started;
  }
  return {};
}

Status LocalRanks::start(Member& member) {
  auto sockets = socket_pair();
  if (!sockets) return sockets.error();
  Result<ChildProcess> process =
      ChildProcess::start({.arguments = {"rank"}, .inherited = sockets->second.get()});
  if (!process) return process.error();
  member.process = std::move(*process);

  const auto answered = [this, &member](const AgentReply& answer) { take_answer(member, answer); };
  const auto vanished = [this, &member](const std::string&) {
    report_failure({ErrorCode::kPeerLost,
                    fmt::format("the process of rank {} on {} ended unasked; if it left no message "
                                "above, the machine may be short of memory",
                                member.rank, member.host.name())});
  };
  member.channel = std::make_unique<Channel>(
      loop_, std::move(sockets->first), Channel::Side::kCaller, FabricKey(),
      Channel::Handlers{parsing<AgentReply>(answered), vanished});
  RankRequest order;
  Role& role = *order.mutable_role();
  *role.mutable_run() = run_;
  role.set_job(job_);
  role.set_rank(member.rank);
  role.set_socket(cluster_.client_socket(member.host.index()));
  role.set_source_folder(source_folder(member.host));
  role.set_received_folder(received_folder(member.host));
  member.channel->send(order);
  return {};
}

void LocalRanks::stop(Member& member) {
  member.channel.reset();
  if (!member.process) return;
  member.process->kill();
  past_usage_.cpu_seconds += member.process->usage().cpu_seconds;
  member.process.reset();
}

void LocalRanks::order(const RankRequest& order) {
  order_ = order;
  if (order.has_prepare()) {
    answers_.mutable_prepared()->set_job(job_);
  } else {
    answers_.mutable_ended()->set_job(job_);
  }
  answers_owed_ = static_cast<int>(members_.size()) + 1;
  for (Member& member : members_) {
    member.owes_answer = true;
    if (order.has_release()) member.lost_disk = false;
    if (member.channel) member.channel->send(order);
    if (!member.channel) answer_for_the_dead(member);
  }
  report_if_all_answered();
}

void LocalRanks::host_killed(const Fault& fault) {
  for (Member& member : members_) {
    if (member.host != fault.node) continue;
    member.lost_disk |= fault.disk != DiskFate::kKept;
    if (!fault.application) continue;
    stop(member);
    if (!is_durable_) {
      answer_for_the_dead(member);
    } else if (const Status started = start(member); !started) {
      report_failure(started.error());
    } else if (member.owes_answer) {
      member.channel->send(order_);
    }
  }
}

void LocalRanks::take_answer(Member& member, const AgentReply& answer) {
  if (!std::exchange(member.owes_answer, false)) return;
  if (answer.has_ended()) merge_into(*answers_.mutable_ended(), answer.ended());
  if (answer.has_prepared()) {
    // A confirmed file that is gone is a wrong answer, unless a fault took the whole disk.
    const uint64_t missing = member.lost_disk ? 0 : answer.prepared().missing_files();
    answers_.mutable_prepared()->set_wrong(answers_.prepared().wrong() + answer.prepared().wrong() +
                                           missing);
  }
  report_if_all_answered();
}

void LocalRanks::answer_for_the_dead(Member& member) {
  AgentReply answer;
  if (order_.has_release()) {
    Ended& ended = *answer.mutable_ended();
    ended.set_time(std::max(ticks_of(clock_now()), order_.release().time()));
    ended.set_failure_was_injected(true);
    *ended.mutable_failure() = failure_of(
        {ErrorCode::kPeerLost, fmt::format("rank {} lost its memory in the power cut of {}",
                                           member.rank, member.host.name())});
  }
  take_answer(member, answer);
}

void LocalRanks::report_if_all_answered() {
  if (--answers_owed_ == 0) report_(std::exchange(answers_, {}));
}

void LocalRanks::report_failure(const Error& error) {
  AgentReply report;
  *report.mutable_failure() = failure_of(error);
  report_(report);
}

Usage LocalRanks::usage() const {
  Usage all = past_usage_;
  for (const Member& member : members_) {
    if (!member.process) continue;
    const Usage usage = member.process->usage();
    all.cpu_seconds += usage.cpu_seconds;
    all.peak_rss_bytes += usage.peak_rss_bytes;
  }
  return all;
}

std::filesystem::path LocalRanks::source_folder(NodeId host) const {
  return cluster_.node_directory(host) / fmt::format("run-{:016x}", run_.run_id());
}

std::filesystem::path LocalRanks::received_folder(NodeId host) const {
  return cluster_.state_directory(host) / kReceivedFolder / source_folder(host).filename();
}

}  // namespace weft::testbed
