#include "client/client.h"

#include <fmt/core.h>
#include <pthread.h>

#include <algorithm>
#include <thread>

#include "client_protocol/abort_log.h"
#include "client_protocol/group_key.h"
#include "core/base/random.h"
#include "core/collective/opening.h"
#include "core/collective/rank_records.h"
#include "io/clock.h"

namespace weft::clients {
namespace {

constexpr size_t kMostDeparted = 256;

// The daemon refuses a group id that it has seen, but a restart makes it forget. So we remember
// too.
struct UsedIds {
  std::mutex mutex;
  std::set<uint64_t> uses;
  std::deque<uint64_t> by_age;
};

// A child of fork() must inherit no lock from a thread that it does not have: neither this mutex,
// nor the guard of a first use. So this is made as the library is loaded. It is never destroyed.
UsedIds* const used_ids = [] {
  const auto unlock = [] { used_ids->mutex.unlock(); };
  auto* const made = new UsedIds;
  pthread_atfork([] { used_ids->mutex.lock(); }, unlock, unlock);
  return made;
}();

// Runs on every way out of a scope, exceptions included, unless it has been cancelled.
template <typename Action>
class Undo {
 public:
  explicit Undo(Action action) : action_(std::move(action)) {}
  Undo(const Undo&) = delete;
  ~Undo() {
    if (is_due_) action_();
  }
  void cancel() { is_due_ = false; }

 private:
  Action action_;
  bool is_due_ = true;
};

uint64_t use_of(const GroupKey& key, int rank) {
  return mix(mix(key[0], key[1]), rank);
}

bool is_first_use(const GroupKey& key, int rank) {
  constexpr size_t kMostUses = 1 << 16;
  auto& [mutex, uses, by_age] = *used_ids;
  const std::lock_guard lock(mutex);
  const uint64_t use = use_of(key, rank);
  if (!uses.insert(use).second) return false;
  by_age.push_back(use);
  if (by_age.size() > kMostUses) {
    uses.erase(by_age.front());
    by_age.pop_front();
  }
  return true;
}

void forget_use(const GroupKey& key, int rank) {
  auto& [mutex, uses, by_age] = *used_ids;
  const std::lock_guard lock(mutex);
  uses.erase(use_of(key, rank));
  std::erase(by_age, use_of(key, rank));
}

GroupKey key_of_subset(const Membership& parent, uint64_t hash_of_ranks, uint64_t number) {
  const uint64_t salt = mix(hash_of_ranks, number);
  // Both halves go into each, so that a subset's key does not give its parent's away at a glance.
  return with_round_trip(
      {mix(mix(salt, parent.key[0]), parent.key[1]), mix(mix(~salt, parent.key[1]), parent.key[0])},
      parent.roster.round_trip());
}

uint32_t to_milliseconds(Duration duration) {
  return static_cast<uint32_t>(std::chrono::ceil<std::chrono::milliseconds>(duration).count());
}

}  // namespace

std::string encode_join(const Membership& membership, uint32_t slot) {
  const Join join{
      .slot = slot, .member = membership.number, .key = membership.key, .rank = membership.rank};
  return encode(join, {reinterpret_cast<const char*>(membership.hosts.data()),
                       membership.hosts.size() * sizeof(HostId)});
}

void Client::name_job(std::string_view name) {
  const std::lock_guard lock(mutex_);
  job_ = name.substr(0, kLongestJobName);
  send({encode(NameJob{}, job_)});
}

Result<void*> Client::allocate(uint64_t bytes) {
  const std::lock_guard lock(mutex_);
  return arena_.allocate(bytes);
}

Status Client::free(void* buffer) {
  const std::lock_guard lock(mutex_);
  return arena_.free(buffer);
}

Result<int> Client::name_type(Element element, std::string_view name) {
  const std::lock_guard lock(mutex_);
  return types_.number_of(element, name);
}

const NamedType* Client::find_type(int number) {
  const std::lock_guard lock(mutex_);
  return types_.find(number);
}

Result<std::shared_ptr<Membership>> Client::join(const GroupKey& key, int rank,
                                                 std::vector<HostId> hosts, Duration timeout) {
  Result<Roster> roster = Roster::make(hosts, shape(), round_trip_in(key));
  if (!roster) return roster.error();
  if (hosts[rank] != host()) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("rank {} is connected to {}, but the list of hosts puts it on "
                             "host{}: list each rank's weft_host(), in the order of ranks",
                             rank, name_, hosts[rank])};
  }
  if (!is_first_use(key, rank)) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("rank {} has already joined with this group id: draw a new id for "
                             "every group",
                             rank)};
  }
  // A join that fails has started no operation, so no peer knows of it, and it may be tried again.
  Undo give_id_back([&] { forget_use(key, rank); });
  auto membership = std::make_shared<Membership>(Membership{.key = key,
                                                            .rank = rank,
                                                            .hosts = std::move(hosts),
                                                            .roster = std::move(*roster),
                                                            .timeout = timeout});

  std::unique_lock lock(mutex_);
  const Result<Extent> peers = arena_.borrow(peer_words(membership->roster) * sizeof(uint64_t));
  if (!peers) return peers.error();
  arena_.clear(*peers);
  membership->peers = *peers;
  membership->incarnation = fresh_seed() | uint64_t{1} << 63;
  const Result<Operation*> taken = take_slot(timeout);
  if (!taken) {
    release_if_unused(*membership);
    return taken.error();
  }
  Operation& operation = **taken;
  membership->number = ++members_made_;
  memberships_[membership->number] = operation.membership = membership;
  launch(operation, {encode_join(*membership, operation.slot)});
  lock.unlock();

  wait(operation, kNever);
  const Status admitted = release(operation);
  // The daemon calls an id invalid that it has seen before, and will forget that if it restarts.
  if (admitted || admitted.error().code == ErrorCode::kInvalid) give_id_back.cancel();
  if (admitted) return membership;
  lock.lock();
  memberships_.erase(membership->number);
  release_if_unused(*membership);
  return admitted.error();
}

