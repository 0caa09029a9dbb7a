#include "client/client.h"

#include <fmt/core.h>
#include <pthread.h>

#include <algorithm>
#include <thread>

#include "client/undo.h"
#include "client_protocol/abort_log.h"
#include "client_protocol/group_key.h"
#include "core/base/random.h"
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

}  // namespace

std::string encode_join(const Membership& membership, uint32_t slot, Extent record) {
  const Join join{.slot = slot,
                  .member = membership.number,
                  .key = membership.key,
                  .rank = membership.rank,
                  .incarnation = membership.incarnation,
                  .record = record};
  return encode(join, {reinterpret_cast<const char*>(membership.hosts.data()),
                       membership.hosts.size() * sizeof(HostId)});
}

std::string encode_abort(const Membership& failed) {
  const auto kind = failed.fails_alone ? MessageKind::kWithdrawReceives : MessageKind::kAbort;
  return encode(Abort{kind, failed.failure->code, failed.number}, failed.failure->message);
}

void Client::name_job(std::string_view name) {
  const std::lock_guard lock(mutex_);
  job_ = name.substr(0, kLongestJobName);
  send({encode(NameJob{}, job_)});
}

Result<void*> Client::allocate(uint64_t bytes, Arena::Contents wanted) {
  const std::lock_guard lock(mutex_);
  Result<void*> buffer = arena_.allocate(bytes, wanted);
  if (buffer && wanted == Arena::Contents::kZeros) prepare_workspace();
  return buffer;
}

// Only a host's first rank in a group lends one, and needs scratch only beside other hosts.
void Client::prepare_workspace() try {
  const auto lends = [](const auto& entry) {
    const Membership& membership = *entry.second;
    return membership.roster.members() > 1 &&
           membership.roster.local_index_of(membership.rank) == 0;
  };
  if (arena_.may_prepare_workspace() && std::ranges::any_of(memberships_, lends)) {
    arena_.prepare_workspace();
  }
} catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): the call is only slower.
}

Status Client::set_pinning(const weft_pinning& pinning) {
  const std::lock_guard lock(mutex_);
  if (arena_.pins()) {
    return Error{ErrorCode::kInvalid, "this client has been told how to pin already"};
  }
  arena_.set_pinning(pinning);
  return {};
}

Status Client::free(void* buffer) {
  const std::lock_guard lock(mutex_);
  const Result<uint64_t> bytes = arena_.free(buffer);
  if (!bytes) return bytes.error();
  spoilt_.forget({static_cast<std::byte*>(buffer), *bytes});
  return {};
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
                                                 std::vector<HostId> hosts, Duration timeout,
                                                 const std::optional<Inheritance>& inheritance) {
  if (!is_first_use(key, rank)) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("rank {} has already joined with this group id: draw a new id for "
                             "every group",
                             rank)};
  }
  // A join that fails has started no operation, so no peer knows of it, and it may be tried again.
  Undo give_id_back([&] { forget_use(key, rank); });
  const Result<Operation*> begun = begin_join(key, rank, std::move(hosts), timeout, inheritance);
  if (!begun) return begun.error();
  wait(**begun, kNever);
  auto joined = finish_join(**begun);
  // The daemon calls an id invalid that it has seen before, and will forget that if it restarts.
  if (joined || joined.error().code == ErrorCode::kInvalid) give_id_back.cancel();
  return joined;
}

Result<Operation*> Client::begin_join(const GroupKey& key, int rank, std::vector<HostId> hosts,
                                      Duration timeout,
                                      const std::optional<Inheritance>& inheritance) {
  Result<Roster> roster = Roster::make(hosts, shape(), round_trip_in(key));
  if (!roster) return roster.error();
  if (hosts[rank] != host()) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("rank {} is connected to {}, but the list of hosts puts it on "
                             "host{}: list each rank's weft_host(), in the order of ranks",
                             rank, name_, hosts[rank])};
  }
  auto membership = std::make_shared<Membership>(Membership{.key = key,
                                                            .rank = rank,
                                                            .hosts = std::move(hosts),
                                                            .roster = std::move(*roster),
                                                            .timeout = timeout});

  const std::lock_guard lock(mutex_);
  if (broken_) return *broken_;
  reuse_records();
  membership->unsaved.failure = membership->unsaved.successes = membership->roster.members() > 1;
  membership->borrowed.emplace_back();
  const auto peers = arena_.borrow_mapped(MemberRecord::bytes_for(membership->roster));
  if (!peers) return peers.error();
  std::ranges::fill(peers->bytes, std::byte{0});
  membership->peers = membership->borrowed.front() = peers->extent;
  Undo give_record_back([&] { forget(*membership); });
  membership->incarnation = inheritance ? inheritance->incarnation : draw_incarnation();
  membership->record =
      MemberRecord::in(peers->bytes.data(), membership->roster, rank, membership->incarnation);
  if (Status filled = inheritance ? inheritance->hand_down(*membership) : Status(); !filled) {
    return filled.error();
  }
  const Result<Operation*> taken = take_slot(Requests::Kind::kQuestion, timeout, membership);
  if (!taken) return taken.error();
  give_record_back.cancel();
  Operation& operation = **taken;
  membership->number = ++members_made_;
  memberships_[membership->number] = membership;
  launch(operation, {encode_join(*membership, operation.slot, membership->peers)});
  return &operation;
}

