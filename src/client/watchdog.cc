// A client's connection: connecting, watching the daemon, reconnecting after a restart, closing.

#include <fmt/core.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <cstdlib>
#include <future>
#include <thread>

#include "client/client.h"
#include "io/clock.h"
#include "io/local_socket.h"
#include "io/thread.h"

namespace weft::clients {
namespace {

constexpr Duration kLongestGreeting = 10s;
constexpr Duration kPlaceGlance = 10ms;
constexpr Duration kFirstRetryDelay = 1ms;
constexpr Duration kLongestRetryDelay = 50ms;

// Giving up on the daemon fails the whole client, so it takes this long even under short timeouts.
constexpr Duration kShortestFreeze = 1s;

void await(std::span<pollfd> descriptors, Duration at_most) {
  const timespec timeout = to_timespec(at_most);
  ppoll(descriptors.data(), descriptors.size(), &timeout, nullptr);
}

// The allocator gives a thread its heap at its first request. That could otherwise come when the
// process may have no more memory, and the thread has no caller to whom it could report that.
template <typename Work>
std::thread start_with_heap(Work work) {
  constexpr size_t kBytes = 64 << 10;
  const auto has_heap = std::make_shared<std::promise<void>>();
  std::thread thread = start_without_signals([work, has_heap] {
    void* volatile block = std::malloc(kBytes);
    std::free(block);
    has_heap->set_value();
    work();
  });
  has_heap->get_future().wait();
  return thread;
}

std::string remedy(const DaemonLink& silent) {
  if (silent.is_up()) return "wake or restart it, and connect again";
  if (!silent.is_same_user()) return "this process has changed its user, so it must connect again";
  if (silent.refusal()) return *silent.refusal();
  return "start it again, and form a new group";
}

}  // namespace

Result<std::unique_ptr<Client>> Client::make(const std::filesystem::path& socket,
                                             Surroundings surroundings) {
  occupy_standard_descriptors();
  Result<Arena> arena = Arena::create();
  if (!arena) return arena.error();
  std::unique_ptr<Client> client(new Client(std::move(*arena), socket, std::move(surroundings)));
  if (!client->doorbell_.is_open()) return system_error("cannot make an eventfd");
  return client;
}

Result<std::unique_ptr<Client>> Client::connect(const std::filesystem::path& socket, Need need) {
  // Absolute, since the application may have changed directory by the time we reconnect.
  const std::filesystem::path path = std::filesystem::absolute(socket);
  Result<std::unique_ptr<Client>> made = make(path, {[path] { return connect_to(path); }});
  if (!made) return made;
  std::unique_ptr<Client> client = std::move(*made);
  const Status met = client->meet_daemon();
  if (need == Need::kSpare && (client->link_.refusal() || client->arena_.table().is_crowded != 0)) {
    return Error{ErrorCode::kRefused,
                 client->link_.refusal().value_or("the daemon has no place to spare")};
  }
  if (!met) return met.error();
  client->arena_.use_threads();
  client->watchdog_ = start_with_heap([self = client.get()] { self->run_watchdog(); });
  client->progress_ = start_with_heap([self = client.get()] { self->run_progress(); });
  return client;
}

Client::Client(Arena arena, const std::filesystem::path& socket, Surroundings surroundings)
    : surroundings_(std::move(surroundings)),
      arena_(std::move(arena)),
      link_(socket, arena_.file(), arena_.table().messages),
      doorbell_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {}

Client::~Client() {
  std::unique_lock lock(mutex_);
  is_closing_ = is_exiting_ = true;
  while (!memberships_.empty()) depart(*std::shared_ptr(memberships_.begin()->second), lock);
  lock.unlock();
  arena_.table().doorbell.wake_all();
  if (progress_.joinable()) progress_.join();
  for (std::thread& each : stand_ins_) each.join();
  lock.lock();
  end_all_calls(lock);
  lock.unlock();
  arena_.table().doorbell.wake_all();
  if (notifier_ != nullptr) notifier_->finish();
  save_outcomes(/*with_successes=*/true);
  await_delivery_of_files(kNever);
  lock.lock();
  is_stopping_ = true;
  wake_watchdog();
  lock.unlock();
  if (watchdog_.joinable()) watchdog_.join();
  if (link_.is_up()) declare_all_left();
  report_lost_sends();
}

// No Leave is sent for the groups that remain, since other threads may yet ask about them.
void Client::prepare_exit() {
  std::unique_lock lock(mutex_);
  is_exiting_ = true;
  for (const auto& [number, membership] : memberships_) abort_if_unfinished(*membership);
  declare_all_left();
  for (const auto& [number, membership] : std::map(memberships_)) {
    release_buffers(*membership, lock);
  }
  lock.unlock();
  save_outcomes(/*with_successes=*/true);
}

// If even the ring has had no room for an abort, the ranks count as dead, which also fails the
// group.
void Client::declare_all_left() {
  arena_.table().has_left_all = link_.has_unsent_abort() ? 0 : 1;
}

void Client::accept(const Welcome& welcome) {
  welcome_ = welcome;
  note_folder_of_intents();
  round_trip_ = arena_.table().round_trip;
  const auto& name = arena_.table().host_name;
  name_.assign(name.begin(), std::ranges::find(name, '\0'));
}

Status Client::meet_daemon() {
  if (Status opened = link_.open(surroundings_.connect); !opened) return opened;
  const Instant deadline = clock_now() + kLongestGreeting;
  for (Instant now = clock_now(); now < deadline; now = clock_now()) {
    std::array awaited{link_.awaited()};
    await(awaited, std::min(deadline - now, link_.longest_pause()));
    link_.flush();
    const Result<std::optional<Welcome>> welcome = link_.read();
    if (!welcome) return welcome.error();
    if (*welcome) {
      accept(**welcome);
      const auto& device = arena_.table().device;
      device_.assign(device.begin(), std::ranges::find(device, '\0'));
      return {};
    }
  }
  return Error{ErrorCode::kUnavailable,
               fmt::format("the daemon at {} has not answered for {:g} s: is it paused?",
                           link_.path().string(), to_seconds(kLongestGreeting))};
}

// The first operation whose timeout a frozen daemon outlasts makes the watchdog take back all.
bool Client::is_about_to_give_up(Instant now) {
  return silent_since_ &&
         std::ranges::any_of(requests_.unfinished(), [&](const Operation* operation) {
           return now >= end_of_patience(*operation, *silent_since_, kShortestFreeze, 0.75);
         });
}

bool Client::is_broken() {
  const std::lock_guard lock(mutex_);
  return broken_.has_value();
}

uint64_t Client::messages_unread() const {
  return link_.messages_sent() - (arena_.table().messages_read - read_before_welcome_);
}

void Client::wake_watchdog() {
  eventfd_write(doorbell_.get(), 1);
}

void Client::run_watchdog() {
  std::unique_lock lock(mutex_);
  while (!is_stopping_ && !broken_) {
    std::array awaited{link_.awaited(), pollfd{doorbell_.get(), POLLIN, 0}};
    Duration pause = link_.is_open() ? tick_ : std::min(tick_, retry_delay_);
    pause = std::min(pause, link_.longest_pause());
    if (has_unsettled_sends_) pause = std::min(pause, kPlaceGlance);
    lock.unlock();
    await(awaited, pause);
    eventfd_t rings = 0;
    if (awaited[1].revents != 0) eventfd_read(doorbell_.get(), &rings);
    watch_daemon();
    log_notice();
    lock.lock();
  }
}

// Not under the lock, since standard error may block.
void Client::log_notice() {
  const SlotTable& table = arena_.table();
  if (const uint64_t count = table.notices; std::exchange(notices_, count) < count) {
    dprintf(STDERR_FILENO, "weft: %.*s\n", static_cast<int>(table.notice.size()),
            table.notice.data());
  }
}

void Client::watch_daemon() {
  const std::lock_guard lock(mutex_);
  if (broken_) return;
  const Instant now = surroundings_.now();
  requests_.release_abandoned(/*has_daemon=*/true);
  reuse_records();
  arena_.trim(now);
  tend_link(now);
  repeat_announcements();
  if (!broken_) watch_silence(now);
  if (!broken_) calls_.check_timeouts(now);
  tend_sends(now);
}

void Client::tend_link(Instant now) {
  if (!link_.is_open()) {
    retry_delay_ = std::min(2 * retry_delay_, kLongestRetryDelay);
    if (!link_.open(surroundings_.connect)) return;
  }
  const bool was_up = link_.is_up();
  const Result<std::optional<Welcome>> welcome = link_.read();
  if (!welcome) {
    if (!was_up) return;
    retry_delay_ = kFirstRetryDelay;
    requests_.release_abandoned(/*has_daemon=*/false);
    // A daemon that dies before it has read what we repeat to it can time nothing out.
    silent_since_ = lost_at_ = lost_at_.value_or(now);
    // The daemon may have died before it acted on an abort.
    for (Operation* operation : requests_.unfinished()) {
      const Membership* const membership = operation->membership.get();
      if (membership && membership->failure) requests_.take_back(*operation, *membership->failure);
    }
    arena_.table().doorbell.wake_all();
  } else if (!*welcome) {
    link_.flush();
  } else if (!has_met_daemon()) {
    accept(**welcome);
  } else if ((*welcome)->host == host() && (*welcome)->shape_of_plane() == shape()) {
    silent_since_.reset();
    read_before_welcome_ = arena_.table().messages_read;
    reintroduce();
  } else {
    give_up({ErrorCode::kUnavailable,
             fmt::format("{} now belongs to another host or fabric: connect again",
                         link_.path().string())},
            /*daemon_may_wake=*/false);
  }
}

// Tells a new daemon all that the last one knew of this client.
void Client::reintroduce() {
  collect_late_answers();  // They may say that the daemon is down.
  if (!job_.empty()) link_.send({encode(NameJob{}, job_)});
  std::vector<Operation*> succeeded_unheard;
  for (Operation* operation : requests_.with_slots()) {
    if (slot_of(*operation).is_concluded()) {
      requests_.settle(*operation);
    } else if (slot_of(*operation).is_claimed() && !slot_of(*operation).is_output_copy_due()) {
      requests_.record_success(*operation);
      succeeded_unheard.push_back(operation);
    }
  }
  const auto restore = [this](const GroupKey& key, const Successes& succeeded) {
    for (const auto& [incarnation, sequences] : succeeded) {
      for (const auto& [first, last] : sequences.runs()) {
        link_.send({encode(PastSuccesses{.key = key,
                                         .incarnation = incarnation,
                                         .first_sequence = first,
                                         .last_sequence = last})});
      }
    }
  };
  for (const auto& [number, membership] : memberships_) {
    if (!membership->is_admitted) continue;
    link_.send({encode_join(*membership, kNoSlot, membership->peers)});
    restore(membership->key, membership->succeeded);
    if (membership->failure) link_.send({encode_abort(*membership)});
  }
  for (const auto& [ticket, join] : groups_of_tickets_) join_alone(join);
  for (const Departure& each : departed_) {
    restore(each.member.key, each.succeeded);
    if (each.failure) {
      link_.send({each.join});
      link_.send({encode(Abort{.code = each.failure->code, .member = each.number},
                         each.failure->message)});
    }
    link_.send({encode(Leave{.member = each.number}, encode(each.member))});
  }

  // Only now that the daemon has been told: this rank may be the only one here that knows.
  for (Operation* operation : succeeded_unheard) arena_.table().conclude(operation->slot, {});
  reintroduce_sends();
  for (const Operation* operation : requests_.unfinished()) link_.send(operation->message);
  calls_.note_new_daemon();
  // Its answer ends the outage. Otherwise an idle client would count the next one from this one.
  link_.send({encode(Ping{})});
}

// The daemon may die or freeze between storing an outcome, or asking for a copy, and waking
// whoever sees to that.
void Client::repeat_announcements() {
  bool has_any = false;
  for (const Operation* operation : requests_.with_slots()) {
    has_any = true;
    const Slot& slot = slot_of(*operation);
    if (slot.is_concluded() || slot.is_output_copy_due() || operation->loan.is_sliced()) {
      arena_.table().announce(operation->slot);
    }
  }
  if (has_any) arena_.table().doorbell.wake_all();
}

// When a silence has lasted for this part of its timeout, or of that of a call which waits behind
// it. Each counts only from its own start.
Instant Client::end_of_patience(const Operation& operation, Instant silent_since, Duration least,
                                double part) const {
  if (calls_.is_dormant(operation)) return kNever;
  const auto end_of = [&](Instant start, Duration timeout) {
    return std::max({silent_since, operation.started, start}) +
           scaled(std::max(timeout, least), part);
  };
  const Duration behind = slot_of(operation).timeout_behind_ms.load() * 1ms;
  return std::min(end_of(operation.started, operation.timeout),
                  behind > 0s ? end_of(operation.behind_since, behind) : kNever);
}

// Operations are timed out by the daemon, so this must catch a daemon that no longer answers.
void Client::watch_silence(Instant now) {
  const uint64_t heartbeat = arena_.table().heartbeat;
  if (std::exchange(heartbeat_, heartbeat) != heartbeat && link_.is_up()) {
    silent_since_.reset();
    lost_at_.reset();
  }
  // A daemon that reads is not frozen. `lost_at_` stays, since it may die before it has read all.
  const uint64_t read = arena_.table().messages_read;
  if (std::exchange(messages_read_, read) != read && link_.is_up()) silent_since_.reset();
  const std::vector<Operation*> waiting = requests_.unfinished();
  if (waiting.empty()) return;
  if (!silent_since_) {
    link_.send({encode(Ping{})});
    // Not `now`: this process may have been stopped since, which is no fault of the daemon's.
    silent_since_ = surroundings_.now();
  }
  for (Operation* operation : waiting) {
    const Instant unanswered_since = std::max(*silent_since_, operation->started);
    const Duration silence = now - unanswered_since;
    const Duration least = link_.is_up() ? kShortestFreeze : Duration();
    if (now < end_of_patience(*operation, *silent_since_, least, 1)) continue;
    if (slot_of(*operation).is_concluded()) continue;
    // A send that was left to the daemon times out only for somebody who still waits for it.
    const bool is_awaited = operation->awaited_until >= unanswered_since + operation->timeout;
    if (link_.is_up() && operation->is_left_to_daemon && !is_awaited) continue;
    const Error error{
        ErrorCode::kUnavailable,
        fmt::format("the daemon of {} has been {} for {:.2g} s: {}", name_,
                    link_.is_up() ? "frozen" : "down", to_seconds(silence), remedy(link_))};
    // An order that this daemon will never see can fail alone.
    const bool is_withdrawn =
        operation->sends_file() && link_.withdraw(*operation->message.attachment);
    if (link_.is_up() && !is_withdrawn) {
      if (give_up_alone(*operation, error, now)) return watch_silence(now);
      return give_up(error, /*daemon_may_wake=*/true);
    }
    if (operation->membership != nullptr) {
      fail(*operation->membership, error);
    } else {
      requests_.take_back(*operation, error);
    }
  }
}

// The client's other groups go on if the daemon wakes. Returns false if it has none, or if only to
// give up all its memory keeps the daemon from the application's.
bool Client::give_up_alone(Operation& overdue, const Error& error, Instant now) {
  const std::shared_ptr<Membership> membership = overdue.membership;
  const bool has_others = std::ranges::any_of(memberships_, [&](const auto& each) {
    return each.second != membership && each.second->is_admitted && !each.second->failure;
  });
  if (has_others && overdue.is_question) return requests_.abandon_question(overdue, error, now);
  if (!has_others || !overdue.sequence || !calls_.abandon_calls(*membership, error)) return false;
  fail(*membership, error);
  return true;
}

// A send of which a flush has said that it goes on stays the daemon's, until somebody waits for its
// request. Whoever is told that it failed may send a newer file, which it must then not overtake.
void Client::give_up(const Error& error, bool daemon_may_wake) {
  broken_ = error;
  calls_.take_back_all(error);
  const Instant now = clock_now();
  for (Operation* operation : requests_.unfinished()) {
    if (daemon_may_wake && operation->is_left_to_daemon && operation->awaited_until < now) continue;
    requests_.take_back(*operation, error);
  }
  link_.close_for_good();
  for (const auto& [number, membership] : memberships_) {
    if (!membership->failure) membership->failure = error;
    calls_.drop_waiting(*membership);
  }
  repeat_announcements();
}

}  // namespace weft::clients
