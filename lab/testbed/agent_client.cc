#include "lab/testbed/agent_client.h"

#include <fmt/format.h>

#include <algorithm>

namespace weft::testbed {
namespace {

constexpr Duration kCallAgainAfter = 100ms;
constexpr int kMostSilentSeconds = 30;
constexpr int kClockSamples = 12;

AgentRequest heartbeat() {
  AgentRequest order;
  order.mutable_heartbeat();
  return order;
}

}  // namespace

AgentClient::AgentClient(EventLoop& loop, const Cluster& cluster, const FabricKey& token)
    : loop_(loop),
      cluster_(cluster),
      token_(token),
      machines_(cluster.machines().size()),
      heartbeat_(loop, [this] { beat(); }) {
  heartbeat_.set(clock_now() + 1s);
}

Status AgentClient::connect(Duration patience, bool all_or_none) {
  const Instant give_up = clock_now() + patience;
  Instant next_call = clock_now();
  while (!missing().empty() && clock_now() < give_up) {
    if (clock_now() >= next_call) {
      for (int machine = 0; machine < size(); ++machine) dial(machine);
      next_call = clock_now() + kCallAgainAfter;
    }
    if (Status status = wait(next_call); !status) return status;
  }
  std::vector<std::string> names = missing();
  for (Remote& remote : machines_) {
    if (remote.channel && !remote.channel->is_trusted()) remote.channel.reset();
  }
  if (names.empty() || (!all_or_none && std::ssize(names) < size())) return {};
  const size_t count = names.size();
  names.resize(std::min<size_t>(count, 3));
  return Error{ErrorCode::kUnavailable,
               fmt::format("cannot reach {} of {} machines of the fabric in {}: {}; start it with "
                           "`weft up`, or with `weft start` on each machine",
                           count, size(), cluster_.directory().string(), fmt::join(names, ", "))};
}

std::vector<std::string> AgentClient::missing() const {
  std::vector<std::string> names;
  for (int machine = 0; machine < size(); ++machine) {
    const Remote& remote = machines_[machine];
    if (remote.channel && remote.channel->is_trusted()) continue;
    names.push_back(fmt::format("{} ({})", name_of(machine), remote.trouble));
  }
  return names;
}

void AgentClient::adopt(Descriptor socket) {
  shares_our_clock_ = true;
  open(0, std::move(socket));
}

void AgentClient::dial(int machine) {
  if (machines_[machine].channel) return;
  const Address address = cluster_.launcher_address(machine);
  Descriptor socket(::socket(address.family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (::connect(socket.get(), address.raw(), address.size()) != 0 && errno != EINPROGRESS) {
    machines_[machine].trouble = std::strerror(errno);
    return;
  }
  open(machine, std::move(socket));
}

void AgentClient::open(int machine, Descriptor socket) {
  machines_[machine].channel = std::make_unique<Channel>(
      loop_, std::move(socket), Channel::Side::kCaller, token_,
      Channel::Handlers{
          parsing<AgentReply>([this, machine](auto& report) { hear(machine, report); }),
          [this, machine](const std::string& reason) { lose(machine, reason); }});
  send(machine, heartbeat());
}

void AgentClient::lose(int machine, const std::string& reason) {
  Remote& remote = machines_[machine];
  if (remote.channel->is_trusted()) {
    fail(
        {ErrorCode::kPeerLost, fmt::format("lost {}: {}; see whether `weft start` still runs there",
                                           name_of(machine), reason)});
  }
  remote.trouble = remote.channel->has_answered() ? "it refused the token; give it the same files"
                                                  : "not running";
  remote.channel.reset();
}

void AgentClient::hear(int machine, const AgentReply& report) {
  Remote& remote = machines_[machine];
  remote.silent_seconds = 0;
  if (report.has_failure()) {
    Error error = error_of(report.failure());
    if (size() > 1) error.message = name_of(machine) + ": " + error.message;
    fail(std::move(error));
  } else if (report.has_time()) {
    remote.clock.add_sample(remote.asked_time, instant_of(report.time()), clock_now());
    if (--remote.samples_wanted > 0) ask_time(machine);
  } else if (report.has_prepared() || report.has_ended()) {
    if (listener_) listener_(machine, report);
  } else if (!report.has_heartbeat()) {
    remote.answer = report;
  }
}

void AgentClient::send(int machine, const AgentRequest& order) {
  if (machines_[machine].channel) machines_[machine].channel->send(order);
}

void AgentClient::send_all(const AgentRequest& order) {
  for (int machine = 0; machine < size(); ++machine) send(machine, order);
}

Result<std::vector<AgentReply>> AgentClient::call_all(const AgentRequest& order) {
  send_all(order);
  std::vector<AgentReply> answers;
  for (Remote& remote : machines_) {
    while (remote.channel && !remote.answer && status_) (void)wait();
    answers.push_back(std::exchange(remote.answer, std::nullopt).value_or(AgentReply()));
  }
  if (!status_) return status_.error();
  return answers;
}

Status AgentClient::measure_clocks() {
  if (shares_our_clock_) return status_;
  for (int machine = 0; machine < size(); ++machine) {
    machines_[machine].clock.begin_measurement();
    machines_[machine].samples_wanted = kClockSamples;
  }
  // A few at a time, lest the answers queue here and lengthen each other's round trips.
  constexpr int kAtOnce = 8;
  for (int machine = 0; machine < size() + kAtOnce && status_; ++machine) {
    while (machine >= kAtOnce && machines_[machine - kAtOnce].samples_wanted > 0 && status_) {
      (void)wait();
    }
    if (machine < size()) ask_time(machine);
  }
  return status_;
}

void AgentClient::ask_time(int machine) {
  AgentRequest order;
  order.mutable_get_time();
  machines_[machine].asked_time = clock_now();
  send(machine, order);
}

Duration AgentClient::largest_clock_error() const {
  Duration largest{};
  for (const Remote& remote : machines_) largest = std::max(largest, remote.clock.largest_error());
  return largest;
}

Status AgentClient::wait(Instant deadline) {
  if (status_) loop_.run_once(deadline);
  return status_;
}

void AgentClient::fail(Error error) {
  if (status_) status_ = std::move(error);
}

// Beats are counted instead of time, so that a stall of our own is not held against a share.
void AgentClient::beat() {
  for (int machine = 0; machine < size(); ++machine) {
    Remote& remote = machines_[machine];
    if (!remote.channel || !remote.channel->is_trusted()) continue;
    send(machine, heartbeat());
    if (++remote.silent_seconds > kMostSilentSeconds) {
      lose(machine, fmt::format("it has been silent for {} s", kMostSilentSeconds));
    }
  }
  heartbeat_.set(clock_now() + 1s);
}

std::string AgentClient::name_of(int machine) const {
  return fmt::format("machine {} at {}", machine, cluster_.launcher_address(machine).text());
}

}  // namespace weft::testbed
