#include "daemon/clients/membership_table.h"

#include <algorithm>
#include <climits>
#include <limits>

#include "io/process.h"

namespace weft::clients {
namespace {

// The first look waits too, so that the ranks which live on have said by then what had succeeded.
constexpr Duration kBetweenLooks = 500ms;

// So many groups are remembered for each user once their ranks have gone, and so many such ranks
// for the next daemon. Whoever waits for one that is forgotten times out.
constexpr size_t kMostGone = 1 << 16;

// In all of a tenant's groups of those, which then take about 65 MB.
constexpr size_t kMostGoneRanks = 8 * kMostGone;

// No host has so many in a group, but a client could claim that they had left, to slow each search.
constexpr size_t kMostRanksHere = 2048;

// Charged for the tickets that no daemon has heard of, so that they push out no user's records.
constexpr UserId kUnknownUser = std::numeric_limits<UserId>::max();

OwnerKey key_of(pid_t process, const Presence& presence) {
  return mix(process, presence.byte);
}

}  // namespace

MembershipTable::MembershipTable(RecordTable& table, std::unique_ptr<PresenceWatch> presences,
                                 Instant now)
    : table_(table),
      presences_(std::move(presences)),
      pid_namespace_(own_pid_namespace()),
      rows_of_gone_(table, kMostGone),
      incarnations_(table, kMostGone),
      awaited_(table.read<Record>()),
      next_look_(now + kBetweenLooks) {
  for (const auto& [row, record] : awaited_) {
    if (record.has_gone != 0) {
      rows_of_gone_.add(record.user, row);
    } else {
      ++ranks_awaited_of_[key_of(record.process, record.presence)];
    }
  }
  std::ranges::sort(awaited_, {}, [](const auto& each) { return each.second.name(); });
  test_locks();
  if (awaited_.empty()) incarnations_.give_up_inherited();
}

MembershipTable::Admission MembershipTable::join(const GroupRank& rank, uint64_t roster_hash,
                                                 UserId user, const Owner& owner,
                                                 Incarnation incarnation) {
  const auto end = members_.upper_bound({rank.group, INT_MAX});
  const auto earlier = std::find_if(members_.lower_bound({rank.group, 0}), end,
                                    [](const auto& each) { return each.second.roster_hash; });
  if (earlier != end && earlier->second.roster_hash != roster_hash) return Admission::kOtherRoster;
  Member& member = members_[rank];
  if (std::exchange(member.roster_hash, roster_hash)) return Admission::kUsedBefore;
  member.row = table_.add(
      Record{rank.group, rank.rank, user, 0, owner.process, pid_namespace_, owner.presence});
  member.incarnation = incarnation & ~kKnowsUs;
  if (member.incarnation != 0) {
    incarnations_.note_join(member.incarnation, user, key_of(owner.process, owner.presence),
                            member.row != RecordTable::kNoRow);
  }
  stop_awaiting(rank);
  return Admission::kAdmitted;
}

size_t MembershipTable::count_ranks(GroupId group) const {
  return std::distance(members_.lower_bound({group, 0}), members_.upper_bound({group, INT_MAX}));
}

void MembershipTable::note_gone(const GroupRank& rank, UserId user) {
  if (!members_.contains(rank) && count_ranks(rank.group) >= kMostRanksHere) {
    return stop_awaiting(rank);
  }
  Member& member = members_[rank];
  const size_t place = first_awaited_from(rank);
  const bool is_on_record = place < awaited_.size() && awaited_[place].second.name() == rank &&
                            awaited_[place].second.has_gone != 0;
  const bool is_news = !std::exchange(member.has_gone, true);
  if (is_news && !is_on_record) {
    rows_of_gone_.add(user, table_.add(Record{rank.group, rank.rank, user, /*has_gone=*/1}));
  }
  table_.erase(std::exchange(member.row, RecordTable::kNoRow));
  if (member.incarnation != 0) incarnations_.note_departure(std::exchange(member.incarnation, 0));
  stop_awaiting(rank);

  if (!is_news || has_ranks(rank.group)) return;
  VacantGroups& vacant = vacant_[user];
  const size_t count = count_ranks(rank.group);
  vacant.groups.push({rank.group, count});
  vacant.ranks += count;
  while (vacant.groups.size() > kMostGone || (user != kOperator && vacant.ranks > kMostGoneRanks)) {
    const auto [oldest, ranks] = vacant.groups.pop();
    vacant.ranks -= ranks;
    if (!has_ranks(oldest)) {
      members_.erase(members_.lower_bound({oldest, 0}), members_.upper_bound({oldest, INT_MAX}));
    }
  }
}

Whereabouts MembershipTable::look_for(const GroupRank& rank, Incarnation incarnation) {
  using enum Whereabouts::Kind;
  if (members_.contains(rank)) return {};
  const Whereabouts known = incarnations_.look_for(incarnation);
  if (known.kind == kHereOrLate) return known;
  // An earlier daemon's rank comes back with its client, whatever other clients do.
  if (const auto earlier = incarnations_.earlier_owner_of(incarnation)) {
    const auto [owner, user] = *earlier;
    return {ranks_awaited_of_.contains(owner) ? kHereOrLate : kGone, user};
  }
  if (known.kind == kGone) return known;
  const auto byte =
      presences_ != nullptr ? byte_named_by(incarnation, presences_->identity()) : std::nullopt;
  if (byte) return {presences_->has_found_unlocked(*byte) ? kGone : kHereOrLate, kUnknownUser};
  return ranks_awaited_of_.empty() ? known : Whereabouts();
}

size_t MembershipTable::first_awaited_from(const GroupRank& rank) const {
  const auto name_of = [](const auto& each) { return each.second.name(); };
  return std::ranges::lower_bound(awaited_, rank, {}, name_of) - awaited_.begin();
}

void MembershipTable::stop_awaiting(const GroupRank& rank) {
  for (auto& [row, record] : std::span(awaited_).subspan(first_awaited_from(rank))) {
    if (record.name() != rank) break;
    if (record.has_gone == 0 && row != RecordTable::kNoRow) {
      table_.erase(row);
      const auto owner = ranks_awaited_of_.find(key_of(record.process, record.presence));
      if (--owner->second == 0) ranks_awaited_of_.erase(owner);
    }
    row = RecordTable::kNoRow;
  }
}

bool MembershipTable::has_been_here(const GroupRank& rank) const {
  const size_t place = first_awaited_from(rank);
  return members_.contains(rank) ||
         (place < awaited_.size() && awaited_[place].second.name() == rank);
}

bool MembershipTable::has_gone(const GroupRank& rank) const {
  const auto found = members_.find(rank);
  return found != members_.end() && found->second.has_gone;
}

std::optional<int> MembershipTable::find_gone(const OperationId& id) const {
  if (id.sequence >= kFirstSendSequence) {
    for (const int rank : {sending_rank(id.sequence), receiving_rank(id.sequence)}) {
      if (has_gone({id.group, rank})) return rank;
    }
    return std::nullopt;
  }
  for (auto each = members_.lower_bound({id.group, 0});
       each != members_.end() && each->first.group == id.group; ++each) {
    if (each->second.has_gone) return each->first.rank;
  }
  return std::nullopt;
}

bool MembershipTable::has_ranks(GroupId group) const {
  for (const auto& [row, record] : std::span(awaited_).subspan(first_awaited_from({group, 0}))) {
    if (record.group != group) break;
    if (record.has_gone == 0 && row != RecordTable::kNoRow) return true;
  }
  return std::any_of(members_.lower_bound({group, 0}), members_.upper_bound({group, INT_MAX}),
                     [](const auto& each) { return !each.second.has_gone; });
}

std::vector<MembershipTable::Record> MembershipTable::look_for_gone(Instant now) {
  std::vector<Record> gone;
  if (now < deadline()) return gone;
  next_look_ = now + kBetweenLooks;
  std::erase_if(awaited_, [](const auto& each) { return each.first == RecordTable::kNoRow; });
  if (awaited_.empty()) incarnations_.give_up_inherited();
  const std::set<uint64_t> unlocked = test_locks();
  std::map<pid_t, bool> has_ended{{0, false}};
  for (const auto& [row, record] : awaited_) {
    const pid_t process = record.pid_namespace == pid_namespace_ ? record.process : 0;
    const auto [verdict, is_new] = has_ended.try_emplace(process);
    if (is_new) verdict->second = has_process_ended(process);
    if (record.has_gone != 0 || verdict->second || unlocked.contains(byte_of(record))) {
      gone.push_back(record);
    }
  }
  return gone;
}

uint64_t MembershipTable::byte_of(const Record& record) const {
  const bool is_ours = presences_ != nullptr && record.presence.file == presences_->identity();
  return is_ours ? record.presence.byte : 0;
}

std::set<uint64_t> MembershipTable::test_locks() {
  std::set<uint64_t> bytes;
  for (const auto& [row, record] : awaited_) {
    if (const uint64_t byte = byte_of(record); byte != 0) bytes.insert(byte);
  }
  return presences_ != nullptr ? presences_->test(std::move(bytes)) : bytes;
}

}  // namespace weft::clients
