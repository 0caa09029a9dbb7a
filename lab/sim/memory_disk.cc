#include "lab/sim/memory_disk.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "core/base/rounding.h"

namespace weft {
namespace {

Error no_such_file(const std::string& name) {
  return {ErrorCode::kStorage, fmt::format("cannot open {}: No such file or directory", name)};
}

Error stray_name(const std::string& name) {
  return {ErrorCode::kInvalid, fmt::format("the name {} leads out of its directory", name)};
}

// What a daemon reads or writes in one call.
constexpr uint64_t kPieceBytes = 64 << 10;

}  // namespace

Instant MemoryDisk::Span::last_progress(Instant now) const {
  if (now >= ends) return ends;
  const auto pieces = static_cast<int64_t>(std::max<uint64_t>(1, divide_up(bytes, kPieceBytes)));
  const Duration each = std::max(Duration(1), (ends - begins) / pieces);
  return now < begins + each ? kNoProgress : begins + (now - begins) / each * each;
}

class MemoryDisk::SlowDigest final : public DiskTask<Digest> {
 public:
  SlowDigest(Digest digest, Span span, Instant now) : digest_(digest), span_(span), given_(now) {}

  Instant deadline() const override { return span_.ends; }
  std::optional<Result<Digest>> poll(Instant now) override {
    if (now < span_.ends) return std::nullopt;
    return digest_;
  }
  Instant last_progress(Instant now) override { return std::max(given_, span_.last_progress(now)); }

 private:
  Digest digest_;
  Span span_;
  Instant given_;
};

class MemoryDisk::Task final : public DiskTask<std::monostate> {
 public:
  // A job on sources is in no queue, and has a `span` of its own.
  Task(MemoryDisk& disk, std::shared_ptr<Job> job, Instant now, std::optional<Span> span = {})
      : disk_(disk), job_(std::move(job)), given_(now), span_(span) {}

  Instant deadline() const override { return job_->done; }
  std::optional<Status> poll(Instant now) override {
    if (now < job_->done) return std::nullopt;
    disk_.run_jobs(now);
    if (job_->work) job_->work();  // It is on sources, and in no queue.
    return Status();
  }
  Instant last_progress(Instant now) override {
    if (now >= job_->done) return job_->done;
    return std::max(given_,
                    span_ ? span_->last_progress(now) : disk_.last_progress_of_directory(now));
  }

 private:
  MemoryDisk& disk_;
  std::shared_ptr<Job> job_;
  Instant given_;
  std::optional<Span> span_;
};

// Takes effect only when it is polled, which exposes an owner that confirms data before the sync
// ends.
class MemoryDisk::Sync final : public DiskTask<std::monostate> {
 public:
  Sync(MemoryDisk& disk, Instant begins, Instant now)
      : disk_(disk),
        beginning_(disk.enqueue(
            {begins, [this] { changes_ = disk_.settled_changes_ + disk_.unsynced_.size(); }}, now)),
        done_(begins + disk.timing_.sync) {}

  Instant deadline() const override { return done_; }
  std::optional<Status> poll(Instant now) override {
    if (now < done_) return std::nullopt;
    disk_.run_jobs(now);
    disk_.settle(changes_);
    return Status();
  }
  Instant last_progress(Instant now) override {
    return now >= done_ ? done_ : beginning_->last_progress(now);
  }

 private:
  MemoryDisk& disk_;
  uint64_t changes_ = 0;
  SyncTask beginning_;
  Instant done_;
};

class MemoryDisk::OpenFile final : public File {
 public:
  OpenFile(MemoryDisk& disk, std::shared_ptr<Inode> inode, bool is_source = false)
      : disk_(disk), inode_(std::move(inode)), is_source_(is_source) {}

  Status read(uint64_t offset, std::span<std::byte> bytes) override {
    if (offset + bytes.size() > inode_->visible.size()) {
      return Error{ErrorCode::kStorage, "the file is shorter than it was"};
    }
    inode_->visible.read(offset, bytes);
    return {};
  }

