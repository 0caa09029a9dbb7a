#include "core/files/rivals.h"

#include <utility>

#include "core/base/durable_value.h"
#include "core/files/turns.h"

namespace weft {
namespace {

// To forget a sender can only cost it a refusal, if a late send is quicker.
constexpr size_t kMostNamesKept = 16384;

using Unfinished = std::optional<files::ReceiverJournal>;

Result<Unfinished> read_unfinished(Directory& directory, TransferKey key) {
  const Result<DurableValue::Found> record = DurableValue::read(directory, record_path(key));
  if (!record) return record.error();
  files::ReceiverJournal journal;
  const bool is_unfinished = record->value && journal.ParseFromString(*record->value) &&
                             journal.outcome() == files::ReceiverJournal::NONE;
  return is_unfinished ? Unfinished(journal) : std::nullopt;
}

}  // namespace

bool RecentRivals::has_any(uint64_t name, HostKey sender) const {
  const Senders* const senders = find(name);
  return senders != nullptr && (senders->last != sender || senders->has_rival_until);
}

void RecentRivals::note_issued(uint64_t name, HostKey sender, uint64_t turn) {
  Senders& senders = renew(name, sender);
  if (senders.last != sender) senders = {sender, turn};
}

void RecentRivals::note_used(uint64_t name, HostKey sender, uint64_t turn) {
  Senders& senders = renew(name, sender);
  if (senders.last == sender && turn >= senders.has_rival_until) senders.has_rival_until.reset();
}

const RecentRivals::Senders* RecentRivals::find(uint64_t name) const {
  for (const auto* half : {&newer_, &older_}) {
    if (const auto found = half->find(name); found != half->end()) return &found->second;
  }
  return nullptr;
}

RecentRivals::Senders& RecentRivals::renew(uint64_t name, HostKey sender) {
  const Senders* const known = find(name);
  const Senders senders = known != nullptr ? *known : Senders{sender};
  if (newer_.size() >= kMostNamesKept) older_ = std::exchange(newer_, {});
  return newer_[name] = senders;
}

bool InheritedRivals::has_any(Directory& directory, const std::string& name, HostKey sender,
                              uint64_t incarnation) {
  if (!is_loaded_ && !load(directory)) return true;
  for (auto [each, end] = by_name_.equal_range(name); each != end;) {
    if (each->second.sender == sender) {
      ++each;
      continue;
    }
    const Result<Unfinished> rival = read_unfinished(directory, each->second);
    if (!rival) return true;
    if (*rival) {
      const Result<bool> may_land = may_take_name(directory, name, (*rival)->turn(), incarnation);
      if (!may_land || *may_land) return true;
    }
    each = by_name_.erase(each);
  }
  return false;
}

Status InheritedRivals::load(Directory& directory) {
  by_name_.clear();
  const Result<std::vector<std::string>> files = directory.list(kPartialFolder);
  if (!files) return files.error();
  for (const std::string& file : *files) {
    const std::optional<TransferKey> key = key_of_file(file);
    if (!key) continue;
    const Result<Unfinished> journal = read_unfinished(directory, *key);
    if (!journal) return journal.error();
    if (*journal && !(*journal)->turn().is_late()) {
      by_name_.emplace((*journal)->manifest().name(), *key);
    }
  }
  is_loaded_ = true;
  return {};
}

}  // namespace weft
