#include "daemon/clients/group_failures.h"

#include <algorithm>

#include "client_protocol/protocol.h"

namespace weft::clients {
namespace {

constexpr Duration kRoundPeriod = 250ms;

// Twice PyTorch's default timeout. A host that is away for longer learns by asking.
constexpr Duration kLongestReminding = 3600s;
constexpr size_t kMostForShare = 1 << 16;

// Tenants' failures must leave room in the table for everybody's ranks.
constexpr size_t kMostRows = RecordTable::kMostWords / RecordTable::kRowWords / 2;

// Nor may they slow the next daemon's start, which reads them all. Past the first number of rows a
// tenant's reasons are cut short, so that the second leaves room for all of its reminders.
constexpr size_t kMostRowsWithWholeReasons = 1 << 14;
constexpr size_t kMostRowsForTenant = 3 * kMostForShare;
constexpr size_t kShortReason = 32;

// A silent host costs one reminder a round, however many groups have failed. Each answer earns it
// more in the next.
constexpr size_t kRemindersForAnswer = 4;
constexpr size_t kMostInRound = 256;

// Followed by the hosts, and then the message. All that is cut into pieces, each with a row.
struct FailureHead {
  Instant until;
  UserId share = kOperator;
  uint32_t hosts = 0;
  uint32_t code = 0;
  int32_t culprit = -1;
};

struct FailurePiece {
  static constexpr RecordTable::Kind kKind = RecordTable::Kind::kFailure;
  GroupId group = 0;
  uint32_t offset = 0;
  uint32_t bytes_in_all = 0;
  std::array<char, 32> bytes{};
};

}  // namespace

void GroupFailures::read_table(Instant now) {
  const auto pieces = table_.read<FailurePiece>();
  // A power cut may have left pieces of several versions of a record. Their sizes tell them apart.
  std::map<std::pair<GroupId, uint32_t>, std::string> begun;
  for (const auto& [row, piece] : pieces) {
    std::string& whole = begun[{piece.group, piece.bytes_in_all}];
    if (piece.offset == 0) whole.clear();
    if (piece.offset != whole.size()) continue;
    whole.append(piece.bytes.data(), piece.bytes.size());
    if (whole.size() < piece.bytes_in_all) continue;
    std::string_view rest(whole.data(), piece.bytes_in_all);
    const FailureHead head = take<FailureHead>(rest).value();
    std::vector<HostId> hosts;
    while (hosts.size() < head.hosts) hosts.push_back(take<HostId>(rest).value());
    // One that ends too late is from before a reboot, which has set the clock back.
    if (head.until > now + kLongestReminding) hosts.clear();
    Error error{static_cast<ErrorCode>(head.code), std::string(rest)};
    if (head.culprit >= 0) error.culprit = static_cast<HostId>(head.culprit);
    remind(piece.group, hosts, error, head.share, now, head.until);
  }
  for (const auto& [row, piece] : pieces) table_.erase(row);
}

void GroupFailures::keep(GroupId group, const Error& error, UserId share) {
  if (!failures_.contains(group) && memberships_.has_ranks(group)) {
    write(group, failures_[group] = {error, share}, {});
  }
}

void GroupFailures::remind(GroupId group, std::span<const HostId> unheard, const Error& error,
                           UserId share, Instant now, Instant until) {
  if (peers_.empty()) next_round_ = now + kRoundPeriod;
  Failure& failure = failures_.try_emplace(group, Failure{error}).first->second;
  if (failure.unheard == 0) failure.share = share;
  failure.until = std::min(until, now + kLongestReminding);
  size_t& reminders = reminders_[failure.share];
  for (const HostId host : unheard) {
    if (reminders < kMostForShare && peers_[{host, failure.share}].unheard.insert(group).second) {
      ++reminders;
      ++failure.unheard;
    }
  }
  write(group, failure, unheard);
  restore(group, now);
  drop_if_unneeded(group);
}

void GroupFailures::write(GroupId group, Failure& failure, std::span<const HostId> unheard) {
  const Error& error = failure.error;
  const int32_t culprit = error.culprit && !error.culprit_is_guess ? *error.culprit : -1;
  std::string bytes =
      encode(FailureHead{failure.until, failure.share, static_cast<uint32_t>(unheard.size()),
                         static_cast<uint32_t>(error.code), culprit});
  for (const HostId host : unheard) bytes += encode(host);
  size_t& own_rows = rows_by_share_[failure.share];
  const auto has_room = [&](size_t most) { return failure.share == kOperator || own_rows < most; };
  bytes +=
      has_room(kMostRowsWithWholeReasons) ? error.message : error.message.substr(0, kShortReason);
  const Rows replaced = std::exchange(failure.stored, {failure.share});
  FailurePiece piece{.group = group, .bytes_in_all = static_cast<uint32_t>(bytes.size())};
  for (; piece.offset < bytes.size() && rows_ < kMostRows && has_room(kMostRowsForTenant);
       piece.offset += piece.bytes.size()) {
    bytes.copy(piece.bytes.data(), piece.bytes.size(), piece.offset);
    failure.stored.rows.push_back(table_.add(piece));
    ++rows_;
    ++own_rows;
  }
  erase_rows(replaced);
}

void GroupFailures::restore(GroupId group, Instant now) {
  if (const auto found = failures_.find(group); found != failures_.end()) {
    host_.abort(group, {}, Error(found->second.error), now, found->second.share);
  }
}

void GroupFailures::erase_rows(const Rows& erased) {
  for (const RecordTable::Row row : erased.rows) table_.erase(row);
  rows_ -= erased.rows.size();
  rows_by_share_[erased.share] -= erased.rows.size();
}

void GroupFailures::drop_if_unneeded(GroupId group) {
  const auto found = failures_.find(group);
  if (found != failures_.end() && found->second.unheard == 0 && !memberships_.has_ranks(group)) {
    erase_rows(failures_.extract(found).mapped().stored);
  }
}

bool GroupFailures::stop_reminding(Peer& peer, GroupId group) {
  if (peer.unheard.erase(group) == 0) return false;
  --reminders_[failures_.at(group).share];
  --failures_.at(group).unheard;
  drop_if_unneeded(group);
  return true;
}

void GroupFailures::note_heard(GroupId group, HostId host) {
  for (auto each = peers_.lower_bound({host, 0}); each != peers_.end() && each->first.first == host;
       ++each) {
    if (stop_reminding(each->second, group)) ++each->second.answers;
  }
}

void GroupFailures::expire(Instant now) {
  if (now < deadline()) return;
  next_round_ = now + kRoundPeriod;
  for (auto& [key, peer] : peers_) send_reminders(key.first, peer, now);
  std::erase_if(peers_, [](const auto& each) { return each.second.unheard.empty(); });
}

void GroupFailures::send_reminders(HostId host, Peer& peer, Instant now) {
  const size_t earned = 1 + kRemindersForAnswer * std::exchange(peer.answers, 0);
  for (size_t sent = 0; sent < std::min({earned, kMostInRound, peer.unheard.size()});) {
    const auto next = peer.unheard.upper_bound(peer.last_sent);
    peer.last_sent = next != peer.unheard.end() ? *next : *peer.unheard.begin();
    if (const Failure& failure = failures_.at(peer.last_sent); now < failure.until) {
      host_.remind_of_failure(peer.last_sent, failure.error, host, now, failure.share);
      ++sent;
    } else {
      stop_reminding(peer, peer.last_sent);
    }
  }
}

}  // namespace weft::clients