  Status write(uint64_t offset, std::span<const std::byte> bytes) override {
    if (Status room = disk_.make_room(*inode_, offset + bytes.size()); !room) return room;
    Contents::Piece piece = Contents::Piece::of(offset, bytes);
    inode_->visible.put(offset, piece);
    note({Change::kWrite, inode_, offset, std::move(piece)});
    return {};
  }

  Status resize(uint64_t size) override {
    if (Status room = disk_.make_room(*inode_, size); !room) return room;
    inode_->visible.resize(size);
    note({Change::kResize, inode_, size});
    return {};
  }

  Result<FileFacts> facts() override { return inode_->facts(); }

  DigestTask digest(Instant now) override {
    const uint64_t size = inode_->visible.size();
    const Instant begins =
        std::max(now, is_source_ ? disk_.sources_hung_until_ : disk_.directory_hung_until_);
    const Span span{begins, begins + disk_.timing_.digest.time_for(size), size};
    disk_.show_work(span.begins, span.ends, now);
    return std::make_unique<SlowDigest>(inode_->visible.digest(), span, now);
  }

 private:
  void note(Change change) {
    inode_->version = ++disk_.last_version_;
    inode_->modified = disk_.calendar_ += 1ns;
    disk_.unsynced_.push(std::move(change));
  }

