#include "lab/testbed/nodes/power_cut/power_cut.h"

#include <utility>

#include "lab/testbed/nodes/power_cut/undo_log.h"

namespace weft {
namespace {

namespace fs = std::filesystem;

class LoggedFile final : public File {
 public:
  LoggedFile(std::unique_ptr<File> file, std::string name, UndoLog& log)
      : file_(std::move(file)), name_(std::move(name)), log_(log) {}

  Status write(uint64_t offset, std::span<const std::byte> bytes) override {
    const Status logged = log_.before_changing(name_, *file_, offset, bytes.size());
    return logged ? file_->write(offset, bytes) : logged;
  }

  Status resize(uint64_t size) override {
    const Status logged = log_.before_changing(name_, *file_, size, UINT64_MAX);
    return logged ? file_->resize(size) : logged;
  }

  Status read(uint64_t offset, std::span<std::byte> bytes) override {
    return file_->read(offset, bytes);
  }
  Result<FileFacts> facts() override { return file_->facts(); }
  DigestTask digest(Instant now) override { return file_->digest(now); }

 private:
  std::unique_ptr<File> file_;
  std::string name_;
  UndoLog& log_;
};

// Before each change it asks whether the file exists. That also has the real directory refuse a
// name that leads out of it, before the log acts on that name.
class LoggedDirectory final : public Directory {
 public:
  LoggedDirectory(Directory& real, UndoLog& log) : real_(real), log_(log) {}

  Result<std::unique_ptr<File>> open(const std::string& name) override {
    const Result<bool> found = real_.exists(name);
    if (!found) return found.error();
    if (Status logged = *found ? Status() : log_.before_creating(name); !logged) {
      return logged.error();
    }
    Result<std::unique_ptr<File>> file = real_.open(name);
    if (!file) return file;
    return std::unique_ptr<File>(std::make_unique<LoggedFile>(std::move(*file), name, log_));
  }

  Status rename(const std::string& from, const std::string& to) override {
    if (const Result<bool> found = real_.exists(from); !found) return found.error();
    Status logged = before_removing(to);
    if (logged) logged = log_.before_renaming(from, to);
    return logged ? real_.rename(from, to) : logged;
  }

  Status remove(const std::string& name) override {
    const Status logged = before_removing(name);
    return logged ? real_.remove(name) : logged;
  }

  Result<std::unique_ptr<File>> open_to_read(const std::string& name) override {
    return real_.open_to_read(name);
  }
  Result<bool> exists(const std::string& name) override { return real_.exists(name); }
  Result<std::optional<FileFacts>> look_up(const std::string& name) override {
    return real_.look_up(name);
  }
  Result<std::vector<std::string>> list(const std::string& folder) override {
    return real_.list(folder);
  }
  Listing browse(const std::string& folder) override { return real_.browse(folder); }
  Status assign(const std::string& name, UserId tenant, const std::string& folder,
                uint64_t size) override {
    return real_.assign(name, tenant, folder, size);
  }
  Status charge_record(UserId tenant, bool may_refuse) override {
    return real_.charge_record(tenant, may_refuse);
  }

 private:
  Status before_removing(const std::string& name) {
    const Result<bool> found = real_.exists(name);
    if (!found) return found.error();
    return *found ? log_.before_removing(name) : Status();
  }

  Directory& real_;
  UndoLog& log_;
};

// A real sync, after which the changes that it covered leave the log. Only then does the node hear
// of its success, so a power cut never undoes what the node was told is durable.
class LoggedSync final : public DiskTask<std::monostate> {
 public:
  LoggedSync(Disk& real, std::optional<UndoLog>& log, Instant now)
      : real_(real),
        log_(log),
        closing_(real.run(
            now, [&log](Directory&) { return Result<uint64_t>(log->close_generation()); })),
        step_(real.sync(now)) {}

  Instant deadline() const override { return step_->deadline(); }
  Instant last_progress(Instant now) override { return step_->last_progress(now); }

  std::optional<Status> poll(Instant now) override {
    std::optional<Status> outcome = step_->poll(now);
    if (!outcome || !outcome->ok() || !closing_) return outcome;
    // Jobs run in order, so the generation was closed before the sync began.
    const std::optional<Result<uint64_t>> next_generation = take_outcome(closing_, now);
    WEFT_CHECK(next_generation.has_value());
    step_ = real_.run(now, [&log = log_, end = **next_generation](Directory&) {
      log->discard_before(end);
      return Status();
    });
    return std::nullopt;
  }

 private:
  Disk& real_;
  std::optional<UndoLog>& log_;
  DiskTaskOf<uint64_t> closing_;
  SyncTask step_;
};

class LoggedDisk final : public Disk {
 public:
  LoggedDisk(std::unique_ptr<Disk> real, const fs::path& directory)
      : real_(std::move(real)), opening_(real_->run(Instant(), [this, directory](Directory&) {
          Status prepared = prepare_for_power_cuts(directory);
          log_.emplace(directory);
          return prepared;
        })) {}

  SyncTask sync(Instant now) override { return std::make_unique<LoggedSync>(*real_, log_, now); }
  CalendarTime calendar_time(Instant now) override { return real_->calendar_time(now); }
  CalendarTime next_receipt_time(Instant now) override { return real_->next_receipt_time(now); }

 private:
  std::function<Status(Directory&)> logged(std::function<void(Directory&)> job) {
    return [this, job = std::move(job)](Directory& real) {
      LoggedDirectory directory(real, *log_);
      job(directory);
      return Status();
    };
  }

  SyncTask start(std::function<void(Directory&)> job, uint64_t bytes, Instant now) override {
    return real_->run(now, logged(std::move(job)), bytes);
  }

  SyncTask start_and_wait(std::function<void(Directory&)> job, Instant now) override {
    return real_->run_at_start(now, logged(std::move(job)));
  }

  SyncTask start_on_sources(std::function<void(Sources&)> job, uint64_t bytes,
                            Instant now) override {
    const auto run_job = [job = std::move(job)](Sources& sources) {
      job(sources);
      return Status();
    };
    return real_->run_on_sources(now, run_job, bytes);
  }

  std::optional<UndoLog> log_;  // Made by the first job, and used only by jobs, one at a time.
  std::unique_ptr<Disk> real_;  // After the log, so that its jobs end before that does.
  SyncTask opening_;
};

}  // namespace

Status prepare_for_power_cuts(const fs::path& state_directory) {
  std::error_code error;
  fs::create_directories(state_directory / UndoLog::kFolder, error);
  if (!error) return {};
  return system_error("cannot write in " + state_directory.string(), ErrorCode::kStorage,
                      error.value());
}

std::unique_ptr<Disk> with_power_cuts(std::unique_ptr<Disk> disk, const fs::path& state_directory) {
  const auto look = [](Directory& directory) { return directory.exists(UndoLog::kFolder); };
  // A disk that is too slow to say gets a log, which can do no harm.
  const std::optional<Result<bool>> is_prepared =
      disk->run_at_start(Instant(), look)->poll(Instant());
  if (is_prepared && !(is_prepared->ok() && **is_prepared)) return disk;
  return std::make_unique<LoggedDisk>(std::move(disk), state_directory);
}

Result<uint64_t> drop_unsynced_changes(const fs::path& state_directory) {
  return UndoLog(state_directory).undo_all();
}

}  // namespace weft