// The ranks agree on a subset's key by counting, so only one that has been formed may count.
Result<std::shared_ptr<Membership>> Client::join_subset(Membership& parent,
                                                        std::span<const int> ranks) {
  uint64_t hash = ranks.size();
  std::vector<HostId> hosts;
  for (const int rank : ranks) {
    hash = mix(hash, rank);
    hosts.push_back(parent.hosts[rank]);
  }
  const auto rank = static_cast<int>(std::ranges::find(ranks, parent.rank) - ranks.begin());

  std::unique_lock lock(mutex_);
  std::set<uint64_t>& unused = parent.unused_subset_numbers[hash];
  if (unused.empty()) unused.insert(0);
  if (unused.size() == 1) unused.insert(*unused.begin() + 1);
  auto number = unused.extract(unused.begin());
  lock.unlock();
  Undo give_number_back([&] {
    lock.lock();
    unused.insert(std::move(number));
  });
  auto subset =
      join(key_of_subset(parent, hash, number.value()), rank, std::move(hosts), timeout_of(parent));
  if (subset) give_number_back.cancel();
  return subset;
}

void Client::set_weight(Membership& membership, Weight weight) {
  const std::lock_guard lock(mutex_);
  membership.weight = weight;
}

Duration Client::timeout_of(const Membership& membership) {
  const std::lock_guard lock(mutex_);
  return membership.timeout;
}

void Client::set_timeout(Membership& membership, Duration timeout) {
  const std::lock_guard lock(mutex_);
  membership.timeout = timeout;
}

void Client::abort(Membership& membership, const Error& error) {
  const std::lock_guard lock(mutex_);
  fail(membership, error);
}

void Client::fail(Membership& membership, const Error& error) {
  if (!membership.failure) {
    membership.failure = error;
    send({encode(Abort{.code = error.code, .member = membership.number}, error.message)});
    // A join that fails may be tried again, so its group has not failed.
    if (membership.is_admitted) {
      append_abort(link_.abort_log(), {membership.key, membership.roster.hosts(), error});
    }
  }
  if (!link_.is_up()) fail_unfinished(membership, *membership.failure);
}

// Only while no daemon holds the operations' memory.
void Client::fail_unfinished(const Membership& membership, const Error& error) {
  for (Operation* operation : unfinished()) {
    if (operation->membership.get() == &membership) take_back(*operation, error);
  }
}