  MemoryDisk& disk_;
  std::shared_ptr<Inode> inode_;
  bool is_source_;
};

Result<std::unique_ptr<File>> MemoryDisk::open(const std::string& name) {
  if (!is_contained_name(name)) return stray_name(name);
  if (!visible_.contains(name)) {
    move_visibly(std::make_shared<Inode>(Inode{.version = ++last_version_, .modified = calendar_}),
                 "", name);
  }
  return std::unique_ptr<File>(std::make_unique<OpenFile>(*this, visible_[name]));
}

Result<std::unique_ptr<File>> MemoryDisk::open_to_read(const std::string& name) {
  return visible_.contains(name) ? open(name) : no_such_file(name);
}

Result<std::unique_ptr<File>> MemoryDisk::open_source(const std::string& path) {
  if (!sources_.contains(path)) return no_such_file(path);
  return std::unique_ptr<File>(std::make_unique<OpenFile>(*this, sources_[path], true));
}

Result<bool> MemoryDisk::exists(const std::string& name) {
  return visible_.contains(name);
}

Result<std::optional<FileFacts>> MemoryDisk::look_up(const std::string& name) {
  const auto entry = visible_.find(name);
  return entry == visible_.end() ? std::nullopt : std::optional(entry->second->facts());
}

CalendarTime MemoryDisk::calendar_time(Instant now) {
  const CalendarTime told(std::chrono::floor<std::chrono::nanoseconds>(now.time_since_epoch()));
  calendar_ = std::max(calendar_, told);
  return calendar_;
}

Status MemoryDisk::rename(const std::string& from, const std::string& to) {
  if (!is_contained_name(to)) return stray_name(to);
  if (!visible_.contains(from)) return no_such_file(from);
  if (!paths_under(to + "/").empty()) {
    return Error{ErrorCode::kStorage, fmt::format("cannot rename to {}: Is a directory", to)};
  }
  if (watcher_) watcher_({to, visible_[from]->visible, find(to), false});
  move_visibly(visible_[from], from, to);
  return {};
}

Status MemoryDisk::remove(const std::string& name) {
  if (visible_.contains(name)) move_visibly(visible_[name], name, "");
  return {};
}

Result<std::vector<std::string>> MemoryDisk::list(const std::string& folder) {
  const std::string prefix = folder + "/";
  std::vector<std::string> names;
  for (auto entry = visible_.lower_bound(prefix);
       entry != visible_.end() && entry->first.starts_with(prefix); ++entry) {
    std::string name = entry->first.substr(prefix.size());
    if (name.find('/') == std::string::npos) names.push_back(std::move(name));
  }
  return names;
}

SyncTask MemoryDisk::sync(Instant now) {
  calendar_time(now);
  const Instant begins = std::max(now, directory_busy_until_);
  show_work(begins, begins + timing_.sync, now);
  auto task = std::make_unique<Sync>(*this, begins, now);
  run_jobs(now);
  return task;
}

SyncTask MemoryDisk::start_and_wait(std::function<void(Directory&)> job, Instant now) {
  if (now < directory_hung_until_) return start(std::move(job), 0, now);
  run_jobs(kNever);
  job(*this);
  return enqueue({now, nullptr}, now);
}

SyncTask MemoryDisk::start(std::function<void(Directory&)> job, uint64_t bytes, Instant now) {
  run_jobs(now);
  const bool is_idle = jobs_.empty() && directory_busy_until_ <= now;
  const Instant begins = std::max(now, directory_busy_until_);
  directory_busy_until_ = begins + timing_.access + timing_.transfer.time_for(bytes);
  last_progress_of_directory(now);  // Lets go of the spans that are over.
  spans_.push({begins, directory_busy_until_, bytes});
  show_work(begins, directory_busy_until_, now);
  // A job takes effect either as late or as early as it may, at random, so that tests meet both
  // outcomes when a job's task is dropped or its node dies.
  if (is_idle && mix(++jobs_given_, 0) % 2 == 0) {
    job(*this);
    return enqueue({directory_busy_until_, nullptr}, now);
  }
  return enqueue({directory_busy_until_, [this, job = std::move(job)] { job(*this); }}, now);
}

SyncTask MemoryDisk::start_on_sources(std::function<void(Sources&)> job, uint64_t bytes,
                                      Instant now) {
  const Instant begins = std::max(now, sources_hung_until_);
  const Instant done = begins + timing_.access + timing_.transfer.time_for(bytes);
  show_work(begins, done, now);
  return std::make_unique<Task>(
      *this, std::make_shared<Job>(Job{done, [this, job = std::move(job)] { job(*this); }}), now,
      Span{begins, done, bytes});
}

SyncTask MemoryDisk::enqueue(Job job, Instant now) {
  auto shared = std::make_shared<Job>(std::move(job));
  jobs_.push(shared);
  return std::make_unique<Task>(*this, std::move(shared), now);
}

Instant MemoryDisk::last_progress_of_directory(Instant now) {
  for (; !spans_.empty(); spans_.pop()) {
    directory_worked_at_ = std::max(directory_worked_at_, spans_.front().last_progress(now));
    if (now < spans_.front().ends) break;
  }
  return directory_worked_at_;
}

void MemoryDisk::show_work(Instant begins, Instant ends, Instant now) const {
  if (work_watcher_) work_watcher_(begins - now, ends - now);
}

void MemoryDisk::run_jobs(Instant now) {
  for (; !jobs_.empty(); jobs_.pop()) {
    const std::shared_ptr<Job> job = jobs_.front().lock();
    if (job && job->done > now) return;
    if (job && job->work) std::exchange(job->work, nullptr)();
  }
}

void MemoryDisk::put_source(const std::string& path, Contents contents) {
  std::shared_ptr<Inode>& inode = sources_[path];
  if (!inode) inode = std::make_shared<Inode>();
  inode->visible = std::move(contents);
  inode->version = ++last_version_;
}

const Contents* MemoryDisk::find(const std::string& name) const {
  const auto entry = visible_.find(name);
  return entry == visible_.end() ? nullptr : &entry->second->visible;
}

const Contents* MemoryDisk::find_durable(const std::string& name) const {
  const auto entry = durable_.find(name);
  return entry == durable_.end() ? nullptr : &entry->second->durable;
}

std::vector<std::string> MemoryDisk::paths_under(const std::string& prefix) const {
  std::vector<std::string> paths;
  for (auto entry = visible_.lower_bound(prefix);
       entry != visible_.end() && entry->first.starts_with(prefix); ++entry) {
    paths.push_back(entry->first);
  }
  return paths;
}

void MemoryDisk::create_from_outside(const std::string& name, Contents contents) {
  move_visibly(std::make_shared<Inode>(Inode{.version = ++last_version_}), "", name);
  overwrite_from_outside(name, std::move(contents));
}

void MemoryDisk::overwrite_from_outside(const std::string& name, Contents contents) {
  settle_all();
  Inode& inode = *visible_.at(name);
  inode.visible = contents;
  inode.durable = std::move(contents);
  inode.version = ++last_version_;
  inode.modified = calendar_ += 1ns;
}

void MemoryDisk::remove_from_outside(const std::string& name) {
  move_visibly(visible_.at(name), name, "");
  settle_all();
}

void MemoryDisk::age(const std::string& name, std::chrono::hours time) {
  Inode& inode = *visible_.at(name);
  inode.modified -= time;
  inode.version = ++last_version_;
}

void MemoryDisk::fail_writeback() {
  for (size_t left = unsynced_.size(); left > 0; --left) {
    Change change = unsynced_.pop();
    if (change.kind != Change::kWrite) unsynced_.push(std::move(change));
  }
}

void MemoryDisk::cut_power(Random& random) {
  constexpr double kSharesKept[] = {0, 0.5, 0.9};
  const double share_kept = kSharesKept[random.below(std::size(kSharesKept))];
  for (; !unsynced_.empty(); ++settled_changes_) {
    Change change = unsynced_.pop();
    if (!random.chance(share_kept)) continue;
    if (change.kind == Change::kWrite && random.chance(0.25)) {
      change.piece.length = random.below(change.piece.length);
    }
    make_durable(change);
  }
  visible_ = durable_;
  for (const auto& [name, inode] : visible_) inode->visible = inode->durable;
}

MemoryDisk::Snapshot MemoryDisk::snapshot() const {
  Snapshot snapshot;
  for (const auto& [name, inode] : visible_) snapshot.emplace(name, inode->visible);
  return snapshot;
}

void MemoryDisk::restore(const Snapshot& snapshot) {
  settled_changes_ += unsynced_.size();
  unsynced_.clear();
  visible_.clear();
  for (const auto& [name, contents] : snapshot) {
    visible_[name] = std::make_shared<Inode>(Inode{.visible = contents,
                                                   .durable = contents,
                                                   .version = ++last_version_,
                                                   .modified = calendar_});
  }
  durable_ = visible_;
}

void MemoryDisk::move(Names& names, const Change& change) {
  names.erase(change.from);
  if (!change.to.empty()) names[change.to] = change.inode;
}

void MemoryDisk::move_visibly(std::shared_ptr<Inode> inode, std::string from, std::string to) {
  Change change{.kind = Change::kMove,
                .inode = std::move(inode),
                .from = std::move(from),
                .to = std::move(to)};
  move(visible_, change);
  unsynced_.push(std::move(change));
}

void MemoryDisk::make_durable(const Change& change) {
  switch (change.kind) {
    case Change::kWrite:
      return change.inode->durable.put(change.offset, change.piece);
    case Change::kResize:
      return change.inode->durable.resize(change.offset);
    case Change::kMove:
      if (watcher_ && !change.from.empty() && !change.to.empty()) {
        watcher_({change.to, change.inode->durable, find_durable(change.to), true});
      }
      return move(durable_, change);
  }
}

void MemoryDisk::settle(uint64_t changes) {
  for (; settled_changes_ < changes; ++settled_changes_) make_durable(unsynced_.pop());
}

Status MemoryDisk::make_room(const Inode& inode, uint64_t size) const {
  if (capacity_ == std::numeric_limits<uint64_t>::max() || size <= inode.visible.size()) return {};
  uint64_t used = size - inode.visible.size();
  for (const auto& [name, other] : visible_) used += other->visible.size();
  if (used <= capacity_) return {};
  return Error{ErrorCode::kStorage, "cannot write: No space left on device"};
}

}  // namespace weft
