#include "daemon/restore/false_links.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "core/base/text.h"
#include "core/files/receiver_jobs.h"
#include "daemon/restore/inventory.h"
#include "io/disk/retired_inodes.h"
#include "io/disk/tenant_folders.h"

namespace weft {
namespace {

using Paths = std::set<std::string>;

constexpr const char* kHeldFolder = TenantFolders::kHeldFolder;
constexpr char kSetAsideFolder[] = "transfers/set-aside";

bool is_in(const NamedFile& name, const std::string& folder) {
  return name.path.starts_with(folder + "/");
}

bool is_final(const NamedFile& name) {
  return is_in(name, kReceivedFolder) || is_in(name, kTenantsFolder);
}

// No consumer makes such a name.
bool is_daemons(const NamedFile& name) {
  return is_in(name, kTransfersFolder) && !is_in(name, kHeldFolder) &&
         !is_in(name, kSetAsideFolder);
}

// The daemon removes such files as it goes, and never links them.
bool is_collected(const NamedFile& name) {
  return is_in(name, kRecordsFolder) || is_in(name, kTurnsFolder) || is_in(name, kRetiredFolder);
}

std::optional<TransferKey> key_of_partial(const NamedFile& name) {
  if (!is_in(name, kPartialFolder)) return std::nullopt;
  return key_of_file(std::filesystem::path(name.path).filename());
}

// The name that a partial file is meant for, if it is whole. A copy can meet such a file before its
// rename, and again after it.
std::optional<std::string> name_if_whole(BlockingDisk& disk, const LinkedFile& file,
                                         const NamedFile& partial) {
  const Result<StoredTransfer> found =
      disk.run([key = *key_of_partial(partial)](Directory& directory) {
        return load_transfer(directory, key);
      });
  files::ReceiverJournal journal;
  if (!found || !journal.ParseFromString(found->record.value.value_or(""))) return std::nullopt;
  const files::Manifest& manifest = journal.manifest();
  const auto is_anothers = [&](const NamedFile& name) {
    return is_final(name) && name.path != received_path(manifest.name());
  };
  // Once it is saved, a consumer may have given it other names.
  if (journal.outcome() != files::ReceiverJournal::SAVED &&
      std::ranges::any_of(file, is_anothers)) {
    return std::nullopt;
  }
  if (!journal.has_manifest() || manifest.size() != partial.size) return std::nullopt;
  const Result<Digest> digest = disk.digest(partial.path);
  if (!digest || *digest != Digest{manifest.digest_low(), manifest.digest_high()}) {
    return std::nullopt;
  }
  return received_path(manifest.name());
}

// For a name that lacks its delivery. Unless the file is provably another's, it may be the one
// that had the name before, and the copy has only missed its replacement.
Paths false_names_like(const NamedFile& name, const LinkedFile& file) {
  const auto is_unlinked_in_original = [&](const NamedFile& other) {
    return !name.original_inode || name.original_inode != other.original_inode;
  };
  const UserId user = split_full_name(full_name_at(name.path).value_or("")).first;
  const auto is_held = [user](const NamedFile& other) {
    return is_in(other, fmt::format("{}/{}", kHeldFolder, user));
  };
  const auto is_foreign = [&](const NamedFile& other) {
    return is_final(other) && !is_in(other, folder_of(user)) && is_unlinked_in_original(other);
  };
  Paths wrong;
  // Only the daemon gives names in transfers/held, and never to another user's file.
  const bool is_another_users =
      std::ranges::any_of(file, is_held) && std::ranges::any_of(file, is_foreign);
  for (const NamedFile& other : file) {
    if (is_another_users && (is_held(other) || is_in(other, folder_of(user)))) {
      wrong.insert(other.path);
    }
    const bool is_anothers = other.bytes == NamedFile::kOwn || is_daemons(other);
    if (is_anothers && is_unlinked_in_original(other)) wrong.insert(name.path);
  }
  return wrong;
}

// A tenant can choose a name that cannot be moved, which must not keep the daemon from starting.
Status set_aside(BlockingDisk& disk, const LinkedFile& file, const Paths& wrong) {
  static const auto began = std::chrono::system_clock::now().time_since_epoch().count();
  // The evidence goes last, for a daemon that dies meanwhile.
  for (const bool wants_final : {true, false}) {
    for (const NamedFile& name : file) {
      if (is_final(name) != wants_final || !wrong.contains(name.path)) continue;
      const std::string to = fmt::format("{}/{}/{}", kSetAsideFolder, began, name.path);
      const Status moved = disk.run(
          [from = name.path, to](Directory& directory) { return directory.rename(from, to); });
      spdlog::warn(R"(event=false_link_in_backup path="{}" {}="{}")", as_one_line(name.path),
                   moved ? "moved_to" : "error", as_one_line(moved ? to : moved.error().message));
    }
  }
  return wrong.empty() ? Status() : disk.sync();
}

}  // namespace

Status undo_false_links(BlockingDisk& disk, const LinkedFile& file) {
  // A tenant's file has one name in transfers/held anyway.
  const auto is_plain = [](const NamedFile& name) {
    return !is_in(name, kHeldFolder) && !is_in(name, kSetAsideFolder);
  };
  if (std::ranges::count_if(file, is_plain) < 2) return {};

  const auto partial = std::ranges::find_if(
      file, [](const NamedFile& name) { return key_of_partial(name).has_value(); });
  const bool is_partial = partial != file.end();
  const std::optional<std::string> meant_for =
      is_partial ? name_if_whole(disk, file, *partial) : std::nullopt;
  const bool is_stump =
      is_partial && !meant_for && std::ranges::count(file, NamedFile::kOwn, &NamedFile::bytes) == 0;
  const bool is_shared = is_partial || std::ranges::any_of(file, is_final);

  Paths wrong;
  for (const NamedFile& name : file) {
    if (name.bytes == NamedFile::kOther && name.path != meant_for) {
      wrong.merge(false_names_like(name, file));
    }
    // Either it has that file's bytes, or it was removed during the backup.
    const bool is_unproven = name.bytes == NamedFile::kUnknown && !name.original_inode;
    if (is_final(name) && is_unproven && std::ranges::any_of(file, is_collected)) {
      wrong.insert(name.path);
    }
    // Through its own name the daemon would write into the others' file.
    if (is_shared && is_daemons(name)) wrong.insert(name.path);
    if (is_stump && (is_final(name) || is_in(name, kHeldFolder))) wrong.insert(name.path);
  }
  return set_aside(disk, file, wrong);
}

}  // namespace weft
