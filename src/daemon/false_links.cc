#include "daemon/false_links.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "core/base/text.h"
#include "core/files/receiver_jobs.h"
#include "daemon/finish_task.h"
#include "io/disk/tenant_access.h"
#include "io/disk/tenant_folders.h"

namespace weft {
namespace {

namespace fs = std::filesystem;
using Journal = files::ReceiverJournal;
using Names = std::vector<std::string>;  // Inside the state directory.

constexpr const char* kHeldFolder = TenantFolders::kHeldFolder;
constexpr char kSetAsideFolder[] = "transfers/set-aside";

struct LinkedFile {
  Names names;
  uint64_t size = 0;
  CalendarTime modified;  // A link has that of the earlier file.
};

bool is_in(const std::string& name, const std::string& folder) {
  return name.starts_with(folder + "/");
}

bool is_partial(const std::string& name) {
  return is_in(name, kPartialFolder) && key_of_file(fs::path(name).filename());
}

bool is_final(const std::string& name) {
  return is_in(name, kReceivedFolder) || is_in(name, kTenantsFolder);
}

std::string links_of(UserId tenant) {
  return fmt::format("{}/{}", kHeldFolder, tenant);
}

UserId user_of(const Journal& journal) {
  return split_full_name(journal.manifest().name()).first;
}

// A tenant's file has one name in transfers/held anyway.
std::vector<LinkedFile> find_linked_files(const fs::path& state) {
  std::map<std::pair<dev_t, ino_t>, LinkedFile> by_inode;
  walk_tenants_folder(state, [&](const fs::path& path, const struct stat& facts) {
    if (!S_ISREG(facts.st_mode) || facts.st_nlink == 1) return;
    const std::string name = path.lexically_relative(state);
    if (is_in(name, kSetAsideFolder)) return;
    LinkedFile& file = by_inode[{facts.st_dev, facts.st_ino}];
    file.names.push_back(name);
    file.size = facts.st_size;
    file.modified = CalendarTime(facts.st_mtim.tv_sec * 1s + facts.st_mtim.tv_nsec * 1ns);
  });
  std::vector<LinkedFile> files;
  for (auto& [inode, file] : by_inode) {
    const auto is_plain = [](const std::string& name) { return !is_in(name, kHeldFolder); };
    if (std::ranges::count_if(file.names, is_plain) > 1) files.push_back(std::move(file));
  }
  return files;
}

class Repair {
 public:
  Repair(Disk& disk, const CopiedRecords& records, const PutInDoubt& put_in_doubt)
      : disk_(disk), records_(records), put_in_doubt_(put_in_doubt) {
    for (const auto& [key, journal] : records.journals) {
      by_name_.emplace(received_path(journal.manifest().name()), key);
    }
  }

  Status check(const LinkedFile& file);

 private:
  std::optional<TransferKey> delivery_of(const std::string& name, const LinkedFile& file) const;
  std::optional<Journal> journal_of_partial_file(const std::string& name);
  Result<Digest> digest_of(const std::string& name);
  Status set_aside(Names names);

