#include "lab/testbed/agent/local_ranks.h"

#include <fmt/core.h>

#include <csignal>

#include "core/files/file_request.h"
#include "lab/scenario/workload.h"

namespace weft::testbed {

LocalRanks::~LocalRanks() {
  // Signal them all before waiting for any, so that they exit in parallel.
  for (Child& child : children_) {
    if (child.process) child.process->signal(SIGKILL);
  }
  for (Child& child : children_) {
    stop(child);
    if (!is_durable_) continue;
    std::error_code ignored;
    std::filesystem::remove_all(source_folder(child.host), ignored);
    std::filesystem::remove_all(received_folder(child.host), ignored);
  }
}

Status LocalRanks::start(const Scenario& scenario, int machine) {
  const Workload workload(scenario, job_);
  is_durable_ = workload.job().durable;
  survives_ = workload.job().survive;
  const int ranks_per_host = workload.job().ranks_per_host;
  for (int rank = 0; rank < std::ssize(workload.ranks()) * ranks_per_host; ++rank) {
    const NodeId host = NodeId::host(workload.ranks()[rank / ranks_per_host]);
    if (cluster_.machine_of(host) != machine) continue;
    children_.push_back({rank, host});
    if (Status started = start(children_.back()); !started) return started;
  }
  return {};
}

Status LocalRanks::start(Child& child) {
  auto sockets = socket_pair();
  if (!sockets) return sockets.error();
  Result<ChildProcess> process =
      ChildProcess::start({.arguments = {"rank"}, .inherited = sockets->second.get()});
  if (!process) return process.error();
  child.process = std::move(*process);

  const auto answered = [this, &child](const AgentReply& answer) { take_answer(child, answer); };
  const auto vanished = [this, &child](const std::string&) {
    report_(reply_of(
        {ErrorCode::kPeerLost,
         fmt::format("the process of rank {} on {} exited unexpectedly; if it left no message "
                     "above, the machine may be short of memory",
                     child.rank, child.host.name())}));
  };
  child.channel =
      std::make_unique<Channel>(loop_, std::move(sockets->first), /*tls=*/nullptr,
                                Channel::Handlers{parsing<AgentReply>(answered), vanished});
  RankRequest request;
  Role& role = *request.mutable_role();
  *role.mutable_run() = run_;
  role.set_job(job_);
  role.set_rank(child.rank);
  role.set_socket(cluster_.client_socket(child.host.index()));
  role.set_source_folder(source_folder(child.host));
  role.set_received_folder(received_folder(child.host));
  child.channel->send(request);
  return {};
}

void LocalRanks::stop(Child& child) {
  child.channel.reset();
  if (!child.process) return;
  child.process->kill();
  past_usage_.cpu_seconds += child.process->usage().cpu_seconds;
  child.process.reset();
}

void LocalRanks::send_all(const RankRequest& request) {
  request_ = request;
  if (request.has_prepare()) {
    answers_.mutable_prepared()->set_job(job_);
  } else {
    answers_.mutable_ended()->set_job(job_);
  }
  answers_owed_ = static_cast<int>(children_.size()) + 1;
  for (Child& child : children_) {
    child.owes_answer = true;
    if (request.has_release()) child.lost_disk = false;
    if (child.channel) child.channel->send(request);
    if (!child.channel) answer_for_killed(child);
  }
  report_if_all_answered();
}

void LocalRanks::host_killed(const Fault& fault) {
  for (Child& child : children_) {
    if (child.host != fault.node) continue;
    child.lost_disk |= fault.disk != DiskFate::kKept;
    if (!fault.application) continue;
    stop(child);
    if (!is_durable_) {
      answer_for_killed(child);
    } else if (const Status started = start(child); !started) {
      report_(reply_of(started.error()));
    } else if (child.owes_answer) {
      child.channel->send(request_);
    }
  }
}

void LocalRanks::take_answer(Child& child, const AgentReply& answer) {
  if (!std::exchange(child.owes_answer, false)) return;
  if (answer.has_ended()) {
    merge_into(*answers_.mutable_ended(),
               survives_ ? ended_on(child.host.index(), answer.ended()) : answer.ended());
  }
  if (answer.has_prepared()) {
    // A confirmed file that is gone is a wrong answer, unless a fault took the whole disk.
    const uint64_t missing = child.lost_disk ? 0 : answer.prepared().missing_files();
    answers_.mutable_prepared()->set_wrong(answers_.prepared().wrong() + missing);
    merge_into(*answers_.mutable_prepared(), answer.prepared());
  }
  report_if_all_answered();
}

void LocalRanks::answer_for_killed(Child& child) {
  AgentReply answer;
  if (request_.has_release()) {
    Ended& ended = *answer.mutable_ended();
    ended.set_time(std::max(ticks_of(clock_now()), request_.release().time()));
    ended.set_failure_was_injected(true);
    *ended.mutable_failure() = failure_of(
        {ErrorCode::kPeerLost, fmt::format("rank {} lost its memory in the power cut of {}",
                                           child.rank, child.host.name())});
  }
  take_answer(child, answer);
}

void LocalRanks::report_if_all_answered() {
  if (--answers_owed_ == 0) report_(std::exchange(answers_, {}));
}

Usage LocalRanks::usage() const {
  Usage all = past_usage_;
  for (const Child& child : children_) {
    if (!child.process) continue;
    const Usage usage = child.process->usage();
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
