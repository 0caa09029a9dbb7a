#include "lab/testbed/agent_client.h"

#include <fmt/format.h>

#include <algorithm>

namespace weft::testbed {
namespace {

constexpr Duration kRedialAfter = 100ms;
constexpr int kMostSilentSeconds = 30;
constexpr int kClockSamples = 12;

AgentRequest heartbeat() {
  AgentRequest request;
  request.mutable_heartbeat();
  return request;
}

}  // namespace

AgentClient::AgentClient(EventLoop& loop, const Cluster& cluster, const FabricKey& token)
    : loop_(loop),
      cluster_(cluster),
      token_(token),
      machines_(cluster.machines().size()),
      heartbeat_(loop, [this] { send_heartbeats(); }) {
  heartbeat_.set(clock_now() + 1s);
}

Status AgentClient::connect(Duration timeout, bool all_or_none) {
  const Instant give_up = clock_now() + timeout;
  Instant next_dial = clock_now();
  while (!missing().empty() && clock_now() < give_up) {
    if (clock_now() >= next_dial) {
      for (int machine = 0; machine < size(); ++machine) dial(machine);
      next_dial = clock_now() + kRedialAfter;
    }
    if (Status status = wait(next_dial); !status) return status;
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
    if (is_connected(machine)) continue;
    names.push_back(fmt::format("{} ({})", name_of(machine), machines_[machine].why_missing));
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
    machines_[machine].why_missing = std::strerror(errno);
    return;
  }
  open(machine, std::move(socket));
}

void AgentClient::open(int machine, Descriptor socket) {
  machines_[machine].channel = std::make_unique<Channel>(
      loop_, std::move(socket), std::make_unique<TlsSession>(TlsSession::Side::kClient, token_),
      Channel::Handlers{
          parsing<AgentReply>([this, machine](auto& reply) { receive(machine, reply); }),
          [this, machine](const std::string& reason) { lose(machine, reason); }});
  send(machine, heartbeat());
}

void AgentClient::lose(int machine, const std::string& reason) {
  Remote& remote = machines_[machine];
  remote.samples_wanted = 0;
  if (remote.channel->is_trusted() && notice_loss_ && !has_hosts(machine)) {
    notice_loss_(fmt::format("lost {}: {}; carrying on without it", name_of(machine), reason));
  } else if (remote.channel->is_trusted()) {
    fail(
        {ErrorCode::kPeerLost, fmt::format("lost {}: {}; see whether `weft start` still runs there",
                                           name_of(machine), reason)});
  }
  remote.why_missing = remote.channel->has_answered()
                           ? "it refused the token; give it the same files"
                           : "not running";
  remote.channel.reset();
}

void AgentClient::receive(int machine, const AgentReply& reply) {
  Remote& remote = machines_[machine];
  remote.silent_seconds = 0;
  if (reply.has_failure()) {
    Error error = error_of(reply.failure());
    if (size() > 1) error.message = name_of(machine) + ": " + error.message;
    fail(std::move(error));
  } else if (reply.has_time()) {
    remote.clock.add_sample(remote.asked_time, instant_of(reply.time()), clock_now());
    if (--remote.samples_wanted > 0) ask_time(machine);
  } else if (reply.has_prepared() || reply.has_ended()) {
    if (listener_) listener_(machine, reply);
  } else if (!reply.has_heartbeat()) {
    remote.answer = reply;
  }
}

void AgentClient::send(int machine, const AgentRequest& request) {
  if (machines_[machine].channel) machines_[machine].channel->send(request);
}

void AgentClient::send_all(const AgentRequest& request) {
  for (int machine = 0; machine < size(); ++machine) send(machine, request);
}

Result<std::vector<AgentReply>> AgentClient::call_all(const AgentRequest& request, int first) {
  for (int machine = first; machine < size(); ++machine) send(machine, request);
  std::vector<AgentReply> answers;
  for (int machine = first; machine < size(); ++machine) answers.push_back(await_answer(machine));
  if (!status_) return status_.error();
  return answers;
}

Result<AgentReply> AgentClient::call(int machine, const AgentRequest& request) {
  send(machine, request);
  AgentReply answer = await_answer(machine);
  if (!status_) return status_.error();
  return answer;
}

AgentReply AgentClient::await_answer(int machine) {
  Remote& remote = machines_[machine];
  while (remote.channel && !remote.answer && status_) (void)wait();
  return std::exchange(remote.answer, std::nullopt).value_or(AgentReply());
}

bool AgentClient::is_connected(int machine) const {
  return machines_[machine].channel && machines_[machine].channel->is_trusted();
}

bool AgentClient::has_hosts(int machine) const {
  return std::ranges::any_of(cluster_.machines()[machine].nodes, &NodeId::is_host);
}

Status AgentClient::measure_clocks() {
  if (shares_our_clock_) return status_;
  for (int machine = 0; machine < size(); ++machine) {
    machines_[machine].clock.begin_measurement();
    machines_[machine].samples_wanted = is_connected(machine) ? kClockSamples : 0;
  }
  // Only a few machines at a time: replies that queued here would lengthen the round trips.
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
  AgentRequest request;
  request.mutable_get_time();
  machines_[machine].asked_time = clock_now();
  send(machine, request);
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

// Silence is counted in heartbeats sent, not in elapsed time. Otherwise a pause of this process
// would make every agent look dead.
void AgentClient::send_heartbeats() {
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
