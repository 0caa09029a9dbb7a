#include "io/disk/directory_disk.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/openat2.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <cstdio>
#include <utility>

#include "core/base/random.h"
#include "io/disk/file_threads.h"
#include "io/disk/guarded_rename.h"
#include "io/disk/original_mark.h"
#include "io/disk/receipt_time.h"
#include "io/disk/syncer.h"
#include "io/disk/tenant_folders.h"
#include "io/disk/whole_io.h"
#include "io/disk/worker_task.h"
#include "io/file_version.h"
#include "io/thread.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace weft {
namespace {

namespace fs = std::filesystem;
using SharedDescriptor = std::shared_ptr<Descriptor>;

// Its folder is out of tenants' reach, and not one that operators empty.
constexpr char kArrivingFolder[] = "transfers/partial/";
constexpr char kRenameNote[] = "transfers/renaming";
constexpr char kOperatorsFolder[] = "received/";

// Holds the mark of an original, which must be made again if this has been removed.
constexpr char kMarkedFolder[] = "transfers";
constexpr char kReceiptsFolder[] = "transfers/records/";

FileFacts facts_in(const struct stat& facts) {
  const CalendarTime modified(facts.st_mtim.tv_sec * 1s + facts.st_mtim.tv_nsec * 1ns);
  return {static_cast<uint64_t>(facts.st_size),
          version_of(facts),
          facts.st_ino,
          modified,
          facts.st_uid,
          facts.st_dev};
}

Result<FileFacts> facts_of(int file, const std::string& name) {
  struct stat facts {};
  if (::fstat(file, &facts) != 0) return disk_error("examine", name);
  if (!S_ISREG(facts.st_mode)) {
    return Error{ErrorCode::kInvalid, fmt::format("{} is not a regular file", name)};
  }
  return facts_in(facts);
}

// For a name that a tenant can change. Whatever has it is examined before it is opened: even with
// O_NONBLOCK, opening a FIFO waits for a lock that the FIFO's owner can hold for ever.
Result<SharedDescriptor> open_regular_file(int folder, const std::string& name, int flags,
                                           const std::string& shown) {
  const auto failure = [&] {
    if (errno != EACCES || folder != AT_FDCWD) return disk_error("open", shown);
    return system_error("cannot open " + shown, ErrorCode::kUnavailable);  // See Sources.
  };
  const Descriptor place(::openat(folder, name.c_str(), O_PATH | O_CLOEXEC | flags));
  if (!place.is_open()) return failure();
  if (Result<FileFacts> facts = facts_of(place.get(), shown); !facts) return facts.error();
  // Without O_NONBLOCK this would wait for whoever has a lease on the file.
  Descriptor file(::open(fmt::format("/proc/self/fd/{}", place.get()).c_str(),
                         O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (!file.is_open()) return failure();
  return share_descriptor(std::move(file));
}

// A tenant may have mounted a file system of its own, which need never answer, inside its folder.
// No file could be renamed into one, so it is not entered.
Descriptor enter_folder(int outer, const std::string& name, bool is_tenants) {
  constexpr int kFlags = O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC;
  if (is_tenants) {
    const open_how how{.flags = kFlags, .resolve = RESOLVE_NO_XDEV};
    Descriptor inner(
        static_cast<int>(::syscall(SYS_openat2, outer, name.c_str(), &how, sizeof how)));
    if (inner.is_open() || (errno != ENOSYS && errno != EPERM)) return inner;
  }
  return Descriptor(::openat(outer, name.c_str(), kFlags));
}

// Hashes a file in turns, so that a small one never waits for a large one.
class Hashing {
 public:
  Hashing(SharedDescriptor file, std::string name)
      : file_(std::move(file)), name_(std::move(name)) {
    XXH3_INITSTATE(&state_);
    XXH3_128bits_reset(&state_);
  }

  std::shared_future<Result<Digest>> outcome() { return promise_.get_future().share(); }

  uint64_t progress() const { return work_.progress(); }

  // Returns whether it is finished.
  bool take_turn() {
    const PooledWork::Turn turn(work_);
    std::vector<std::byte> chunk(kChunkBytes);
    for (int round = 0; round < kChunksInATurn; ++round) {
      const ssize_t count = ::pread(file_->get(), chunk.data(), chunk.size(), offset_);
      if (count < 0) return finish(disk_error("read", name_));
      if (count == 0) {
        const XXH128_hash_t hash = XXH3_128bits_digest(&state_);
        return finish(Digest{hash.low64, hash.high64});
      }
      XXH3_128bits_update(&state_, chunk.data(), count);
      offset_ += count;
      PooledWork::note_step();
    }
    return false;
  }

 private:
  static constexpr size_t kChunkBytes = 128 << 10;
  static constexpr int kChunksInATurn = 64;

  bool finish(Result<Digest> digest) {
    promise_.set_value(std::move(digest));
    return true;
  }

  XXH3_state_t state_;
  SharedDescriptor file_;
  std::string name_;
  uint64_t offset_ = 0;
  PooledWork work_;
  std::promise<Result<Digest>> promise_;
};

class RealFile final : public File {
 public:
  // A source, which cannot be written to, has no `syncer`.
  RealFile(Syncer* syncer, SharedDescriptor file, std::string name)
      : syncer_(syncer), file_(std::move(file)), name_(std::move(name)) {}

  Status read(uint64_t offset, std::span<std::byte> bytes) override {
    Status read = read_whole(file_->get(), name_, offset, bytes);
    PooledWork::note_step();
    if (syncer_ != nullptr) ++syncer_->steps()->of_jobs;
    return read;
  }

  Status write(uint64_t offset, std::span<const std::byte> bytes) override {
    WEFT_CHECK(syncer_ != nullptr);
    syncer_->admit(bytes.size());
    note_change();
    Status written = write_whole(file_->get(), name_, offset, bytes);
    ++syncer_->steps()->of_jobs;
    return written;
  }

  Status resize(uint64_t size) override {
    note_change();
    return ::ftruncate(file_->get(), size) == 0 ? Status() : disk_error("resize", name_);
  }

  Result<FileFacts> facts() override { return facts_of(file_->get(), name_); }

  void include_in_next_sync() override { note_change(); }

  bool stamps_every_write() override { return has_exact_stamps(file_->get()); }

  DigestTask digest(Instant now) override {
    auto hashing = std::make_shared<Hashing>(file_, name_);
    auto task = std::make_unique<WorkerTask<Digest>>(hashing->outcome(), now, hashing,
                                                     [hashing] { return hashing->progress(); });
    hashing_threads().add([wanted = std::weak_ptr(hashing)] {
      const std::shared_ptr<Hashing> held = wanted.lock();
      return held == nullptr || held->take_turn();
    });
    return task;
  }

 private:
  void note_change() {
    WEFT_CHECK(syncer_ != nullptr);
    syncer_->note_file(file_);
  }

  Syncer* syncer_;
  SharedDescriptor file_;
  std::string name_;
};

class RealSources final : public Sources {
 public:
  Result<std::unique_ptr<File>> open_source(const std::string& path) override {
    Result<SharedDescriptor> file = open_regular_file(AT_FDCWD, path, 0, path);
    if (!file) return file.error();
    ::posix_fadvise((*file)->get(), 0, 0, POSIX_FADV_SEQUENTIAL);
    return std::unique_ptr<File>(std::make_unique<RealFile>(nullptr, std::move(*file), path));
  }
};

class RealDirectory final : public Directory {
 public:
  explicit RealDirectory(const fs::path& directory)
      : directory_(directory), syncer_(directory), tenants_(directory) {}

  Status open_root(const PrepareDisk& prepare) {
    if (prepare) usable_ = prepare([this] { ++steps()->of_jobs; });
    if (!usable_) return usable_;
    std::error_code reported_below;
    fs::create_directories(directory_, reported_below);
    *root_ = Descriptor(::open(directory_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (!root_->is_open()) usable_ = disk_error("open the state directory", directory_);
    const CalendarTime now = std::chrono::system_clock::now();
    if (usable_) receipt_time_ = std::max(now, read_receipt_time(directory_));
    if (usable_) settle_unfinished_rename();
    if (usable_) tenants_.restore_access_lists("users");
    return usable_;
  }

  Result<std::unique_ptr<File>> open(const std::string& name) override {
    const Result<Entry> entry = find(name, Intent::kMake);
    if (!entry) return entry.error();
    if (!is_marked_ && entry->folder_name == kReceiptsFolder) {
      if (Status marked = make_original_mark(); !marked) return marked.error();
    }
    constexpr int kFlags = O_RDWR | O_NOFOLLOW | O_CLOEXEC;
    int number = ::openat(entry->at(), entry->name.c_str(), kFlags);
    if (number < 0 && errno == ENOENT) {
      note_folder(*entry);
      // Tenants can reach the top of a shared directory. Other files have their folders'
      // protection.
      const mode_t mode = entry->folder_name.empty() ? 0600 : 0666;
      const bool is_arriving = entry->folder_name == kArrivingFolder;
      number = ::openat(entry->at(), entry->name.c_str(), kFlags | O_CREAT, mode);
      while (number >= 0 && is_arriving &&
             tenants_.retired_inodes().set_aside(entry->at(), entry->name)) {
        ::close(number);
        ++steps()->of_jobs;  // There is one turn for each file that has just been removed.
        number = ::openat(entry->at(), entry->name.c_str(), kFlags | O_CREAT, mode);
      }
    }
    if (number < 0) return disk_error("open", name);
    auto file = share_descriptor(Descriptor(number));
    syncer_.note_file(file);
    return std::unique_ptr<File>(std::make_unique<RealFile>(&syncer_, std::move(file), name));
  }

  Result<std::unique_ptr<File>> open_to_read(const std::string& name) override {
    const Result<Entry> entry = find(name, Intent::kLook);
    if (!entry) return entry.error();
    if (!entry->folder) return system_error("cannot open " + name, ErrorCode::kStorage, ENOENT);
    const Result<SharedDescriptor> opened =
        open_regular_file(entry->at(), entry->name, O_NOFOLLOW, name);
    if (!opened) return opened.error();
    SharedDescriptor file = *opened;
    return std::unique_ptr<File>(std::make_unique<RealFile>(&syncer_, std::move(file), name));
  }

  Result<bool> exists(const std::string& name) override {
    const Result<Entry> entry = find(name, Intent::kLook);
    if (!entry) return entry.error();
    if (!entry->folder) return false;
    struct stat facts {};
    if (::fstatat(entry->at(), entry->name.c_str(), &facts, AT_SYMLINK_NOFOLLOW) == 0) return true;
    if (errno == ENOENT) return false;
    return disk_error("examine", name);
  }

  Result<std::optional<FileFacts>> look_up(const std::string& name) override {
    const Result<Entry> entry = find(name, Intent::kLook);
    if (!entry) return entry.error();
    if (!entry->folder) return std::optional<FileFacts>();
    struct stat facts {};
    if (::fstatat(entry->at(), entry->name.c_str(), &facts, AT_SYMLINK_NOFOLLOW) != 0) {
      if (errno != ENOENT) return disk_error("examine", name);
    }
    return S_ISREG(facts.st_mode) ? std::optional(facts_in(facts)) : std::nullopt;
  }

  Status rename(const std::string& from, const std::string& to) override {
    const Result<Entry> source = find_to_change(from);
    const Result<Entry> target = source ? find_to_change(to) : source;
    if (!target) return target.error();
    if (::renameat(source->at(), source->name.c_str(), target->at(), target->name.c_str()) == 0) {
      return {};
    }
    return disk_error("put a file at", to);
  }

  Result<Renamed> rename_if_unchanged(const std::string& from, uint64_t version,
                                      const std::string& to) override {
    const Result<Entry> source = find_to_change(from);
    const Result<Entry> target = source ? find_to_change(to) : source;
    const Result<Entry> notes = target ? find(kRenameNote, Intent::kMake) : target;
    if (!notes) return notes.error();
    // The daemon does not learn when one of the operator's files is removed.
    if (to.starts_with(kOperatorsFolder)) tenants_.retired_inodes().add(source->at(), source->name);
    return guarded_rename_.run({source->at(), source->name.c_str(), from}, version,
                               {target->at(), target->name.c_str(), to}, notes->at());
  }

  Status remove(const std::string& name) override {
    const Result<Entry> entry = find(name, Intent::kLook);
    if (!entry) return entry.error();
    if (!entry->folder) return {};
    note_folder(*entry);
    if (::unlinkat(entry->at(), entry->name.c_str(), 0) == 0 || errno == ENOENT) return {};
    return disk_error("remove", name);
  }

  Result<std::vector<std::string>> list(const std::string& folder) override {
    if (!usable_) return usable_.error();
    std::vector<std::string> names;
    std::error_code error;
    fs::directory_iterator entry(directory_ / folder, error);
    for (; !error && entry != fs::end(entry); entry.increment(error)) {
      std::error_code vanished;
      if (entry->is_regular_file(vanished)) names.push_back(entry->path().filename());
    }
    if (error && error != std::errc::no_such_file_or_directory) {
      return system_error("cannot list " + folder, ErrorCode::kStorage, error.value());
    }
    std::ranges::sort(names);
    return names;
  }

  Listing browse(const std::string& folder) override {
    if (!usable_) return Directory::browse(folder);
    std::error_code missing;
    return [entry = std::make_shared<fs::directory_iterator>(directory_ / folder, missing)](
               size_t most) {
      std::vector<std::string> names;
      std::error_code error;
      for (; !error && *entry != fs::end(*entry) && names.size() < most; entry->increment(error)) {
        std::error_code vanished;
        if ((*entry)->is_regular_file(vanished)) names.push_back((*entry)->path().filename());
      }
      return names;
    };
  }

  Status assign(const std::string& name, UserId tenant, const std::string& folder,
                uint64_t size) override {
    // This makes the folder's parent, and has the next sync cover the folder's own entry.
    const Result<Entry> entry = find_to_change(folder);
    if (!entry) return entry.error();
    return tenants_.assign(name, tenant, folder, size);
  }

  Status charge_record(UserId tenant, bool may_refuse) override {
    return tenants_.charge_record(tenant, may_refuse);
  }

  // The one call that is for the node's own thread. A delivery comes after the opening.
  CalendarTime advance_receipt_time() { return receipt_time_ = receipt_time_.load() + 1ns; }

  // No delivery fails for it. The first that is written is covered by the next sync.
  void keep_receipt_time(CalendarTime time) {
    Descriptor file = write_receipt_time(opened_path(), time);
    if (file.is_open() && !std::exchange(has_kept_receipt_time_, true)) {
      syncer_.note_file(share_descriptor(std::move(file)));
    }
  }

  const std::shared_ptr<DiskSteps>& steps() const { return syncer_.steps(); }

  void start_sync(std::shared_ptr<std::promise<Status>> outcome) {
    syncer_.start(std::move(outcome));
  }

 private:
  enum class Intent { kLook, kMake };

  struct Entry {
    SharedDescriptor folder;  // Null if it does not exist.
    std::string folder_name;
    std::string name;

    int at() const { return folder->get(); }
  };

  // Walks one folder at a time and follows no link, so that a name cannot lead elsewhere.
  Result<Entry> find(const std::string& name, Intent intent) {
    if (!usable_) return usable_.error();
    if (!is_contained_name(name)) {
      return Error{ErrorCode::kInvalid, fmt::format("{} leads out of its directory", name)};
    }
    Entry entry{root_, "", name};
    for (size_t slash = 0; (slash = entry.name.find('/')) != std::string::npos;) {
      const std::string part = entry.name.substr(0, slash);
      if (intent == Intent::kMake) {
        if (::mkdirat(entry.at(), part.c_str(), 0777) == 0) {
          note_folder(entry);
          if (entry.folder_name + part == kMarkedFolder) is_marked_ = false;
        } else if (errno != EEXIST) {
          return disk_error("make the folder", entry.folder_name + part);
        }
      }
      const bool is_tenants =
          entry.folder_name.starts_with("users/") || entry.folder_name == "intents/";
      Descriptor inner = enter_folder(entry.at(), part, is_tenants);
      if (!inner.is_open() && errno == ENOENT && intent == Intent::kLook) return Entry{};
      if (!inner.is_open()) {
        return disk_error("enter (links are not followed)", entry.folder_name + part);
      }
      entry = {std::make_shared<Descriptor>(std::move(inner)), entry.folder_name + part + "/",
               entry.name.substr(slash + 1)};
    }
    return entry;
  }

  Result<Entry> find_to_change(const std::string& name) {
    Result<Entry> entry = find(name, Intent::kMake);
    if (entry) note_folder(*entry);
    return entry;
  }

  void settle_unfinished_rename() {
    const Result<Entry> notes = find(kRenameNote, Intent::kLook);
    if (!notes || !notes->folder) return;
    const std::optional<UnfinishedRename> rename = UnfinishedRename::find_in(notes->at());
    if (!rename) return;
    const Result<Entry> source = find_to_change(rename->from);
    const Result<Entry> target = source ? find_to_change(rename->to) : source;
    if (!target) return;
    note_folder(*notes);
    rename->settle({source->at(), source->name.c_str()}, {target->at(), target->name.c_str()},
                   notes->at());
  }

  // By now a restored copy may have the directory's name.
  fs::path opened_path() const { return fmt::format("/proc/self/fd/{}", root_->get()); }

  // Receipts without it, as after a power cut, would pass for those of a copy.
  Status make_original_mark() {
    if (Status marked = mark_as_original(opened_path()); !marked) return marked;
    const Result<Entry> entry = find_to_change(kOriginalMark);
    const Result<SharedDescriptor> mark =
        entry ? open_regular_file(entry->at(), entry->name, O_NOFOLLOW, kOriginalMark)
              : entry.error();
    if (!mark) return mark.error();
    syncer_.note_file(*mark);
    is_marked_ = true;
    has_kept_receipt_time_ = false;
    keep_receipt_time(receipt_time_);
    return {};
  }

  void note_folder(const Entry& entry) { syncer_.note_folder(entry.folder); }

  fs::path directory_;
  SharedDescriptor root_ = std::make_shared<Descriptor>();
  Status usable_;
  Syncer syncer_;
  TenantFolders tenants_;
  std::atomic<CalendarTime> receipt_time_;
  bool has_kept_receipt_time_ = false;
  bool is_marked_ = false;  // As an original.
  GuardedRename guarded_rename_;
};

// One thread has the directory to itself, and passes syncs on to another so that writes go on.
class DirectoryDisk final : public Disk {
 public:
  explicit DirectoryDisk(const fs::path& directory)
      : threads_(new Threads{RealDirectory(directory), Worker()}) {}
  DirectoryDisk(const DirectoryDisk&) = delete;

  // A thread that is stuck in a call is left behind, so that its process can end.
  ~DirectoryDisk() override {
    std::promise<void> ended;
    const std::future<void> ending = ended.get_future();
    try {
      start_without_signals([threads = std::move(threads_), ended = std::move(ended)]() mutable {
        threads.reset();
        ended.set_value();
      }).detach();
    } catch (const std::system_error&) {
      return;  // They have been waited for on this thread.
    }
    ending.wait_for(kPatienceAtEnd);
  }

  SyncTask sync(Instant now) override {
    auto outcome = std::make_shared<std::promise<Status>>();
    // Jobs count only until the sync has left their queue. Later ones go on even if it hangs.
    auto jobs_ahead = std::make_shared<std::atomic<uint64_t>>(UINT64_MAX);
    const auto progress = [steps = directory_.steps(), jobs_ahead] {
      const uint64_t jobs = steps->of_jobs;
      return steps->of_syncs + std::min<uint64_t>(jobs, *jobs_ahead);
    };
    auto task = std::make_unique<WorkerTask<std::monostate>>(outcome->get_future().share(), now,
                                                             outcome, progress);
    worker_.run_once([&directory = directory_, wanted = std::weak_ptr(outcome), jobs_ahead] {
      *jobs_ahead = directory.steps()->of_jobs.load();
      if (auto held = wanted.lock()) directory.start_sync(std::move(held));
    });
    return task;
  }

  CalendarTime calendar_time(Instant) override { return std::chrono::system_clock::now(); }

  CalendarTime next_receipt_time(Instant) override {
    const CalendarTime time = directory_.advance_receipt_time();
    worker_.run_once([&directory = directory_, time] { directory.keep_receipt_time(time); });
    return time;
  }

  Status open(PrepareDisk prepare) {
    opening_ = run_at_start(Instant(), [&directory = directory_, prepare = std::move(prepare)](
                                           Directory&) { return directory.open_root(prepare); });
    return take_outcome(opening_, Instant()).value_or(Status());
  }

 private:
  SyncTask start(std::function<void(Directory&)> job, uint64_t, Instant now) override {
    const auto work = [&directory = directory_, job = std::move(job)] {
      job(directory);
      ++directory.steps()->of_jobs;
      return Status();
    };
    // Syncs count too, since a write may be waiting for them.
    const auto progress = [steps = directory_.steps()] { return steps->of_jobs + steps->of_syncs; };
    return run_on<std::monostate>(worker_, work, progress, now);
  }

  // A disk that has been late once is not waited for again.
  SyncTask start_and_wait(std::function<void(Directory&)> job, Instant now) override {
    SyncTask task = start(std::move(job), 0, now);
    auto done = std::make_shared<std::promise<void>>();
    const std::future<void> waiting = done->get_future();
    worker_.run_once([done] { done->set_value(); });
    was_late_ = was_late_ || waiting.wait_for(kPatienceAtStart) != std::future_status::ready;
    return task;
  }

  SyncTask start_on_sources(std::function<void(Sources&)> job, uint64_t, Instant now) override {
    const auto work = [job = std::move(job)] {
      RealSources sources;
      job(sources);
      return Status();
    };
    return run_on<std::monostate>(file_threads(), work, now);
  }

  static constexpr auto kPatienceAtStart = 1s;
  static constexpr auto kPatienceAtEnd = 3s;

  struct Threads {
    RealDirectory directory;
    Worker worker;  // Last, so that it stops first.
  };

  std::unique_ptr<Threads> threads_;
  RealDirectory& directory_ = threads_->directory;
  Worker& worker_ = threads_->worker;
  SyncTask opening_;
  bool was_late_ = false;
};

}  // namespace

Result<std::unique_ptr<Disk>> open_directory_disk(const fs::path& directory, PrepareDisk prepare) {
  auto disk = std::make_unique<DirectoryDisk>(directory);
  if (Status opened = disk->open(std::move(prepare)); !opened) return opened.error();
  return std::unique_ptr<Disk>(std::move(disk));
}

Result<ProvenSource> prove_source(const SharedDescriptor& file) {
  const int descriptor = file->get();
  const int flags = ::fcntl(descriptor, F_GETFL);
  const int access = flags & O_ACCMODE;
  if (flags < 0 || (flags & O_PATH) != 0 || (access != O_RDONLY && access != O_RDWR)) {
    return Error{ErrorCode::kInvalid, "the file to send must be open for reading"};
  }
  std::error_code error;
  const fs::path path = fs::read_symlink(fmt::format("/proc/self/fd/{}", descriptor), error);
  if (error) {
    return system_error("cannot tell where the file to send is", ErrorCode::kInvalid,
                        error.value());
  }
  const Result<FileFacts> facts = facts_of(descriptor, path);
  if (!facts) return facts.error();
  ::posix_fadvise(descriptor, 0, 0, POSIX_FADV_SEQUENTIAL);
  return ProvenSource{path, facts->device, facts->inode,
                      std::make_shared<RealFile>(nullptr, file, path)};
}

}  // namespace weft
