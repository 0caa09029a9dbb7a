#include "core/files/failed_sends.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/base/hash.h"
#include "core/files/sender_journal.h"
#include "core/transport/transport.h"

namespace weft {
namespace {

constexpr std::chrono::days kRecent{7};
constexpr size_t kLongestMessage = 900;
constexpr Duration kPauseAfterFailedStore = 1s;

void write(const FailedSend& failure, files::FailedSends::Send& send) {
  send.set_id(failure.id);
  send.set_receiver(failure.receiver);
  send.set_user(failure.user);
  send.set_name(failure.name);
  send.set_error_code(static_cast<uint32_t>(failure.error.code));
  send.set_error_message(failure.error.message);
  if (failure.receiver_key) send.set_receiver_key(*failure.receiver_key);
  send.set_had_client(failure.client != nullptr);
  send.set_unix_nanoseconds(failure.time.time_since_epoch().count());
}

FailedSend read(const files::FailedSends::Send& send) {
  return {
      .id = send.id(),
      .receiver = static_cast<HostId>(send.receiver()),
      .user = send.user(),
      .name = send.name(),
      .error = {static_cast<ErrorCode>(send.error_code()), send.error_message()},
      .receiver_key = send.has_receiver_key() ? std::optional(send.receiver_key()) : std::nullopt,
      .time = CalendarTime(std::chrono::nanoseconds(send.unix_nanoseconds()))};
}

}  // namespace

FailedSend failure_to_read(HostId self, TransferId id, const std::string& path,
                           const std::string& reason) {
  FailedSend failure{
      .id = id,
      .receiver = FailedSend::kUnknownReceiver,
      .name = "(unknown)",
      .error = {ErrorCode::kStorage,
                fmt::format("{} cannot read {}: {}; check its disk, ask about the files that it "
                            "was sending, and send those that are missing again",
                            host_name(self), path, reason)}};
  if (id != 0) return failure;

  // It stands for no one send, and only an identity lets the operator clear it.
  failure.id = hash_of(failure.name);
  failure.error.message +=
      fmt::format(". Then clear this with `weft send --cancel --id '{0}' --from {1} --to {1}`",
                  failure.name, host_name(self));
  return failure;
}

void FailedSends::set_listener(Listener listener) {
  listener_ = std::move(listener);
  for (const auto& [number, failure] : failures_) {
    if (number >= kFirstOwn) listener_(failure);
  }
}

void FailedSends::load(const DurableValue::Found& found, Instant now) {
  record_.adopt(found, now);
  is_loaded_ = true;
  files::FailedSends stored;
  if (!stored.ParseFromString(found.value.value_or(""))) {
    return add(failure_to_read(context_.self, 0, kFailedSendsName, "it is damaged"), now);
  }
  note_dropped(stored.dropped(), CalendarTime(stored.dropped_unix_nanoseconds() * 1ns));
  Number number = 0;
  for (const files::FailedSends::Send& send : stored.sends()) {
    if (number < kFirstOwn && !by_transfer_.contains({send.id(), send.receiver()})) {
      FailedSend failure = read(send);
      if (send.had_client()) failure.client = this;  // It may come back, as another.
      insert(number++, std::move(failure));
    }
  }
}

void FailedSends::add(FailedSend failure, Instant now) {
  failure.time = context_.disk.calendar_time(now);
  failure.name = failure.name.substr(0, kLongestFileName);
  failure.error.message = failure.error.message.substr(0, kLongestMessage);
  if (failure.client == nullptr && client_of_) failure.client = client_of_(failure.id);
  if (listener_) listener_(failure);
  const auto earlier = by_transfer_.find({failure.id, failure.receiver});
  if (earlier != by_transfer_.end()) erase(earlier->second);
  insert(next_number_++, std::move(failure));
  note_change();
}

void FailedSends::add_in_place_of_journal(FailedSend failure, Instant now) {
  journals_[failure.id] = next_number_;
  add(std::move(failure), now);
}

void FailedSends::insert(Number number, FailedSend failure) {
  by_transfer_[{failure.id, failure.receiver}] = number;
  Allowance& allowance = allowance_of(failure);
  allowance.by_user[failure.user].insert(number);
  failures_[number] = std::move(failure);
  if (++allowance.used <= kMost) return;
  const auto most = std::ranges::max_element(allowance.by_user, {},
                                             [](const auto& each) { return each.second.size(); });
  note_dropped(1, erase(*most->second.begin()).time);
}

void FailedSends::note_dropped(uint64_t count, CalendarTime time) {
  if (time - in_place_of_dropped_.time >= kRecent) dropped_ = 0;
  dropped_ += count;
  in_place_of_dropped_ = {
      .receiver = FailedSend::kUnknownReceiver,
      .name = fmt::format("({} more)", dropped_),
      .error = {ErrorCode::kUnavailable,
                "the list had no room for these; look for event=send_failed in the daemon's log"},
      .time = std::max(time, in_place_of_dropped_.time)};
}

FailedSend FailedSends::erase(Number number) {
  FailedSend failure = std::move(failures_.extract(number).mapped());
  by_transfer_.erase({failure.id, failure.receiver});
  Allowance& allowance = allowance_of(failure);
  std::set<Number>& own = allowance.by_user.at(failure.user);
  own.erase(number);
  if (own.empty()) allowance.by_user.erase(failure.user);
  --allowance.used;
  return failure;
}

void FailedSends::note_gone(ClientTag client) {
  std::vector<Number> left;
  for (const auto& [user, numbers] : of_connected_.by_user) {
    for (const Number number : numbers) {
      if (failures_.at(number).client == client) left.push_back(number);
    }
  }
  const size_t before = failures_.size();
  for (const Number number : left) {
    FailedSend failure = erase(number);
    failure.client = nullptr;
    insert(number, std::move(failure));
  }
  if (failures_.size() != before) note_change();
}

std::vector<FailedSends::Number> FailedSends::numbers_of(TransferId id) const {
  std::vector<Number> numbers;
  for (auto each = by_transfer_.lower_bound({id, 0});
       each != by_transfer_.end() && each->first.first == id; ++each) {
    numbers.push_back(each->second);
  }
  return numbers;
}

// The receiver may have got another number since.
bool FailedSends::is_to(const FailedSend& failure, HostId receiver) const {
  return failure.receiver == receiver || failure.receiver == FailedSend::kUnknownReceiver ||
         (failure.receiver_key && receiver < context_.settings.shape.hosts() &&
          failure.receiver_key == context_.transport.key_of(receiver));
}

HostId FailedSends::receiver_to_show(const FailedSend& failure) const {
  if (!failure.receiver_key || failure.receiver >= context_.settings.shape.hosts()) {
    return failure.receiver;
  }
  const std::optional<HostKey> present = context_.transport.key_of(failure.receiver);
  return present && present != failure.receiver_key ? FailedSend::kUnknownReceiver
                                                    : failure.receiver;
}

void FailedSends::forget(TransferId id, HostId receiver, Instant now) {
  for (const Number number : numbers_of(id)) {
    if (is_to(failures_.at(number), receiver)) settle(number, now);
  }
}

bool FailedSends::has_receiver_left(const FailedSend& failure) const {
  const Transport& transport = context_.transport;
  if (!transport.is_ready() || transport.is_member(receiver_to_show(failure))) return false;
  for (HostId host = 0; failure.receiver_key && host < context_.settings.shape.hosts(); ++host) {
    if (transport.is_member(host) && transport.key_of(host) == failure.receiver_key) return false;
  }
  return true;
}

void FailedSends::forget_if_receiver_has_left(TransferId id, Instant now) {
  for (const Number number : numbers_of(id)) {
    if (has_receiver_left(failures_.at(number))) settle(number, now);
  }
}

void FailedSends::note_sent_again(TransferId id, HostId receiver, Instant now) {
  if (journals_.erase(id) > 0) remove_journal(id, now);
  forget(id, receiver, now);
  retry_store();
}

void FailedSends::note_saved(TransferId id, HostId receiver, Instant now) {
  for (const Number number : numbers_of(id)) {
    const FailedSend& failure = failures_.at(number);
    if (is_to(failure, receiver) && failure.error.code != ErrorCode::kMismatch) settle(number, now);
  }
  retry_store();
}

void FailedSends::settle(Number number, Instant now) {
  if (const auto journal = journals_.find(failures_.at(number).id);
      journal != journals_.end() && journal->second == number) {
    remove_journal(journals_.extract(journal).key(), now);
  }
  erase(number);
  note_change();
}

// Both of the record's files are written, so that damage to either loses nothing.
void FailedSends::note_change() {
  stores_due_ = 2;
  context_.needs_advancing = true;
}

// The stored list may name a send that is about to be saved, so it does not wait for its pause.
void FailedSends::retry_store() {
  if (std::exchange(retry_at_, kNever) != kNever) note_change();
}

bool FailedSends::is_saved(TransferId id) const {
  return std::ranges::all_of(numbers_of(id), [this](Number each) { return each < saved_up_to_; });
}

const FailedSend* FailedSends::find(TransferId id) const {
  const std::vector<Number> numbers = numbers_of(id);
  return numbers.empty() ? nullptr : &failures_.at(std::ranges::max(numbers));
}

const FailedSend* FailedSends::find(TransferId id, HostId receiver) const {
  std::vector<Number> numbers = numbers_of(id);
  std::erase_if(numbers, [&](Number each) { return !is_to(failures_.at(each), receiver); });
  return numbers.empty() ? nullptr : &failures_.at(std::ranges::max(numbers));
}

std::vector<std::pair<const FailedSend*, Duration>> FailedSends::recent(Instant now) const {
  std::vector<std::pair<const FailedSend*, Duration>> recent;
  const CalendarTime today = context_.disk.calendar_time(now);
  const auto list = [&](const FailedSend& failure) {
    const std::chrono::nanoseconds age = std::max(today, failure.time) - failure.time;
    if (age < kRecent) recent.emplace_back(&failure, age);
  };
  for (const auto& [number, failure] : failures_) list(failure);
  if (dropped_ > 0) list(in_place_of_dropped_);
  std::ranges::reverse(recent);
  return recent;
}

// If the disk fails, the journals stay, and the next incarnation takes those sends up again.
void FailedSends::advance(Instant now) {
  if (!record_.advance(now)) retry_at_ = now + kPauseAfterFailedStore;
  if (now >= retry_at_) retry_store();
  if (!is_loaded_ || record_.deadline() != kNever) return;
  if (record_.is_saved()) saved_up_to_ = stored_up_to_;
  std::erase_if(journals_, [&](const auto& journal) {
    if (journal.second < saved_up_to_) remove_journal(journal.first, now);
    return journal.second < saved_up_to_;
  });
  if (stores_due_ == 0) return;
  --stores_due_;
  files::FailedSends stored;
  for (const auto& [number, failure] : failures_) write(failure, *stored.add_sends());
  if (dropped_ > 0) {
    stored.set_dropped(dropped_);
    stored.set_dropped_unix_nanoseconds(in_place_of_dropped_.time.time_since_epoch().count());
  }
  record_.store(stored.SerializeAsString());
  stored_up_to_ = next_number_;
  std::ignore = record_.advance(now);
}

void FailedSends::remove_journal(TransferId id, Instant now) {
  context_.background_jobs.push(DurableValue(context_.disk, journal_name(id)).erase(now));
}

}  // namespace weft