void Client::leave(Membership& membership) {
  const std::lock_guard lock(mutex_);
  depart(membership);
}

void Client::abort_for_leaving(Membership& membership) {
  fail(membership,
       {ErrorCode::kAborted, fmt::format("rank {} on {} left its group with operations unfinished",
                                         membership.rank, name_)});
}

void Client::depart(Membership& membership) {
  for (const Operation& operation : operations_) {
    if (!operation.is_active || operation.membership.get() != &membership) continue;
    if (slot_of(operation).is_concluded()) {
      settle(operation);
    } else {
      abort_for_leaving(membership);
    }
  }
  send({encode(Leave{.member = membership.number})});
  departed_.push_back({.number = membership.number,
                       .member = {membership.key, membership.rank},
                       .succeeded = membership.succeeded});
  if (membership.failure && membership.is_admitted) {
    departed_.back().failure = membership.failure;
    departed_.back().join = encode_join(membership, kNoSlot);
  }
  // None is dropped that no daemon has heard of, as when it is down, frozen or far behind.
  while (link_.is_up() && departed_.size() > kMostDeparted + messages_unread()) {
    departed_.pop_front();
  }
  const auto kept_alive = memberships_.extract(membership.number);
  release_if_unused(membership);
}

// The daemon may write to a rank's record of its peers until the last of its operations has ended.
void Client::release_if_unused(Membership& membership) {
  if (memberships_.contains(membership.number) || membership.peers.bytes == 0) return;
  const auto uses_it = [&](const Operation& each) { return each.membership.get() == &membership; };
  if (std::ranges::none_of(operations_, uses_it)) {
    arena_.give_back(std::exchange(membership.peers, {}));
  }
}

Result<Operation*> Client::start(const std::shared_ptr<Membership>& membership, const Call& call) {
  std::unique_lock lock(mutex_);
  if (membership->failure) return *membership->failure;
  Loan loan;
  Status status = arrange(loan, *membership, call);
  lock.unlock();
  if (status) status = loan.stage_input(arena_);
  lock.lock();
  if (status) status = open_group(membership, call);
  return submit(membership, call, loan, status);
}

Status Client::arrange(Loan& loan, const Membership& membership, const Call& call) {
  const Status pinned = loan.pin(arena_, call);
  return pinned ? loan.arrange(arena_, call, membership, welcome_) : pinned;
}

Status Client::open_group(const std::shared_ptr<Membership>& membership, const Call& call) {
  if (!needs_roll_call(call.collective, membership->roster,
                       membership->operations_started[kOpeningSequence])) {
    return {};
  }
  // If the call itself were then refused, the roll call would wait alone and fail the group.
  if (const Status room = check_room_for(2); !room) return room;
  const Roster& roster = membership->roster;
  std::vector<Incarnation> answer =
      answer_to_roll_call(roster, membership->rank, membership->incarnation);
  const Call roll_call = make_roll_call(*membership, answer);
  Loan loan;
  Status status = arrange(loan, *membership, roll_call);
  if (status) status = loan.stage_input(arena_);
  const Result<Operation*> submitted = submit(membership, roll_call, loan, status);
  if (!submitted) return submitted.error();
  roll_calls_.push_back(*submitted);
  return {};
}

// No application waits for them. One that has failed has failed its group.
void Client::release_roll_calls() {
  std::erase_if(roll_calls_, [this](Operation* roll_call) {
    if (!slot_of(*roll_call).is_concluded()) return false;
    settle(*roll_call);
    free_slot(*roll_call);
    return true;
  });
}