Result<std::shared_ptr<Membership>> Client::finish_join(Operation& join) {
  const std::shared_ptr<Membership> membership = join.membership;
  const Status admitted = release(join);
  const std::lock_guard lock(mutex_);
  if (!admitted) {
    forget(*membership);
    return admitted.error();
  }
  prepare_workspace();
  return membership;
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
  // With the parent's roll it can vote even before its first collective.
  const auto hand_down = [&](Membership& heir) {
    std::vector<Incarnation> roll;
    for (const int each : ranks) {
      roll.push_back(incarnation_known_to(parent.record.voter.record, parent.roster, each));
    }
    if (std::ranges::count(roll, 0) == 0) copy_roll(heir.roster, heir.record.voter.record, roll);
    return Status();
  };
  auto subset = join(derive_key(parent.key, mix(hash, number.value())), rank, std::move(hosts),
                     timeout_of(parent), Inheritance{parent.incarnation, hand_down});
  if (subset) {
    give_number_back.cancel();
    lock.lock();
    (*subset)->set_unreachable_timeout(parent.unreachable_timeout);
  }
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
  if (!membership.has_left && membership.record.standing_call->timeout_ms != 0) {
    membership.record.standing_call->timeout_ms = to_milliseconds(timeout);
  }
}

void Client::set_unreachable_timeout(Membership& membership, Duration timeout) {
  const std::lock_guard lock(mutex_);
  membership.set_unreachable_timeout(timeout);
}

void Client::abort(Membership& membership, const Error& error) {
  const std::lock_guard lock(mutex_);
  fail(membership, error);
}

void Client::fail(Membership& membership, const Error& error) {
  if (!membership.failure) {
    membership.failure = error;
    send({encode_abort(membership)});
    // A join that fails may be tried again, so its group has not failed.
    if (membership.is_admitted && !membership.fails_alone) {
      append_abort(link_.abort_log(), {membership.key, membership.roster.hosts(), error});
    }
  }
  calls_.drop_waiting(membership);
  if (link_.is_up()) return;
  // No daemon holds these operations' memory.
  for (Operation* operation : requests_.unfinished()) {
    if (operation->membership.get() != &membership) continue;
    requests_.take_back(*operation, *membership.failure);
  }
}

void Client::leave(Membership& membership) {
  std::unique_lock lock(mutex_);
  depart(membership, lock);
}

bool Client::has_failed(const Membership& membership) {
  const std::lock_guard lock(mutex_);
  return membership.failure.has_value();
}

void Client::abort_if_unfinished(Membership& membership) {
  const std::vector<Operation*> unfinished = calls_.unfinished_in(membership);
  if (unfinished.empty()) return;
  if (!membership.failure) {
    membership.fails_alone =
        std::ranges::all_of(unfinished, [](const Operation* each) { return each->call.receives; });
  }
  fail(membership,
       {ErrorCode::kAborted, fmt::format("rank {} on {} left its group with operations unfinished",
                                         membership.rank, name_)});
}

void Client::depart(Membership& membership, std::unique_lock<std::mutex>& lock) {
  abort_if_unfinished(membership);
  release_buffers(membership, lock);
  if (membership.has_left) return;  // A notification may destroy a group as its client disconnects.
  for (const Operation* operation : requests_.with_slots()) {
    if (operation->membership.get() != &membership || !slot_of(*operation).is_concluded()) continue;
    requests_.settle(*operation);
  }
  send({encode(Leave{.member = membership.number})});
  departed_.push_back({.number = membership.number,
                       .member = {membership.key, membership.rank},
                       .succeeded = membership.succeeded,
                       .unsaved = membership.unsaved});
  if (membership.failure && membership.is_admitted && !membership.fails_alone) {
    departed_.back().failure = membership.failure;
    departed_.back().join = encode_join(membership, kNoSlot, {});
  }
  // None is dropped that no daemon has heard of, as when it is down, frozen or far behind.
  while (link_.is_up() && departed_.size() > kMostDeparted + messages_unread()) {
    departed_.pop_front();
  }
  forget(membership);
}