  Disk& disk_;
  const CopiedRecords& records_;
  const PutInDoubt& put_in_doubt_;
  std::multimap<std::string, TransferKey> by_name_;
  const std::string aside_ = fmt::format(
      "{}/{}", kSetAsideFolder, disk_.calendar_time(clock_now()).time_since_epoch().count());
};

// The last to have had that name, unless it came before the copy was begun, or a consumer has
// written to the file since.
std::optional<TransferKey> Repair::delivery_of(const std::string& name,
                                               const LinkedFile& file) const {
  if (is_partial(name)) {
    const std::optional<TransferKey> key = key_of_file(fs::path(name).filename());
    return key && records_.journals.contains(*key) ? key : std::nullopt;
  }
  std::optional<TransferKey> last;
  int64_t latest = std::max(records_.copied_after, file.modified).time_since_epoch().count();
  for (auto [entry, end] = by_name_.equal_range(name); entry != end; ++entry) {
    const Journal& journal = records_.journals.at(entry->second);
    if (journal.saved_at() < latest || journal.saved_at() == 0) continue;
    last = entry->second;
    latest = journal.saved_at();
  }
  return last;
}

// Whatever its outcome so far. Nothing if the copy has missed it.
std::optional<Journal> Repair::journal_of_partial_file(const std::string& name) {
  const TransferKey key = key_of_file(fs::path(name).filename()).value_or(TransferKey());
  const Result<StoredTransfer> found = finish(disk_.run(
      clock_now(), [key](Directory& directory) { return load_transfer(directory, key); }));
  Journal journal;
  const bool is_read = found && journal.ParseFromString(found->record.value.value_or(""));
  return is_read && journal.has_manifest() ? std::optional(journal) : std::nullopt;
}

Result<Digest> Repair::digest_of(const std::string& name) {
  const Result<std::unique_ptr<File>> file = finish(disk_.run(
      clock_now(), [name](Directory& directory) { return directory.open_to_read(name); }));
  if (!file) return file.error();
  return finish((*file)->digest(clock_now()));
}

// A tenant can choose a name that cannot be moved, which must not keep the daemon from starting.
Status Repair::set_aside(Names names) {
  // The evidence goes last, for a daemon that dies meanwhile.
  std::partition(names.begin(), names.end(), is_final);
  for (const std::string& name : names) {
    const std::string to = aside_ + "/" + name;
    const Status moved = finish(disk_.run(
        clock_now(), [name, to](Directory& directory) { return directory.rename(name, to); }));
    spdlog::warn(R"(event=false_link_in_backup path="{}" {}="{}")", as_one_line(name),
                 moved ? "moved_to" : "error", as_one_line(moved ? to : moved.error().message));
  }
  return names.empty() ? Status() : finish(disk_.sync(clock_now()));
}

Status Repair::check(const LinkedFile& file) {
  std::map<TransferKey, std::string> deliveries;
  for (const std::string& name : file.names) {
    if (const std::optional<TransferKey> key = delivery_of(name, file)) deliveries[*key] = name;
  }
  const auto partial = std::ranges::find_if(file.names, is_partial);
  const bool has_partial_name = partial != file.names.end();
  if (!has_partial_name && deliveries.empty()) return {};

  const std::optional<Journal> arriving =
      has_partial_name ? journal_of_partial_file(*partial) : std::nullopt;
  // A tenant can link a sparse file of any size, which would take hours to hash.
  const bool has_known_size = (arriving && arriving->manifest().size() == file.size) ||
                              std::ranges::any_of(records_.journals, [&](const auto& entry) {
                                return entry.second.manifest().size() == file.size;
                              });
  const std::string& any_name = has_partial_name ? *partial : deliveries.begin()->second;
  const Result<Digest> digest = has_known_size ? digest_of(any_name) : Digest();
  if (!digest) return {};  // A consumer may have made it private.
  const auto describes_it = [&](const Journal& journal) {
    const files::Manifest& manifest = journal.manifest();
    return manifest.size() == file.size &&
           *digest == Digest{manifest.digest_low(), manifest.digest_high()};
  };
  // A copy can meet a whole file before its rename and again after it.
  const auto is_its_own = [&](const std::string& name) {
    return !is_final(name) || name == received_path(arriving->manifest().name());
  };
  bool is_whole =
      arriving && describes_it(*arriving) && std::ranges::all_of(file.names, is_its_own);
  std::set<UserId> misled_users;
  std::set<std::string> late_names;
  for (const auto& [key, name] : deliveries) {
    const Journal& journal = records_.journals.at(key);
    if (describes_it(journal)) {
      is_whole = true;
    } else {
      misled_users.insert(user_of(journal));
      const CalendarTime saved_at(std::chrono::nanoseconds(journal.saved_at()));
      if (records_.begun_after && saved_at > *records_.begun_after) late_names.insert(name);
      if (Status put = put_in_doubt_(key); !put) return put;
    }
  }
  if (!has_partial_name && misled_users.empty()) return {};

  std::set<UserId> rightful_users;
  bool is_under_own_name = false;
  for (const auto& [key, journal] : records_.journals) {
    if (!describes_it(journal)) continue;
    rightful_users.insert(user_of(journal));
    const std::string name = received_path(journal.manifest().name());
    is_under_own_name |= std::ranges::count(file.names, name) > 0;
    late_names.erase(name);
  }
  is_whole |= is_under_own_name;
  // Only the daemon gives names in transfers/held, and never to another user's file. But one whose
  // names are all the user's may be an older file of its own, whose record is in the archive.
  const auto is_anothers = [&](UserId user) {
    const auto is_held = [user](const std::string& name) { return is_in(name, links_of(user)); };
    const auto is_own = [&](const std::string& name) {
      return is_held(name) || is_in(name, folder_of(user));
    };
    return !rightful_users.empty() && !rightful_users.contains(user) &&
           !std::ranges::all_of(file.names, is_own) && std::ranges::any_of(file.names, is_held);
  };
  Names wrong;
  std::ranges::copy_if(file.names, std::back_inserter(wrong), [&](const std::string& name) {
    if (is_partial(name)) return true;  // To resume it would write into the other names' file.
    if (has_partial_name && !is_whole) return is_final(name) || is_in(name, kHeldFolder);
    // Unless the file is provably another name's, the copy may only have missed its replacement.
    if (late_names.contains(name) && is_under_own_name) return true;
    return std::ranges::any_of(misled_users, [&](UserId user) {
      return (is_in(name, folder_of(user)) || is_in(name, links_of(user))) && is_anothers(user);
    });
  });
  return set_aside(std::move(wrong));
}

}  // namespace

Status undo_false_links(Disk& disk, const fs::path& state, const CopiedRecords& records,
                        const PutInDoubt& put_in_doubt) {
  Repair repair(disk, records, put_in_doubt);
  for (const LinkedFile& file : find_linked_files(state)) {
    if (Status checked = repair.check(file); !checked) return checked;
  }
  return {};
}

}  // namespace weft
