#include "core/files/failed_sends.h"

#include <algorithm>
#include <map>

#include "core/files/outgoing_file.h"

namespace weft {
namespace {

constexpr std::chrono::days kRecent{7};
constexpr size_t kLongestMessage = 900;

std::string serialize(const std::vector<FailedSend>& failures) {
  files::FailedSends stored;
  for (const FailedSend& failure : failures) {
    files::FailedSends::Send& send = *stored.add_sends();
    send.set_id(failure.id);
    send.set_receiver(failure.receiver);
    send.set_user(failure.user);
    send.set_name(failure.name);
    send.set_error_code(static_cast<uint32_t>(failure.error.code));
    send.set_error_message(failure.error.message);
    send.set_unix_nanoseconds(failure.time.time_since_epoch().count());
  }
  return stored.SerializeAsString();
}

std::vector<FailedSend> parse(const std::string& bytes) {
  std::vector<FailedSend> failures;
  files::FailedSends stored;
  if (!stored.ParseFromString(bytes)) return failures;
  for (const files::FailedSends::Send& send : stored.sends()) {
    failures.push_back({.id = send.id(),
                        .receiver = static_cast<HostId>(send.receiver()),
                        .user = send.user(),
                        .name = send.name(),
                        .error = {static_cast<ErrorCode>(send.error_code()), send.error_message()},
                        .time = CalendarTime(std::chrono::nanoseconds(send.unix_nanoseconds()))});
  }
  return failures;
}

void drop_one(std::vector<FailedSend>& failures) {
  std::map<UserId, size_t> counts;
  for (const FailedSend& failure : failures) ++counts[failure.user];
  failures.erase(std::ranges::max_element(
      failures, {}, [&](const FailedSend& failure) { return counts.at(failure.user); }));
}

}  // namespace

void FailedSends::load(const DurableValue::Found& found, Instant now) {
  record_.adopt(found, now);
  std::vector<FailedSend> earlier = parse(found.value.value_or(""));
  std::erase_if(earlier, [this](const FailedSend& each) { return find(each.id) != nullptr; });
  failures_.insert(failures_.begin(), earlier.begin(), earlier.end());
  is_loaded_ = true;
}

void FailedSends::add(FailedSend failure, Instant now) {
  failure.time = context_.disk.calendar_time(now);
  failure.name = failure.name.substr(0, kLongestFileName);
  failure.error.message = failure.error.message.substr(0, kLongestMessage);
  if (listener_) listener_(failure);
  std::erase_if(failures_, [&](const FailedSend& each) { return each.id == failure.id; });
  failures_.push_back(std::move(failure));
  if (failures_.size() > kMost) drop_one(failures_);
  has_changed_ = context_.needs_advancing = true;
}

void FailedSends::add_in_place_of_journal(FailedSend failure, Instant now) {
  journals_.insert(failure.id);
  add(std::move(failure), now);
}

void FailedSends::forget(TransferId id, Instant now) {
  // At once, since a new send under this identity is about to write its own.
  if (journals_.erase(id) > 0) remove_journal(id, now);
  if (std::erase_if(failures_, [id](const FailedSend& each) { return each.id == id; }) > 0) {
    has_changed_ = context_.needs_advancing = true;
  }
}

const FailedSend* FailedSends::find(TransferId id) const {
  const auto found = std::ranges::find(failures_, id, &FailedSend::id);
  return found == failures_.end() ? nullptr : &*found;
}

std::vector<std::pair<const FailedSend*, Duration>> FailedSends::recent(Instant now) const {
  std::vector<std::pair<const FailedSend*, Duration>> recent;
  const CalendarTime today = context_.disk.calendar_time(now);
  for (auto each = failures_.rbegin(); each != failures_.rend(); ++each) {
    const std::chrono::nanoseconds age = std::max(today, each->time) - each->time;
    if (age < kRecent) recent.emplace_back(&*each, age);
  }
  return recent;
}

// If the disk fails, the journals stay, and the next incarnation takes those sends up again.
void FailedSends::advance(Instant now) {
  std::ignore = record_.advance(now);
  if (!is_loaded_ || record_.deadline() != kNever) return;
  if (std::exchange(has_changed_, false)) {
    record_.store(serialize(failures_));
    std::ignore = record_.advance(now);
  } else if (record_.is_saved()) {
    for (const TransferId id : std::exchange(journals_, {})) remove_journal(id, now);
  }
}

void FailedSends::remove_journal(TransferId id, Instant now) {
  context_.background_jobs.push(DurableValue(context_.disk, journal_name(id)).erase(now));
}

}  // namespace weft