void Client::forget(Membership& membership) {
  const auto kept_alive = memberships_.extract(membership.number);
  membership.has_left = true;
  requests_.release_if_unused(membership);
}

// A daemon may write a vote to a rank's record until it has read that the rank has left.
void Client::reuse_records() {
  if (!link_.is_up() || messages_unread() == 0) requests_.give_back_records();
}

template <typename Question>
Result<int> Client::ask(Question question, Duration timeout, std::string_view tail,
                        Duration unreachable_timeout) {
  std::unique_lock lock(mutex_);
  const Result<Operation*> taken = take_slot(Requests::Kind::kQuestion, timeout);
  if (!taken) return taken.error();
  Operation& operation = **taken;
  operation.is_question = true;
  question.slot = operation.slot;
  slot_of(operation).limit_unreachable_timeout(unreachable_timeout);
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

Result<int> Client::find_tag(const Membership& membership, int least) {
  return ask(FindTag{.member = membership.number, .least = least}, timeout_of(membership));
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

// It counts echoes and not time, so that a daemon which is only starved does not seem cut off.
Result<bool> Client::is_cut_off(Duration timeout, std::optional<HostId> from) {
  constexpr int kMostEchoes = 100;
  std::optional<int> answers;
  for (int sent = 0; sent < kMostEchoes; ++sent) {
    const Result<int> latest = ask(SendEcho{}, timeout, from ? encode(*from) : "");
    if (!latest) return latest.error();
    if (std::exchange(answers, *latest).value_or(*latest) != *latest) return false;
    std::this_thread::sleep_for(10ms);
  }
  return true;
}

Result<bool> Client::has_left(const Membership& membership, int rank) {
  std::unique_lock lock(mutex_);
  const Duration timeout = membership.timeout;
  const Duration patience = std::min(timeout, membership.unreachable_timeout);
  lock.unlock();
  const Result<int> answer = ask(FindSender{.member = membership.number}, timeout,
                                 encode(AskAfter{.rank = rank}), patience);
  if (!answer) return answer.error();
  return *answer == AskAfter::kHasLeft;
}

Result<bool> Client::offer_send(Membership& membership, int receiver, bool announces) {
  const Collective send{.kind = CollectiveKind::kSend, .root = membership.rank, .peer = receiver};
  std::unique_lock lock(mutex_);
  if (membership.failure) return *membership.failure;
  const OfferSend offer{.member = membership.number,
                        .number = membership.operations_started.of(sequence_of(send, 0)),
                        .receiver = receiver,
                        .announces = announces};
  lock.unlock();
  const Result<int> answer = ask(offer, timeout_of(membership));
  if (!answer) return answer.error();
  return *answer == 1;
}

Status Client::outcome_of(const Operation& operation) {
  const std::lock_guard lock(mutex_);
  return operation.sequence ? operation.outcome : requests_.outcome_of(operation);
}

Status Client::release(Operation& operation, Outcome outcome) {
  const std::lock_guard lock(mutex_);
  Status status =
      operation.sequence ? std::move(operation.outcome) : requests_.outcome_of(operation);
  if (operation.sequence && !status && !operation.call.is_own) {
    if (outcome == Outcome::kSeen) spoilt_.note_failure_known(*operation.membership);
    const bool is_told = outcome == Outcome::kDiscarded && operation.is_notified;
    spoilt_.release(operation.spoilt, is_told ? Outcome::kSeen : outcome);
  }
  if (!operation.sequence) {
    requests_.settle(operation);
    if (outcome == Outcome::kSeen || !failure_of_send(operation)) note_failure_seen(operation);
  }
  requests_.release(operation);
  return status;
}

Result<Operation*> Client::take_slot(Requests::Kind kind, Duration timeout,
                                     std::shared_ptr<Membership> membership) {
  if (broken_) return *broken_;
  Operation& operation = requests_.make(timeout, std::move(membership));
  Undo release([&] { requests_.release(operation); });
  if (Status taken = requests_.take_slot(operation, kind, surroundings_.now()); !taken) {
    return taken.error();
  }
  release.cancel();
  return &operation;
}

void Client::launch(Operation& operation, Outgoing message) {
  operation.message = message;
  send(std::move(message));
  operation.stage = Operation::Stage::kSubmitted;
  watch_more_often(operation.timeout);
}

void Client::watch_more_often(Duration timeout) {
  const Duration tick = std::max<Duration>(timeout / 16, 10ms);
  if (tick >= tick_) return;
  tick_ = tick;
  wake_watchdog();
}

void Client::send(Outgoing message) {
  link_.send(std::move(message));
  if (link_.has_backlog()) wake_watchdog();
}

}  // namespace weft::clients
