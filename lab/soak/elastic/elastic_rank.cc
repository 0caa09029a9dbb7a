#include "lab/soak/elastic/elastic_rank.h"

#include <fmt/format.h>
#include <sys/socket.h>

#include "client/step.h"
#include "core/membership/succession.h"
#include "lab/soak/draws.h"

namespace weft::soak {

ElasticRank::ElasticRank(World world, std::optional<int> first_rank, uint64_t seed)
    : world_(std::move(world)), random_(seed), fiber_([this, first_rank] { live(first_rank); }) {
  const auto connect = [this] {
    Result<Descriptor> socket = world_.daemon.connect();
    if (socket) socket_ = socket->get();
    return socket;
  };
  client_ = std::move(*clients::Client::make({}, {.connect = connect,
                                                  .now = [this] { return world_.node.now(); },
                                                  .draw = [this] { return random_.next(); },
                                                  .yield = [this] { fiber_.yield(); }}));
}

void ElasticRank::take_turn() {
  if (is_over()) return;
  if (random_.chance(0.2)) client_->watch_daemon();
  if (!client_->has_met_daemon()) return;
  if (random_.chance(0.3)) client_->drive_calls();
  if (random_.chance(0.6)) fiber_.resume();
  if (group_ != nullptr) {
    const std::shared_ptr<clients::Membership> group = group_->latest();
    if (std::exchange(last_key_, group->key) != group->key) {
      world_.trace(fmt::format("is rank {} of {}", group->rank, fmt::join(group->hosts, ",")));
      world_.history.note_group(*group);
    }
    if (world_.history.has_absentee(*group)) last_beside_absentee_ = world_.node.now();
  }
  if (!fiber_.has_ended()) return;
  excuse();
  group_.reset();
  client_.reset();
}

void ElasticRank::kill() {
  if (is_over()) return;
  excuse();
  is_dead_ = true;
  world_.trace("is killed");
  if (client_->has_socket()) shutdown(socket_, SHUT_RDWR);
}

void ElasticRank::excuse() {
  is_excused_ = true;
  world_.history.excuse(name_);
}

void ElasticRank::pause(Duration longest) {
  const Instant end = world_.node.now() + scaled(longest, random_.unit());
  while (world_.node.now() < end) fiber_.yield();
}

void ElasticRank::reach(Stage stage) {
  if (!world_.faults.strikes_at(stage, world_.node.now())) return;
  if (stage == Stage::kStarted) world_.history.note_absentee(name_);
  kill();
  fiber_.yield();
}

// It goes on only once the checker knows all the founders' names.
Result<std::shared_ptr<clients::Membership>> ElasticRank::found(int rank) {
  ElasticJob& job = world_.job;
  const Incarnation own = random_.next() | uint64_t{1} << 63;
  name_ = own | 1;
  if (is_excused_) excuse();
  world_.history.note_founder(job.key, job.first_hosts.size(), rank, name_);
  ++job.founders_started;
  reach(Stage::kStarted);
  auto joined = client_->join(job.key, rank, job.first_hosts, job.timeout,
                              {{own, [](clients::Membership&) { return Status(); }}});
  reach(Stage::kJoined);
  while (job.founders_started < job.first_hosts.size()) fiber_.yield();
  return joined;
}

void ElasticRank::live(std::optional<int> first_rank) {
  ElasticJob& job = world_.job;
  const auto joined = first_rank ? found(*first_rank) : rejoin();
  if (!joined) return world_.trace("cannot join: " + joined.error().message);
  group_ = std::make_unique<clients::Lineage>(*client_, clients::GroupPlace{*joined});
  world_.history.note_group(**joined);
  if (first_rank && job.begins_with_barrier) {
    called_at_ = world_.node.now();
    // A founder's loss may fail it, which the first step makes up for.
    const Status met = pass_barrier(*client_, *joined);
    if (!met && world_.history.is_sound(**joined)) {
      world_.history.report("progress with a majority",
                            "sound founders have not met: " + met.error().message);
    }
  }
  while (true) {
    job.steps_begun = std::max(job.steps_begun, step_ + 1);
    if (!persist([this] { return make_step(); })) return;
    ++steps_made_;
    if (++step_ >= job.steps) return;
    pause(job.longest_pause);
    if (job.has_plain_calls && step_ % 2 == 0) make_plain_call();
    if (!admit_applicants()) return;
  }
}

// Most ranks that find no majority call again.
Status ElasticRank::persist(const std::function<Status()>& call) {
  while (true) {
    Status status = timed(call);
    if (status) return status;
    if (random_.chance(0.5)) call_otherwise_after(status.error());
    if (status.error().code != ErrorCode::kTimedOut || !random_.chance(0.7)) return status;
    if (world_.job.has_plain_calls && group_->membership()->failure) make_plain_call();
  }
}

// A rank whose step may yet count must be refused any other vote. One that is out may call what it
// likes, and the others' checks show that this harms nobody.
void ElasticRank::call_otherwise_after(const Error& error) {
  const bool is_out = error.code == ErrorCode::kExcluded;
  if (!is_out && !group_->begin_change()->step_in_doubt()) return;
  const auto shrink = [this]() -> Status {
    uint64_t least_held = 0;
    const auto place = group_->shrink(step_, {}, least_held);
    return place ? Status() : place.error();
  };
  const auto admit = [this] { return group_->admit({{host(), random_.next() & ~kKnowsUs}}); };
  const int choice = between(random_, 0, is_out ? 3 : 1);
  if (choice == 2) return make_plain_call();
  called_at_ = world_.node.now();
  const Status status = choice == 0 ? shrink() : choice == 1 ? admit() : make_step();
  called_at_ = kNever;
  if (!is_out && (status || status.error().code != ErrorCode::kInvalid)) {
    world_.history.report("one outcome", fmt::format("step {} was passed over in doubt", step_));
  }
}

Status ElasticRank::timed(const std::function<Status()>& call) {
  called_at_ = world_.node.now();
  Status status = call();
  called_at_ = kNever;
  if (status) return status;
  ++errors_;
  world_.trace(fmt::format("in step {}: {}", step_, status.error().message));
  if (!may_fail()) {
    world_.history.report(
        "progress with a majority",
        fmt::format("host{} is sound, but was told: {}", host(), status.error().message));
  }
  return status;
}

Result<std::shared_ptr<clients::Membership>> ElasticRank::rejoin() {
  ElasticJob& job = world_.job;
  const Incarnation ticket = client_->draw_ticket().incarnation;
  name_ = ticket | 1;
  if (is_excused_) excuse();
  job.applicants[host()].push_back({host(), ticket});
  reach(Stage::kHasTicket);
  while (!job.answers.contains(ticket)) fiber_.yield();
  const ElasticJob::Answer& answer = job.answers.at(ticket);
  if (!answer.invitation) return Error{ErrorCode::kRefused, "the group has had no room"};
  step_ = answer.step;
  reach(Stage::kInvited);
  auto joined = client_->join_as_newcomer(*answer.invitation);
  reach(Stage::kAccepted);
  return joined;
}

// The first rank to come fixes the list: all ranks of as many hosts as the group can take.
bool ElasticRank::admit_applicants() {
  ElasticJob& job = world_.job;
  const bool is_first = !job.admitted_before.contains(step_);
  std::vector<membership::Newcomer>& list = job.admitted_before[step_];
  std::erase_if(job.applicants, [&](const auto& entry) {
    const auto& ranks = entry.second;
    std::vector<membership::Newcomer> longer = list;
    longer.insert(longer.end(), ranks.begin(), ranks.end());
    const bool fits = is_first &&
                      std::ssize(ranks) == std::ranges::count(job.first_hosts, entry.first) &&
                      check_newcomers(longer, group_->membership()->roster, client_->shape()).ok();
    if (fits) list = longer;
    return fits;
  });
  if (is_first && list.empty() && job.admits_absentees && step_ % 4 == 2) {
    list.push_back({host(), random_.next() & ~kKnowsUs});
    world_.history.note_absentee(list.back().incarnation | 1);
  }
  if (list.empty()) return true;

  Status admitted;
  const Status stays = persist([&] {
    admitted = group_->admit(list);
    // A group that has shrunk meanwhile may be too small for them.
    const bool goes_on = admitted || admitted.error().code == ErrorCode::kInvalid;
    return goes_on ? Status() : admitted;
  });
  if (!stays) return false;
  reach(Stage::kHasAdmitted);
  ElasticJob::Answer answer{.step = step_};
  if (admitted) answer.invitation = group_->invitation();
  for (const membership::Newcomer& each : list) job.answers.emplace(each.incarnation, answer);
  return true;
}

// It may fail, which the next step makes up for. But it must never meet another call of the others.
void ElasticRank::make_plain_call() {
  const std::shared_ptr<clients::Membership> group = group_->membership();
  tensor_.assign(1 + world_.job.count / 8, -static_cast<float>(step_));
  const auto call = client_->start(group, sum_of(tensor_, tensor_.data()));
  if (!call) return;
  called_at_ = world_.node.now();
  client_->wait(**call, kNever);
  called_at_ = kNever;
  const uint64_t expected = client_->release(**call) ? step_ * group->hosts.size() : step_;
  if (std::ranges::count(tensor_, -static_cast<float>(expected)) != std::ssize(tensor_)) {
    world_.history.report("right answers",
                          fmt::format("a plain call before step {} is wrong", step_));
  }
}

Status ElasticRank::make_step() {
  tensor_.resize(world_.job.count);
  for (size_t index = 0; index < tensor_.size(); ++index) {
    tensor_[index] = input_of(name_, step_, index);
  }
  const Result<StepResult> result = world_.job.grace ? step_by_hand() : step_by_library();
  if (!result) return result.error();
  world_.trace(fmt::format("has step {}, of {} tensors", step_, result->contributors.size()));
  world_.history.note_step(world_.job.key, step_, name_, *result);
  return {};
}

clients::Call ElasticRank::sum_of(std::span<const float> input, float* output) const {
  return std::move(*make_call({.algorithm = world_.job.algorithm, .count = input.size()},
                              input.data(), output, false, *group_->membership()));
}

// In place, and in two parts, of which one may end while the other fails.
Result<StepResult> ElasticRank::step_by_library() {
  const std::vector<RankName> ranks = world_.history.names_in(*group_->membership());
  const std::span head = std::span(tensor_).first(1 + tensor_.size() / 8);
  const std::span tail = std::span(tensor_).subspan(head.size());
  std::vector calls{sum_of(head, head.data()), sum_of(tail, tail.data())};
  StepResult result;
  copy_ = name_;
  if (world_.job.has_broadcasts) {
    const Collective broadcast{.kind = CollectiveKind::kBroadcast,
                               .count = sizeof copy_ / sizeof(float),
                               .root = static_cast<int>(mix(step_) % ranks.size())};
    calls.insert(calls.begin(),
                 *make_call(broadcast, &copy_, &copy_, false, *group_->membership()));
    result.root = ranks[broadcast.root];
  }
  const std::vector<float> input = tensor_;
  const auto fates = clients::make_step(*group_, std::move(calls));
  result.ranks_after = world_.history.names_in(*group_->membership());
  if (!fates) {
    if (copy_ != name_ || tensor_ != input) {
      world_.history.report("one outcome", "a step that failed has changed its inputs");
    }
    if (result.root == 0 || fates.error().code != ErrorCode::kPeerLost) return fates.error();
    return result;
  }
  for (size_t rank = 0; rank < ranks.size(); ++rank) {
    if (fates->at(rank) != WEFT_LOST) result.contributors.push_back(ranks[rank]);
  }
  result.sum = tensor_;
  if (result.root != 0) result.copy = copy_;
  return result;
}

Result<StepResult> ElasticRank::step_by_hand() {
  while (true) {
    const std::shared_ptr<clients::Membership> group = group_->membership();
    const std::vector<RankName> ranks = world_.history.names_in(*group);
    sum_.resize(tensor_.size());
    if (const auto call = client_->start(group, sum_of(tensor_, sum_.data()))) {
      client_->wait(**call, kNever);
      holds_sum_ |= client_->release(**call).ok();
    }
    uint64_t held = holds_sum_ ? step_ + 1 : step_;
    if (held == step_ || !pass_barrier(*client_, group)) {
      Result<clients::GroupPlace> place = group_->shrink(uint64_t{held}, world_.job.grace, held);
      if (!place) return place.error();
      group_ = std::make_unique<clients::Lineage>(*client_, std::move(*place));
      client_->leave(*group);
    }
    holds_sum_ = false;
    if (held <= step_) continue;
    return StepResult{.contributors = ranks, .sum = sum_};
  }
}

}  // namespace weft::soak
