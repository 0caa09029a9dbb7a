#include "lab/sim/applications.h"

#include <fmt/core.h>

#include "core/collective/opening.h"
#include "core/collective/rank_records.h"
#include "core/collective/relief_choice.h"
#include "lab/sim/checking_storage.h"
#include "lab/sim/real_memory.h"
#include "lab/sim/roll_call_memory.h"
#include "lab/sim/watched_growth.h"

namespace weft::sim {
namespace {

// The rank whose memory says who takes part: one end of a send, or else the host's first.
int acting_rank(const Task& task, HostId host) {
  const Collective& call = task.collective;
  const Roster& roster = *task.roster;
  if (call.kind != CollectiveKind::kSend) return roster.ranks_of(roster.member_at(host)).front();
  return roster.host_of(call.root) == host ? call.root : call.peer;
}

}  // namespace

void Applications::add(std::shared_ptr<const Task> task, Instant now) {
  const int slot_bytes = context_.settings.slot_bytes();
  Running& running = running_[task->id] = {};
  std::erase(unsubmitted_, task->id);  // A file may be sent again under its old identity.
  running.call = ++calls_;
  running.entered = clock_.read(now);
  if (!task->durable) running.member = join(*task);
  if (task->durable) {
    const std::string path = source_path(*task);
    if (!disk_.open_source(path)) disk_.put_source(path, file_contents(*task));
  } else if (task->collective.kind == CollectiveKind::kRollCall) {
    prepare_roll_call(running, *task);
  } else if (context_.payloads == Payloads::kReal) {
    running.memory = std::make_unique<RealMemory>(*task, self_, slot_bytes);
  } else {
    running.memory = std::make_unique<CheckingStorage>(*task, self_, slot_bytes);
  }
  unsubmitted_.push_back(task->id);
  running.task = std::move(task);
}

std::shared_ptr<Applications::Member> Applications::join(const Task& task) {
  std::shared_ptr<Member>& member = members_[task.id.group];
  if (member == nullptr) member = std::make_shared<Member>(Member{mix(self_, ++members_made_)});
  return member;
}

RankRecord Applications::Member::record_of(int rank, const Roster& roster) {
  std::vector<uint64_t>& words = peers[rank];
  words.resize(peer_words(roster));
  return {rank, mix(incarnation, rank), words};
}

void Applications::prepare_roll_call(Running& running, const Task& task) {
  std::vector<RankRecord> ranks;
  for (const int rank : task.roster->ranks_of(task.roster->member_at(self_))) {
    ranks.push_back(running.member->record_of(rank, *task.roster));
  }
  auto memory = std::make_unique<RollCallMemory>(task, self_, context_.settings.slot_bytes(),
                                                 std::move(ranks));
  running.requesters = memory.get();
  running.memory = std::move(memory);
  running.member->has_roll_call = true;
}

bool Applications::awaits_opening(const Running& running) const {
  const OperationId& id = running.task->id;
  const auto first = running_.find({id.group, kOpeningSequence});
  return running.member != nullptr && running.member->has_roll_call && first != running_.end() &&
         waits_for_opening(id.sequence, first->second.task->collective);
}

void Applications::submit_to(Host& host, Instant now) {
  for (const OperationId& id : std::exchange(unsubmitted_, {})) {
    const auto found = running_.find(id);
    if (found->second.has_ended) {
      running_.erase(found);
    } else if (awaits_opening(found->second)) {
      unsubmitted_.push_back(id);
    } else if (found->second.member != nullptr && found->second.member->refusal) {
      complete(Completion{id, *found->second.member->refusal}, now);
    } else if (const auto& ranks = found->second.participants;
               ranks != nullptr && host.outcomes().succeeded_for(id) == ranks->own_incarnation()) {
      complete(Completion{id}, now);  // The last daemon died before its lanes had let go.
    } else {
      Running& running = found->second;
      if (running.last_progress) {
        running.entered = clock_.read(now);
        running.has_restarted_again = !running.last_progress->note_restart(clock_.read(now));
      } else {
        running.last_progress = {clock_.read(now)};
      }
      submit(running, host, now);
    }
  }
}

void Applications::submit(Running& running, Host& host, Instant now) {
  const Task& task = *running.task;
  if (task.durable) return send_file(running, host, now);
  ++submissions_;
  const Settings& settings = settings_for(task);
  const auto advise_relief = [this, &task, &host, has_resumed = running.relief.has_value()](
                                 const Relief& in_force, uint64_t bytes_reduced) {
    return advise(task, host, has_resumed, &in_force, bytes_reduced);
  };
  if (!running.relief && may_relieve(task.collective, *task.roster, settings)) {
    running.relief = advise(task, host, false);
  }
  Result<Schedule> schedule = plan_part(running, settings);
  if (!schedule) {
    complete(Completion{task.id, schedule.error()}, now);
    return;
  }
  const RankRecord rank = running.member->record_of(acting_rank(task, self_), *task.roster);
  const size_t shared_epochs = std::exchange(running.shared_epochs, Relief::kMostEpochs);
  running.deliveries.resize(schedule->outgoing_words());
  carry_over_deliveries(*schedule, shared_epochs, running.deliveries);
  running.participants =
      std::move(*make_participants(task.collective, *task.roster, {&rank, 1}, running.deliveries));
  Request request{
      .id = task.id,
      .description = describe(task.collective, *task.roster),
      .hosts = task.roster->hosts(),
      .schedule = std::move(*schedule),
      .timeout = task.timeout,
      .growth = running.growth.get(),
      .relief = running.relief,
      .advise_relief = advise_relief,
      .participants = running.participants.get(),
      .requesters = running.requesters,
      .last_progress = running.last_progress,
      .keep_progress = [&running](Instant at) { running.last_progress->follow({at}); },
      .has_restarted_again = running.has_restarted_again,
      .suspect = running.suspect,
      .keep_suspect = [&running](const auto& suspect) { running.suspect = suspect; },
      .entry = {.job = task.job_name, .first_at = running.entered, .last_at = running.entered}};
  request.storage = &running.memory->attach(request.schedule, shared_epochs);
  if (context_.watcher != nullptr && request.growth != nullptr) {
    running.watched_growth = std::make_unique<WatchedGrowth>(
        *request.growth, std::bind_front(&Watcher::grown, context_.watcher, self_, task.id));
    request.growth = running.watched_growth.get();
  }
  if (context_.watcher != nullptr) context_.watcher->submitted(self_, request, now);
  host.submit(std::move(request), clock_.read(now));
}

Result<Schedule> Applications::plan_part(Running& running, const Settings& usual) const {
  const Task& task = *running.task;
  std::optional<Settings> own;
  if (task.slicing) own.emplace(usual).slicing = *task.slicing;
  // Only a host whose ranks have read the roll starts the next collective, which so confirms it.
  const bool confirms_roll =
      running.member->has_roll_call && task.id.sequence == kOpeningSequence + 1;
  Result<CallPlan> plan = plan_call(task.collective, *task.roster, self_, own ? *own : usual,
                                    running.relief.value_or(Relief()),
                                    confirms_roll ? Finish::kOnceAllAgree : Finish::kAlone);
  if (!plan) return plan.error();
  running.growth = std::move(plan->growth);
  return std::move(plan->schedule);
}

const Settings& Applications::settings_for(const Task& task) const {
  const auto own = task.other_settings.find(self_);
  return own != task.other_settings.end() ? own->second : context_.known_settings();
}

Relief Applications::advise(const Task& task, const Host& host, bool has_resumed,
                            const Relief* in_force, uint64_t bytes_reduced) {
  if (task.opinions.empty()) {
    const ReliefChoice view{task.collective, *task.roster,       settings_for(task),
                            self_,           host.link_states(), host.plane_views()};
    return in_force != nullptr ? view.revised(*in_force, bytes_reduced) : view.at_start();
  }
  const uint64_t occasion = mix(submissions_, host.link_states().size());
  const size_t choices = task.opinions.size() - (has_resumed ? 0 : 1);
  return task.opinions[mix(mix(task.data_seed, self_), occasion) % choices];
}

void Applications::replan(const OperationId& id, const Relief& relief, Host& host, Instant now) {
  Running& running = running_.at(id);
  running.shared_epochs = relief.epochs_shared_with(running.relief.value());
  running.relief = relief;
  if (context_.watcher != nullptr) context_.watcher->replanned(self_, id, now);
  submit(running, host, now);
}

void Applications::send_file(Running& running, Host& host, Instant now) {
  const Task& task = *running.task;
  const FileAction action = task.id.sequence == kSendFile     ? FileAction::kSend
                            : task.id.sequence == kCancelFile ? FileAction::kCancel
                                                              : FileAction::kQuery;
  FileRequest request{.id = task.id.group,
                      .receiver = task.roster->host_of(1),
                      .source = action == FileAction::kSend ? source_path(task) : "",
                      .name = file_name(task),
                      .timeout = task.timeout,
                      .action = action,
                      .was_given_up = [this, id = task.id] {
                        const auto found = running_.find(id);
                        return found == running_.end() || found->second.has_ended;
                      }};
  const auto keep_in = [this, id = task.id](auto field) {
    return [this, id, field](const auto& value) {
      if (running_.contains(id)) running_.at(id).*field = value;
    };
  };
  request.receiver_key = running.receiver_key;
  request.note_receiver_key = keep_in(&Running::receiver_key);
  request.turn = running.turn;
  request.note_turn = keep_in(&Running::turn);
  const Status taken = host.files().send(request, clock_.read(now));
  if (!taken) complete(FileCompletion{request.id, taken, action}, now);
}

void Applications::complete(const FileCompletion& completion, Instant now) {
  const uint64_t question = completion.action == FileAction::kCancel ? kCancelFile : kAskAboutFile;
  const auto found =
      running_.find({completion.id, completion.action == FileAction::kSend ? kSendFile : question});
  if (found == running_.end()) return;  // The daemon resumed it, and nobody waits any more.
  if (!std::exchange(found->second.has_ended, true)) {
    endings_.push_back({.task = found->second.task,
                        .host = self_,
                        .time = now,
                        .status = completion.status,
                        .phase = completion.progress.phase});
  }
  running_.erase(found);
}

void Applications::complete(const Completion& completion, Instant now) {
  if (context_.watcher != nullptr) context_.watcher->completed(self_, completion, now);
  const auto found = running_.find(completion.id);
  WEFT_CHECK(found != running_.end());
  if (found->second.task->collective.kind == CollectiveKind::kRollCall && !completion.status) {
    found->second.member->refusal = completion.status.error();
  }
  end(found->second, completion.status, now);
  running_.erase(found);
}

void Applications::end(Running& running, Status status, Instant now) {
  if (std::exchange(running.has_ended, true)) return;
  Ending ending{running.task, self_, now, std::move(status)};
  if (ending.status && running.memory) {
    ending.flaw = running.memory->find_flaw();
    ending.inexact_outputs = running.memory->inexact_outputs();
  }
  if (ending.flaw) ending.flaw = fmt::format("host{}: {}", self_, *ending.flaw);
  endings_.push_back(std::move(ending));
}

void Applications::daemon_died() {
  unsubmitted_.clear();
  for (const auto& [id, running] : running_) unsubmitted_.push_back(id);
  // The library repeats requests in the order of their calls, which matters among those to one
  // name.
  for (auto one = unsubmitted_.begin(); one != unsubmitted_.end(); ++one) {
    if (!running_.at(*one).task->durable) continue;
    for (auto other = one + 1; other != unsubmitted_.end(); ++other) {
      const Running& first = running_.at(*one);
      const Running& second = running_.at(*other);
      if (second.task->durable && second.call < first.call &&
          file_name(*second.task) == file_name(*first.task)) {
        std::iter_swap(one, other);
      }
    }
  }
}

void Applications::lose_memory(Instant now) {
  const Error error{ErrorCode::kPeerLost,
                    fmt::format("host{} lost power, and with it its ranks' memory", self_), self_};
  for (auto& [id, running] : running_) {
    if (!running.task->durable) end(running, error, now);
    running.turn.clear();
  }
  members_.clear();
}

void Applications::leave(GroupId group) {
  members_.erase(group);
}

void Applications::crash(GroupId group, Instant now) {
  const Error error{ErrorCode::kPeerLost, fmt::format("the ranks on host{} crashed", self_), self_};
  for (auto& [id, running] : running_) {
    if (id.group == group) end(running, error, now);
  }
  leave(group);
}

Instant Applications::give_up(Instant away_since, Instant now) {
  Instant next = kNever;
  for (auto& [id, running] : running_) {
    if (running.has_ended) continue;
    running.waiting_since = std::max(std::min(running.waiting_since, now), away_since);
    const Instant limit = running.waiting_since + running.task->timeout;
    if (limit > now) {
      next = std::min(next, limit);
      continue;
    }
    const std::string message = fmt::format("the daemon of host{} is not running", self_);
    end(running, Error{ErrorCode::kUnavailable, message, self_}, now);
  }
  return next;
}

}  // namespace weft::sim