// `status` says whether the loan is in order. On any error, it is returned to the arena.
Result<Operation*> Client::submit(const std::shared_ptr<Membership>& membership, const Call& call,
                                  Loan& loan, Status status) {
  const Collective& collective = call.collective;
  // A rank's sends to itself and its receives from itself are counted apart.
  uint64_t& started = membership->operations_started[sequence_of(collective, call.receives)];
  if (status && membership->failure) status = *membership->failure;
  if (status && is_exiting_) status = Error{ErrorCode::kInvalid, "the client has been closed"};
  if (status && started == most_operations(collective)) {
    status = Error{ErrorCode::kInvalid, "these two ranks have made 2^31 sends: form a new group"};
  }
  const Duration timeout = call.timeout.value_or(membership->timeout);
  const Result<Operation*> taken = status ? take_slot(timeout) : status.error();
  if (!taken) {
    loan.return_to(arena_);
    return taken;
  }
  Operation& operation = **taken;
  Submit message = loan.submission_of(call);
  message.slot = operation.slot;
  message.member = membership->number;
  message.number = started;
  message.timeout_ms = to_milliseconds(timeout);
  message.peers = membership->peers;
  message.incarnation = membership->incarnation;
  message.weight = membership->weight;
  operation.membership = membership;
  operation.sequence = sequence_of(collective, message.number);
  operation.loan = loan;
  const Finish finish = finish_after_opening(*operation.sequence);
  // Even for want of memory no number may be skipped: a retry would meet the others' next call.
  try {
    launch(operation, {encode(message, encode(finish, call.type_name))});
  } catch (...) {
    free_slot(operation);
    throw;
  }
  ++started;
  return &operation;
}

template <typename Question>
Result<int> Client::ask(Question question, Duration timeout, std::string_view tail) {
  std::unique_lock lock(mutex_);
  const Result<Operation*> taken = take_slot(timeout);
  if (!taken) return taken.error();
  Operation& operation = **taken;
  question.slot = operation.slot;
  launch(operation, {encode(question, tail)});
  lock.unlock();

  wait(operation, kNever);
  const int answer = slot_of(operation).found;
  const std::optional<uint64_t> key = slot_of(operation).receiver_key();
  if (Status answered = release(operation); !answered) return answered.error();
  lock.lock();
  if (key && answer >= 0) keys_of_hosts_found_[answer] = *key;
  return answer;
}

Result<int> Client::find_caller(const GroupKey& key, Duration timeout) {
  return ask(FindCaller{.key = key}, timeout);
}

// A daemon that has just started gives no number until it has a path set with that name.
Result<int> Client::find_host(std::string_view name, Duration timeout) {
  for (const Instant deadline = clock_now() + timeout; clock_now() < deadline;) {
    Result<int> host = ask(FindHost{}, timeout, name);
    if (!host || *host >= 0) return host;
    std::this_thread::sleep_for(5ms);
  }
  return Error{ErrorCode::kTimedOut,
               fmt::format("{} has not learnt of {} in {:g} s: see that the controller runs, and "
                           "that the cabling plan has that host",
                           name_, name, to_seconds(timeout))};
}

Result<int> Client::find_sender(const Membership& membership, uint32_t tag) {
  return ask(FindSender{.member = membership.number, .tag = tag}, timeout_of(membership));
}

Result<bool> Client::has_left(const Membership& membership, int rank) {
  const Result<int> answer = ask(FindSender{.member = membership.number}, timeout_of(membership),
                                 encode(AskAfter{.rank = rank}));
  if (!answer) return answer.error();
  return *answer == AskAfter::kHasLeft;
}

Result<bool> Client::offer_send(Membership& membership, int receiver, bool announces) {
  const Collective send{.kind = CollectiveKind::kSend, .root = membership.rank, .peer = receiver};
  std::unique_lock lock(mutex_);
  if (membership.failure) return *membership.failure;
  const OfferSend offer{.member = membership.number,
                        .number = membership.operations_started[sequence_of(send, 0)],
                        .receiver = receiver,
                        .announces = announces};
  lock.unlock();
  if (offer.number == most_operations(send)) return true;  // To start it gives the reason.
  const Result<int> answer = ask(offer, timeout_of(membership));
  if (!answer) return answer.error();
  return *answer == 1;
}

bool Client::wait(Operation& operation, Instant deadline) {
  if (operation.sends_file()) {
    const std::lock_guard lock(mutex_);
    operation.awaited_until = std::max({operation.awaited_until, deadline, clock_now()});
    if (broken_) take_back(operation, *broken_);  // give_up() has left it to the daemon.
  }
  Slot& slot = slot_of(operation);
  while (!slot.is_concluded()) {
    const Instant now = clock_now();
    if (now >= deadline) return false;
    slot.sleep(std::min<Duration>(deadline - now, 1h));
  }
  return true;
}

