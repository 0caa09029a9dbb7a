#include "config/disk_claim.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <span>

#include "core/base/invalid.h"

namespace weft {
namespace {

namespace fs = std::filesystem;
using Names = std::span<const std::string_view>;

constexpr std::string_view kMark = "fabric-";
constexpr const char* kOthersFolder = "other-fabrics";
constexpr const char* kUnmarked = "unmarked";

// A fabric's entries, by their names up to the first dot.
constexpr std::string_view kNotes[] = {"memberships", "aborts"};
constexpr std::string_view kRecords[] = {"path-set", "controller", "transfers"};
constexpr std::string_view kDeliveries[] = {"received", "users"};

// The functions below throw, as std::filesystem does, and claim() catches.
void check(bool has_succeeded, const char* action, const fs::path& path) {
  if (!has_succeeded) throw fs::filesystem_error(action, path, {errno, std::generic_category()});
}

void sync_folder(const fs::path& folder) {
  const Descriptor opened(open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  check(opened.is_open() && fsync(opened.get()) == 0, "cannot sync", folder);
}

void make_private_folder(const fs::path& folder) {
  check(mkdir(folder.c_str(), 0700) == 0 || errno == EEXIST, "cannot make", folder);
  sync_folder(folder.parent_path());
}

fs::path mark_of(const fs::path& folder, const std::string& fabric) {
  return folder / (std::string(kMark) + fabric);
}

std::vector<std::string> fabrics_marked_in(const fs::path& folder) {
  std::vector<std::string> fabrics;
  for (const fs::path& entry : fs::directory_iterator(folder)) {
    const std::string name = entry.filename();
    if (!name.starts_with(kMark)) continue;
    const std::string fabric = name.substr(kMark.size());
    // An operator's own file may have a name that begins alike.
    if (fabric == name_of_fabric(strtoull(fabric.c_str(), nullptr, 16))) fabrics.push_back(fabric);
  }
  return fabrics;
}

std::vector<fs::path> entries_in(const fs::path& folder, Names names) {
  std::vector<fs::path> entries;
  for (const fs::path& entry : fs::directory_iterator(folder)) {
    const std::string name = entry.filename();
    if (std::ranges::count(names, name.substr(0, name.find('.'))) > 0) entries.push_back(entry);
  }
  return entries;
}

// A crash may end this after any step. The mark changes only while the folder holds no fabric's
// entries, so the next claim, by whichever fabric, finds each entry under its owner's name.
class Claim {
 public:
  Claim(const Cluster& cluster, fs::path folder, Names records, Names deliveries)
      : cluster_(cluster),
        self_(cluster.fabric_name()),
        folder_(std::move(folder)),
        others_(folder_ / kOthersFolder),
        records_(records),
        deliveries_(deliveries) {}

  Status run(const ReadOwner& read_owner) const {
    std::vector<std::string> marked = fabrics_marked_in(folder_);
    if (marked.size() > 1) {
      return invalid(
          "{} holds the records of two fabrics, {} and {}; restore a copy into an empty folder",
          folder_.string(), marked[0], marked[1]);
    }
    if (cluster_.settings().fabric_id == 0) {
      if (marked.empty()) return {};
      return invalid(
          "cannot tell whether {} holds this fabric's records, since cluster.toml has no `id` and "
          "`salt` cannot be read; copy both from another machine. If the fabric never had a salt, "
          "give every machine the same new one, from `openssl rand -hex 32`",
          folder_.string());
    }
    const bool may_name_owner =
        marked.empty() && read_owner && !entries_in(folder_, records_).empty();
    const uint64_t owner = may_name_owner ? read_owner() : 0;
    const bool is_own = owner == 0 ? owns_unmarked() : owner == cluster_.settings().fabric_id;
    if (owner != 0 && !is_own) {
      marked = {name_of_fabric(owner)};
      check(make_mark(marked.front()), "cannot mark", folder_);
    }
    if (marked.empty()) {
      mark_unmarked(is_own);
    } else if (marked.front() != self_) {
      set_aside(marked.front());
      fs::rename(mark_of(folder_, marked.front()), mark_of(folder_, self_));
    }
    bring_back(self_);
    if (owns_unmarked()) bring_back(kUnmarked);
    return {};
  }

 private:
  bool owns_unmarked() const { return cluster_.plan().id.empty(); }

  // The mark needs no sync of its own: a record is durable only once this folder has been synced.
  bool make_mark(const std::string& fabric) const {
    return Descriptor(open(mark_of(folder_, fabric).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600))
        .is_open();
  }

  void mark_unmarked(bool is_own) const {
    // Files that no record goes with were put there by the operator.
    if (!is_own && !entries_in(folder_, records_).empty()) set_aside(kUnmarked);
    // Their owner can read its records without a mark, as from a disk that is full.
    check(make_mark(self_) || is_own, "cannot mark", folder_);
  }

  void set_aside(const std::string& fabric) const {
    make_private_folder(others_);
    make_private_folder(others_ / fabric);
    move_entries(folder_, others_ / fabric);
    spdlog::warn("event=other_fabric_set_aside folder={:?}", (others_ / fabric).string());
  }

  void bring_back(const std::string& fabric) const {
    if (!fs::exists(others_ / fabric)) return;
    sync_folder(folder_);  // The mark comes first.
    move_entries(others_ / fabric, folder_);
    rmdir((others_ / fabric).c_str());
  }

  void move_entries(const fs::path& from, const fs::path& to) const {
    for (const Names names : {deliveries_, records_}) {
      for (const fs::path& entry : entries_in(from, names)) {
        const fs::path target = to / entry.filename();
        if (fs::exists(fs::symlink_status(target))) {
          throw fs::filesystem_error("cannot move", entry, target,
                                     std::make_error_code(std::errc::file_exists));
        }
        fs::rename(entry, target);
      }
    }
    sync_folder(to);
    sync_folder(from);
  }

  const Cluster& cluster_;
  std::string self_;
  fs::path folder_;
  fs::path others_;
  Names records_;
  Names deliveries_;
};

Status claim(const Cluster& cluster, const fs::path& folder, Names records, Names deliveries,
             const ReadOwner& read_owner) {
  try {
    return Claim(cluster, folder, records, deliveries).run(read_owner);
  } catch (const fs::filesystem_error& error) {
    return Error{ErrorCode::kStorage,
                 fmt::format("cannot make {} this fabric's: {}", folder.string(), error.what())};
  }
}

}  // namespace

// Nodes of one fabric share the lock, since a successor may start before a killed one has ended.
Result<Descriptor> claim_node_directory(const Cluster& cluster, NodeId node) {
  const fs::path folder = cluster.node_directory(node);
  Descriptor lock(open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock.is_open()) return system_error("cannot open " + folder.string(), ErrorCode::kStorage);
  const bool is_in_use = flock(lock.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK;
  if (is_in_use) flock(lock.get(), LOCK_SH);  // Waits for the other's claim.
  if (is_in_use && cluster.settings().fabric_id != 0 &&
      access(mark_of(folder, cluster.fabric_name()).c_str(), F_OK) != 0) {
    return invalid(
        "a node of another fabric already runs in {}; stop it, or give this fabric another "
        "`state_root`",
        folder.string());
  }
  if (const Status claimed = claim(cluster, folder, kNotes, {}, {}); !claimed) {
    return claimed.error();
  }
  flock(lock.get(), LOCK_SH);
  return lock;
}

Status claim_state_directory(const Cluster& cluster, NodeId node, const ReadOwner& read_owner) {
  return claim(cluster, cluster.state_directory(node), kRecords, kDeliveries, read_owner);
}

}  // namespace weft
