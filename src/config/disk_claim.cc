#include "config/disk_claim.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <span>
#include <utility>

#include "config/node_directory.h"
#include "core/base/hash.h"
#include "core/base/invalid.h"
#include "core/files/file_request.h"

namespace weft {
namespace {

namespace fs = std::filesystem;
using Names = std::span<const std::string_view>;

constexpr std::string_view kMark = "fabric-";
constexpr std::string_view kAdoption = "adopted-";
constexpr std::string_view kLastFabric = "state-of-";
constexpr std::string_view kLastKey = "state-under-";
constexpr std::string_view kLastId = "state-with-";
constexpr std::string_view kChange = "changed-to-";
constexpr const char* kOthersFolder = "other-fabrics";
constexpr const char* kUnmarked = "unmarked";

// A fabric's entries, by their names up to the first dot.
constexpr std::string_view kNotes[] = {"memberships", "aborts"};
constexpr std::string_view kRecords[] = {"path-set", "controller", "transfers"};
constexpr std::string_view kConfigs[] = {"path-set", "controller"};
constexpr std::string_view kIntents = "intents";
constexpr std::string_view kSavedFiles[] = {"received", "users"};
constexpr std::string_view kDeliveries[] = {"received", "users", kIntents};

// The functions below throw, as std::filesystem does, and claim() catches.
void check(bool has_succeeded, const char* action, const fs::path& path) {
  if (!has_succeeded) throw fs::filesystem_error(action, path, {errno, std::generic_category()});
}

bool try_to_sync(const fs::path& folder) {
  const Descriptor opened(open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return opened.is_open() && fsync(opened.get()) == 0;
}

void sync_folder(const fs::path& folder) {
  check(try_to_sync(folder), "cannot sync", folder);
}

void make_private_folder(const fs::path& folder) {
  check(mkdir(folder.c_str(), 0700) == 0 || errno == EEXIST, "cannot make", folder);
  sync_folder(folder.parent_path());
}

fs::path mark_of(const fs::path& folder, const std::string& fabric,
                 std::string_view prefix = kMark) {
  return folder / (std::string(prefix) + fabric);
}

std::vector<std::string> fabrics_marked_in(const fs::path& folder, std::string_view mark = kMark) {
  std::vector<std::string> fabrics;
  for (const fs::path& entry : fs::directory_iterator(folder)) {
    const std::string name = entry.filename();
    if (!name.starts_with(mark)) continue;
    const std::string fabric = name.substr(mark.size());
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

bool holds_a_file(const fs::path& path) {
  if (!fs::is_directory(fs::symlink_status(path))) return true;
  return std::any_of(fs::directory_iterator(path), fs::directory_iterator(), holds_a_file);
}

bool make_empty_file(const fs::path& path) {
  return Descriptor(open(path.c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600))
      .is_open();
}

// Applications may be writing there, so their folders stay in place. What a tenant has made
// immovable stays behind, and holds up nobody else.
void merge_intents(const fs::path& from, const fs::path& to) {
  for (const fs::path& own : fs::directory_iterator(from)) {
    const fs::path target = to / own.filename();
    std::error_code error;
    if (!fs::exists(target)) fs::rename(own, target);
    for (fs::directory_iterator intent(own, error); !error && intent != fs::end(intent);
         intent.increment(error)) {
      rename(intent->path().c_str(), (target / intent->path().filename()).c_str());
    }
    try_to_sync(target);
    rmdir(own.c_str());
  }
  sync_folder(to);
  rmdir(from.c_str());
}

// Any other with that prefix goes first, so that a crash never leaves two.
bool make_only_mark(const fs::path& folder, std::string_view prefix, const std::string& name) {
  for (const std::string& other : fabrics_marked_in(folder, prefix)) {
    if (other != name) fs::remove(mark_of(folder, other, prefix));
  }
  return make_empty_file(mark_of(folder, name, prefix));
}

// By the part that rotations keep.
std::string name_of_key(const KeyRing& keys) {
  return name_of_fabric(keys.switch_secret.hash("adoption"));
}

std::string name_of_id(const Cluster& cluster) {
  return name_of_fabric(hash_of(cluster.plan().id));
}

// Only `weft init` changes the key and the `id` together.
bool was_used_by_another_init(const fs::path& state, const KeyRing& keys, const Cluster& cluster) {
  const auto names_another = [&](std::string_view prefix, const std::string& own) {
    const std::vector<std::string> marked = fabrics_marked_in(state, prefix);
    return marked.size() == 1 && marked.front() != own;
  };
  return names_another(kLastKey, name_of_key(keys)) && names_another(kLastId, name_of_id(cluster));
}

std::string name_of_key_and_fabric(const KeyRing& keys, const Cluster& cluster) {
  return name_of_fabric(keys.switch_secret.hash(cluster.fabric_name()));
}

// Only the absence of any mark tells the journals of 0.3 from those of 0.4.0, so this comes before
// a folder gets one. Their owner can still read them from a disk that is full.
void note_early_sends(const fs::path& state) {
  const fs::path mark = state / kEarlySendsMark;
  std::error_code missing;
  if (fs::is_empty(state / kSendingFolder, missing) || missing) return;
  if (!fabrics_marked_in(state).empty() || !fabrics_marked_in(state, kAdoption).empty()) return;
  if (mkdir(mark.c_str(), 0700) == 0) try_to_sync(mark.parent_path());
}

// Whether the folder was made inside the fabric's own directory, under the secrets that are there
// now. Nobody can set either time, and replacing a secret renews its own. A state root elsewhere
// proves nothing, since two fabrics' directories can name it.
bool was_made_under_present_secrets(const Cluster& cluster, const fs::path& folder) {
  const fs::path inside = fs::relative(folder, cluster.directory());
  struct statx made {};
  if (inside.empty() || *inside.begin() == ".." ||
      statx(AT_FDCWD, folder.c_str(), 0, STATX_BTIME, &made) != 0 ||
      (made.stx_mask & STATX_BTIME) == 0) {
    return false;
  }
  return std::ranges::all_of(std::array{"key", "salt"}, [&](const char* name) {
    struct statx secret {};
    const fs::path path = cluster.directory() / name;
    if (statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, STATX_BASIC_STATS, &secret) != 0) {
      return errno == ENOENT;
    }
    return S_ISREG(secret.stx_mode) && secret.stx_dev_major == made.stx_dev_major &&
           secret.stx_dev_minor == made.stx_dev_minor &&
           std::pair(secret.stx_ctime.tv_sec, secret.stx_ctime.tv_nsec) <
               std::pair(made.stx_btime.tv_sec, made.stx_btime.tv_nsec);
  });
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

  // Applications go on calling sends while their host doubts its fabric, so the intents may be
  // either fabric's. Whichever runs next reports those sends as lost.
  void keep_intents() { keeps_intents_ = true; }

  // `may_take_over` is asked before another's entries are moved.
  Status run(const ReadOwner& read_owner, const std::function<Status()>& may_take_over = {}) const {
    std::vector<std::string> marked = fabrics_marked_in(folder_);
    if (marked.size() > 1) {
      return invalid(
          "{} holds the records of two fabrics, {} and {}; restore a copy into an empty folder",
          folder_.string(), marked[0], marked[1]);
    }
    if (cluster_.settings().fabric_id == 0) {
      if (marked.empty()) return check_adoption(find_owner(read_owner).has_value());
      return invalid(
          "cannot tell whether {} holds this fabric's records, since cluster.toml has no `id` and "
          "`salt` cannot be read; copy both from another machine. If the fabric never had a salt, "
          "give every machine the same new one, from `openssl rand -hex 32`",
          folder_.string());
    }
    const std::optional<uint64_t> named = marked.empty() ? find_owner(read_owner) : std::nullopt;
    const uint64_t owner = named.value_or(0);
    if (owns_unmarked() && ((named && owner == 0) || has_unmarked_aside())) {
      if (Status adopted = check_adoption(/*has_any=*/true); !adopted) return adopted;
    }
    const bool is_own = owner == 0 ? owns_unmarked() : owner == cluster_.settings().fabric_id;
    const bool is_anothers = marked.empty() ? !is_own && has_records() : marked.front() != self_;
    if (is_anothers && may_take_over) {
      const Status allowed = may_take_over();
      return allowed ? run(read_owner) : allowed;  // The folder may have changed meanwhile.
    }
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

  // Returns whether there was anything to adopt.
  Result<bool> adopt(const KeyRing& keys, const ReadOwner& read_owner) const {
    if (!fs::exists(folder_)) return false;
    const bool has_unmarked = fabrics_marked_in(folder_).empty() && has_records();
    if (!has_unmarked && !has_unmarked_aside()) return false;
    if (has_unmarked && names_another_fabric(read_owner)) {
      return invalid(
          "the records in {} were written under another `salt`. Put that one back. If it is lost "
          "or was wrong, "
          "add --marked, which keeps received files and their receipts, but no drains",
          folder_.string());
    }
    check(make_only_mark(folder_, kAdoption, name_of_key(keys)), "cannot mark", folder_);
    sync_folder(folder_);
    return true;
  }

  // The same for a folder that this fabric has used under a wrong `id` or salt.
  Result<bool> adopt_marked(const ReadOwner& read_owner) const {
    if (!fs::exists(folder_)) return false;
    const std::vector<std::string> marked = fabrics_marked_in(folder_);
    if (marked.empty() ? !names_another_fabric(read_owner)
                       : marked.size() > 1 || marked.front() == self_) {
      return false;
    }
    if (fs::exists(others_ / self_)) {
      return invalid(
          "{} holds earlier records of this fabric, which cannot be merged with those in {}. Take "
          "the received files that you need out of it, and move it away",
          (others_ / self_).string(), folder_.string());
    }
    if (!marked.empty()) fs::rename(mark_of(folder_, marked.front()), mark_of(folder_, self_));
    check(make_mark(self_), "cannot mark", folder_);
    sync_folder(folder_);
    return true;
  }

 private:
  bool owns_unmarked() const { return cluster_.plan().id.empty(); }

  bool has_records() const { return !entries_in(folder_, records_).empty(); }
  bool has_unmarked_aside() const {
    return fs::exists(others_ / kUnmarked) && !fs::is_empty(others_ / kUnmarked);
  }

  // Nothing if there is no record to believe, as on a node that was started but never joined.
  std::optional<uint64_t> find_owner(const ReadOwner& read_owner) const {
    if (std::ranges::none_of(entries_in(folder_, records_), holds_a_file)) return std::nullopt;
    return read_owner ? read_owner() : 0;
  }

  bool names_another_fabric(const ReadOwner& read_owner) const {
    const std::optional<uint64_t> owner = find_owner(read_owner);
    // Only a fabric from before release 0.4, which has no `id`, can have records that name none.
    if (owner == 0) return !cluster_.plan().id.empty();
    const uint64_t own = cluster_.settings().fabric_id;
    return owner && own != 0 && owner != own;
  }

  // Notes concern only jobs that are running, and none outlives an upgrade or a new key.
  bool holds_only_notes() const { return deliveries_.empty(); }
  void drop_unmarked() const {
    fs::remove_all(others_ / kUnmarked);
    if (!fabrics_marked_in(folder_).empty()) return;
    for (const fs::path& entry : entries_in(folder_, records_)) fs::remove_all(entry);
  }

  // An empty file, adopted-NAME, says whose a folder's unmarked records are. A fabric with neither
  // `id` nor salt has only its key to go by, so NAME is the key's.
  Status check_adoption(bool has_any) const {
    const Result<KeyRing> keys = cluster_.read_keys();
    if (!keys) return keys.error();
    if (fs::exists(mark_of(folder_, name_of_key(*keys), kAdoption))) return {};
    if (has_any && was_made_under_present_secrets(cluster_, folder_)) {
      spdlog::info("event=unmarked_records_adopted folder={:?}", folder_.string());
    } else if (has_any && holds_only_notes()) {
      drop_unmarked();
    } else if (has_any) {
      return invalid(
          "cannot tell whether the records in {} are this fabric's, since they name none. None was "
          "changed. If this fabric wrote them, run `weft adopt --fabric {}` on this machine. If "
          "another did, move that folder away",
          folder_.string(), cluster_.directory().string());
    }
    // On a full disk the node still runs, and the question comes up again at its next start.
    make_only_mark(folder_, kAdoption, name_of_key(*keys));
    return {};
  }

  // The mark needs no sync of its own: a record is durable only once this folder has been synced.
  bool make_mark(const std::string& fabric) const {
    return make_empty_file(mark_of(folder_, fabric));
  }

  void mark_unmarked(bool is_own) const {
    // Files that no record goes with were put there by the operator.
    if (!is_own && has_records()) set_aside(kUnmarked);
    // Their owner can read its records without a mark, as from a disk that is full.
    check(make_mark(self_) || is_own, "cannot mark", folder_);
  }

  void set_aside(const std::string& fabric) const {
    make_private_folder(others_);
    make_private_folder(others_ / fabric);
    move_entries(folder_, others_ / fabric, keeps_intents_ ? Names(kSavedFiles) : deliveries_);
    spdlog::warn("event=other_fabric_set_aside folder={:?}", (others_ / fabric).string());
  }

  void bring_back(const std::string& fabric) const {
    if (!fs::exists(others_ / fabric)) return;
    sync_folder(folder_);  // The mark comes first.
    move_entries(others_ / fabric, folder_, deliveries_);
    rmdir((others_ / fabric).c_str());
  }

  void move_entries(const fs::path& from, const fs::path& to, Names deliveries) const {
    for (const Names names : {deliveries, records_}) {
      for (const fs::path& entry : entries_in(from, names)) {
        const fs::path target = to / entry.filename();
        if (entry.filename() == kIntents && fs::is_directory(target)) {
          merge_intents(entry, target);
          continue;
        }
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
  bool keeps_intents_ = false;
};

// The node's directory has a copy of the state directory's mark. Both say under which key it was
// made, since either may be restored without the other.
Status claim_state(const Cluster& cluster, NodeId node, const ReadOwner& read_owner,
                   const AwaitFabric& await_fabric) {
  const fs::path state = cluster.state_directory(node);
  const fs::path beside = cluster.node_directory(node);
  const Result<KeyRing> keys = cluster.read_keys();
  if (!keys) return keys.error();

  // A folder that was emptied under a running daemon has lost its mark and its config, and holds
  // what that daemon has received since. Earlier releases left no transfers without a config.
  const std::vector<std::string> last = fabrics_marked_in(beside, kLastFabric);
  if (last.size() == 1 && fabrics_marked_in(state).empty() && entries_in(state, kConfigs).empty() &&
      !entries_in(state, kRecords).empty()) {
    check(make_empty_file(mark_of(state, last.front())), "cannot mark", state);
  }

  note_early_sends(state);

  // Only `weft init` makes a new key, and a salt with its id. A key alone may have been replaced
  // long ago, under the running node, so it does not vouch for a fabric that this node has left.
  const bool may_be_mistaken = cluster.salts_id() != cluster.plan().id ||
                               fs::exists(state / kOthersFolder / cluster.fabric_name()) ||
                               fs::exists(mark_of(beside, name_of_key(*keys), kLastKey)) ||
                               fs::exists(mark_of(state, name_of_key(*keys), kLastKey));
  Claim folder(cluster, state, kRecords, kDeliveries);
  const auto may_take_over = [&]() -> Status {
    if (!may_be_mistaken) return {};
    if (!await_fabric) {
      check(make_only_mark(state, kChange, name_of_key_and_fabric(*keys, cluster)), "cannot mark",
            state);
      return {};
    }
    // A host that never joined under its wrong files has only come back to those of `weft init`.
    if (cluster.salts_id() == cluster.plan().id &&
        std::ranges::none_of(entries_in(state, kConfigs), holds_a_file) &&
        std::ranges::none_of(entries_in(state, kSavedFiles), holds_a_file)) {
      return {};
    }
    const Error doubt = invalid(
        "{} was last used with another `salt` or `id`. It stays as it is, and no file is sent or "
        "received, until a controller and every host have this machine's two. If those are right, "
        "and some host cannot start, move that folder away and restart",
        state.string());
    spdlog::warn("event=fabric_in_doubt error={:?}", doubt.message);
    folder.keep_intents();
    return await_fabric(!was_used_by_another_init(state, *keys, cluster)) ? Status() : doubt;
  };

  const bool has_name = cluster.settings().fabric_id != 0;
  Status claimed = folder.run(read_owner, may_take_over);
  if (claimed && has_name) {  // On a disk that is full or failing, the node runs without the copy.
    make_only_mark(beside, kLastFabric, cluster.fabric_name());
    make_only_mark(beside, kLastKey, name_of_key(*keys));
    make_only_mark(state, kLastKey, name_of_key(*keys));
    make_only_mark(state, kLastId, name_of_id(cluster));
    if (last != std::vector{cluster.fabric_name()}) try_to_sync(beside);
  }
  return claimed;
}

Status claim(const fs::path& folder, const std::function<Status()>& steps) {
  try {
    return steps();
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
  if (is_in_use) flock(lock.get(), LOCK_SH);                        // Waits for the other's claim.
  if (is_in_use && cluster.settings().fabric_id == 0) return lock;  // Its notes must stay.
  if (is_in_use && access(mark_of(folder, cluster.fabric_name()).c_str(), F_OK) != 0) {
    return invalid(
        "a node of another fabric already runs in {}; stop it, or give this fabric another "
        "`state_root`",
        folder.string());
  }
  const Status claimed = claim(folder, [&] { return Claim(cluster, folder, kNotes, {}).run({}); });
  if (!claimed) return claimed.error();
  flock(lock.get(), LOCK_SH);
  return lock;
}

Status claim_state_directory(const Cluster& cluster, NodeId node, const ReadOwner& read_owner,
                             const AwaitFabric& await_fabric) {
  return claim(cluster.state_directory(node),
               [&] { return claim_state(cluster, node, read_owner, await_fabric); });
}

fs::path mark_of_change(const Cluster& cluster, NodeId node, const KeyRing& keys) {
  return mark_of(cluster.state_directory(node), name_of_key_and_fabric(keys, cluster), kChange);
}

Result<std::vector<fs::path>> adopt_records(const Cluster& cluster, bool are_marked,
                                            const ReadOwnerIn& read_owner_in) {
  if (are_marked && (cluster.settings().fabric_id == 0 || !cluster.check_salt())) {
    return invalid("{}/salt cannot be read. Copy it from another machine first",
                   cluster.directory().string());
  }
  if (!are_marked && !cluster.plan().id.empty()) {
    return invalid(
        "this fabric has an `id`, so it is newer than any record that needs adopting. If you added "
        "that line to an upgraded fabric's cluster.toml, remove it");
  }
  const Result<KeyRing> keys = cluster.read_keys();
  if (!keys) return keys.error();
  const std::vector<int> machines = cluster.machines_here();
  if (machines.empty()) {
    return invalid(
        "{}/cluster.toml lists none of this machine's addresses; run this on each that it does",
        cluster.directory().string());
  }
  std::vector<fs::path> adopted;
  try {
    for (const int machine : machines) {
      for (const NodeId node : cluster.machines()[machine].nodes) {
        const bool is_planned_host = node.is_host() && cluster.topology().contains(node);
        if (!node.is_controller() && !is_planned_host) continue;
        const fs::path state = node.is_host() ? find_state_directory(cluster, node.index())
                                              : cluster.state_directory(node);
        note_early_sends(state);
        const Claim folder(cluster, state, kRecords, kDeliveries);
        const ReadOwner read_owner = [&] { return read_owner_in(node, state); };
        const Result<bool> has_any =
            are_marked ? folder.adopt_marked(read_owner) : folder.adopt(*keys, read_owner);
        if (!has_any) return has_any.error();
        if (*has_any) adopted.push_back(state);
      }
    }
  } catch (const fs::filesystem_error& error) {
    return Error{ErrorCode::kStorage, fmt::format("cannot adopt the records: {}", error.what())};
  }
  return adopted;
}

}  // namespace weft