Status Client::release(Operation& operation, Outcome outcome) {
  // The lock also waits for give_up(), which has yet to put the buffers out of the daemon's reach.
  std::unique_lock lock(mutex_);
  Status status = outcome_of(operation);
  lock.unlock();
  if (status) status = operation.loan.deliver_output(arena_);
  lock.lock();
  settle(operation);
  // It has counted on every rank. If the group went on, a retry would meet the others' next call.
  if (!status && operation.sequence && !operation.membership->failure) {
    fail(*operation.membership,
         {ErrorCode::kAborted,
          fmt::format("rank {} on {} could not take a result: {}", operation.membership->rank,
                      name_, status.error().message)});
  }
  if (outcome == Outcome::kSeen || !failure_of_send(operation)) note_failure_seen(operation);
  free_slot(operation);
  release_roll_calls();
  return status;
}

// Ends an operation without the daemon. Returns false if that has decided its outcome first.
bool Client::take_back(Operation& operation, const Error& error) {
  if (!slot_of(operation).take_back()) return false;
  operation.taken_back = error;
  return true;
}

Status Client::outcome_of(const Operation& operation) const {
  return operation.taken_back ? *operation.taken_back : slot_of(operation).outcome();
}

// Records the outcome of a concluded operation for the next daemon. Harmless to repeat.
void Client::settle(const Operation& operation) {
  Membership* const membership = operation.membership.get();
  if (membership == nullptr) return;
  const Status status = outcome_of(operation);
  if (!status) {
    if (!membership->failure) membership->failure = status.error();
  } else if (operation.sequence) {
    record_success(operation);
  } else {
    membership->is_admitted = true;
  }
}

void Client::record_success(const Operation& operation) {
  SequenceSet& sequences = operation.membership->succeeded[slot_of(operation).incarnation];
  sequences.add(*operation.sequence, *operation.sequence);
}

Status Client::check_room_for(size_t requests) const {
  if (operations_.size() - free_slots_.size() + requests <= kSlots) return {};
  return Error{ErrorCode::kInvalid,
               fmt::format("a client may have {} requests at once: wait for some", kSlots)};
}

Result<Operation*> Client::take_slot(Duration timeout) {
  if (broken_) return *broken_;
  if (const Status room = check_room_for(1); !room) return room.error();
  if (const Status made = arena_.commit_tables(memberships_.size() + 1); !made) return made.error();
  if (free_slots_.empty()) {
    free_slots_.push_back(static_cast<uint32_t>(operations_.size()));
    operations_.push_back({this, free_slots_.back()});
  }
  Operation& operation = operations_[free_slots_.back()];
  free_slots_.pop_back();
  slot_of(operation).clear();
  operation.is_active = true;
  // Strictly rising even on a coarse clock, since requests are repeated in this order.
  operation.started = last_started_ = std::max(clock_now(), last_started_ + Duration(1));
  operation.timeout = timeout;
  return &operation;
}

void Client::free_slot(Operation& operation) {
  if (operation.sends_file()) arena_.table().sends[operation.slot].clear();
  operation.loan.return_to(arena_);
  const std::shared_ptr<Membership> membership = std::move(operation.membership);
  operation = {this, operation.slot};
  if (membership != nullptr) release_if_unused(*membership);
  free_slots_.push_back(operation.slot);
}

void Client::launch(Operation& operation, Outgoing message) {
  operation.message = message;
  send(std::move(message));
  const Duration tick = std::max<Duration>(operation.timeout / 16, 10ms);
  if (tick < tick_) {
    tick_ = tick;
    wake_keeper();
  }
}

void Client::send(Outgoing message) {
  link_.send(std::move(message));
  if (link_.has_backlog()) wake_keeper();
}

// In the order in which they were started.
std::vector<Operation*> Client::unfinished() {
  std::vector<Operation*> operations;
  for (Operation& operation : operations_) {
    if (operation.is_active && !slot_of(operation).is_concluded()) operations.push_back(&operation);
  }
  std::stable_sort(operations.begin(), operations.end(),
                   [](const Operation* a, const Operation* b) { return a->started < b->started; });
  return operations;
}

}  // namespace weft::clients
