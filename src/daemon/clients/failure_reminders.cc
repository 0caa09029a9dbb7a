#include "daemon/clients/failure_reminders.h"

#include <algorithm>

namespace weft::clients {
namespace {

constexpr Duration kRoundPeriod = 250ms;

// Twice PyTorch's default timeout. A host that is away for longer learns by asking.
constexpr Duration kLongestReminding = 3600s;
constexpr size_t kMostForShare = 1 << 16;

// A silent host costs one reminder a round, however many groups have failed. Each answer earns it
// more in the next.
constexpr size_t kRemindersForAnswer = 4;
constexpr size_t kMostInRound = 256;

}  // namespace

void FailureReminders::keep_in(FailureLog log, int hosts_in_fabric, Instant now) {
  std::vector<FailureLog::Record> records = log.records();
  log_ = std::move(log);
  log_.clear();
  for (FailureLog::Record& record : records) {
    // One that ends too late is from before a reboot, which has set the clock back.
    if (record.until <= now || record.until > now + kLongestReminding) continue;
    adopt(std::move(record), hosts_in_fabric, now);
  }
}

void FailureReminders::adopt(FailureLog::Record record, int hosts_in_fabric, Instant now) {
  record.until = std::min(record.until, now + kLongestReminding);
  std::erase_if(record.hosts, [&](HostId host) { return host >= hosts_in_fabric; });
  // For those who ask. It is announced to nobody, since thousands at once would delay sound work.
  host_.abort(record.group, {}, record.error, now, record.share);
  add(record, now);
}

void FailureReminders::add(GroupId group, std::span<const HostId> hosts, const Error& error,
                           UserId share, Instant now) {
  add({group, {hosts.begin(), hosts.end()}, error, share, now + kLongestReminding}, now);
}

void FailureReminders::add(const FailureLog::Record& record, Instant now) {
  if (peers_.empty()) next_round_ = now + kRoundPeriod;
  const Reminder reminder{std::make_shared<const Error>(record.error), record.until};
  size_t& count = counts_[record.share];
  const size_t count_before = count;
  for (const HostId host : record.hosts) {
    if (host == self_ || count >= kMostForShare) continue;
    if (peers_[{host, record.share}].unheard.emplace(record.group, reminder).second) ++count;
  }
  if (count > count_before) {
    log_.append(record, std::bind_front(&FailureReminders::is_unheard, this));
  }
}

bool FailureReminders::is_unheard(const FailureLog::Record& record) const {
  return std::ranges::any_of(record.hosts, [&](HostId host) {
    const auto peer = peers_.find({host, record.share});
    return peer != peers_.end() && peer->second.unheard.contains(record.group);
  });
}

void FailureReminders::note_heard(GroupId group, HostId host) {
  for (auto each = peers_.lower_bound({host, 0}); each != peers_.end() && each->first.first == host;
       ++each) {
    if (each->second.unheard.erase(group) == 0) continue;
    ++each->second.answers;
    --counts_[each->first.second];
  }
}

void FailureReminders::expire(Instant now) {
  if (now < deadline()) return;
  next_round_ = now + kRoundPeriod;
  for (auto& [key, peer] : peers_) remind(key.first, key.second, peer, now);
  std::erase_if(peers_, [](const auto& each) { return each.second.unheard.empty(); });
  if (peers_.empty()) log_.clear();
}

void FailureReminders::remind(HostId host, UserId share, Peer& peer, Instant now) {
  const size_t earned = 1 + kRemindersForAnswer * std::exchange(peer.answers, 0);
  for (size_t left = std::min({earned, kMostInRound, peer.unheard.size()}); left > 0;) {
    auto next = peer.unheard.upper_bound(peer.last_sent);
    if (next == peer.unheard.end()) next = peer.unheard.begin();
    peer.last_sent = next->first;
    if (now < next->second.until) {
      host_.remind_of_failure(next->first, *next->second.error, host, now, share);
      --left;
    } else {
      peer.unheard.erase(next);
      --counts_[share];
      left = std::min(left, peer.unheard.size());
    }
  }
}

}  // namespace weft::clients
