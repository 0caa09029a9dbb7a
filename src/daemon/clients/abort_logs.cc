#include "daemon/clients/abort_logs.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdlib>

namespace weft::clients {
namespace {

namespace fs = std::filesystem;

// For each user, so that none can delay a daemon's start. A later daemon takes the rest.
constexpr size_t kMostLostSends = 4096;

// No log holds more, whatever a client says while the disk saves nothing.
constexpr size_t kMostEntries = kAbortLogBytes / 32;

// After a reboot, anybody may have put something else where a link leads.
Descriptor open_own(const fs::path& path) {
  Descriptor file(::open(path.c_str(), O_RDWR | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK));
  struct stat status {};
  const bool is_own =
      fstat(file.get(), &status) == 0 && status.st_uid == geteuid() && status.st_nlink == 1;
  return is_own ? std::move(file) : Descriptor();
}

bool is_in_log(const LogEntry& entry) {
  return entry.offset != 0 && entry.offset != SendNotes::kSettled;
}

void warn_of(const fs::path& path) {
  spdlog::warn(R"(event=no_restart_notes error="{}")",
               system_error("cannot make " + path.string()).message);
}

}  // namespace

void AbortLogs::keep_in(const fs::path& folder) {
  folder_ = folder;
  mkdir(folder.c_str(), 0700);
  *operators_ = Descriptor(
      ::open(entry_of(kOperator).c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600));
  if (!operators_->is_open()) warn_of(entry_of(kOperator));
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder, error)) {
    const fs::path path = fs::read_symlink(entry.path(), error);
    if (error) continue;
    if (open_own(path).is_open()) {
      inherited_.push_back(std::strtoul(entry.path().filename().c_str(), nullptr, 10));
      tenants_[inherited_.back()] = {path, 1};
    } else {
      fs::remove(entry.path(), error);
    }
  }
}

fs::path AbortLogs::make_log(UserId tenant) {
  std::string path = "/dev/shm/weft-aborts-XXXXXX";
  if (!Descriptor(mkostemp(path.data(), O_CLOEXEC)).is_open()) warn_of(path);
  linker_.run_once([path, link = entry_of(tenant)] {
    if (symlink(path.c_str(), link.c_str()) != 0) warn_of(link);
  });
  return path;
}

std::shared_ptr<const Descriptor> AbortLogs::lend(UserId user) {
  if (user == kOperator) return operators_;
  if (folder_.empty()) return std::make_shared<Descriptor>();
  Log& log = tenants_[user];
  if (log.holders++ == 0) log.path = make_log(user);
  return std::make_shared<Descriptor>(open_own(log.path));
}

void AbortLogs::hold(UserId user) {
  if (const auto log = tenants_.find(user); log != tenants_.end()) ++log->second.holders;
}

void AbortLogs::take_back(UserId user) {
  const auto log = tenants_.find(user);
  if (log == tenants_.end() || --log->second.holders > 0) return;
  linker_.run_once([link = entry_of(user)] { unlink(link.c_str()); });
  remover_.run_once([path = log->second.path] { unlink(path.c_str()); });
  tenants_.erase(log);
}

std::map<UserId, std::vector<LoggedAbort>> AbortLogs::read_inherited() const {
  std::map<UserId, std::vector<LoggedAbort>> aborts{{kOperator, read_aborts(*operators_)}};
  for (const UserId tenant : inherited_) {
    aborts[tenant] = read_aborts(open_own(tenants_.at(tenant).path));
  }
  return aborts;
}

std::vector<std::pair<UserId, LeftSend>> AbortLogs::take_lost_sends() {
  std::vector<std::pair<UserId, LeftSend>> sends;
  const auto take_from = [&](UserId user, const Descriptor& log) {
    const size_t most = sends.size() + kMostLostSends;
    for (const auto& [offset, send] : read_left_sends(log)) {
      if (sends.size() == most) break;
      sends.emplace_back(user, send);
      settle(user, {offset});
    }
  };
  take_from(kOperator, *operators_);
  for (const UserId tenant : inherited_) take_from(tenant, open_own(tenants_.at(tenant).path));
  return sends;
}

void AbortLogs::settle(UserId user, SendNotes& send) {
  settle(user, {send.offset_in_log.exchange(SendNotes::kSettled)});
}

void AbortLogs::settle(UserId user, const LogEntry& entry) {
  if (!is_in_log(entry)) return;
  std::vector<LogEntry>& entries = settled_[user];
  if (entries.empty()) hold(user);
  if (entries.size() < kMostEntries) entries.push_back(entry);
}

void AbortLogs::erase_settled() {
  for (auto& [user, entries] : std::exchange(settled_, {})) {
    erase(user, std::move(entries));
    take_back(user);
  }
}

void AbortLogs::erase(UserId user, SendNotes& send) {
  const LogEntry entry{send.offset_in_log.exchange(SendNotes::kSettled)};
  if (is_in_log(entry)) erase(user, {entry});
}

void AbortLogs::erase(UserId user, std::vector<LogEntry> entries) {
  const auto erase_from = [entries = std::move(entries)](const Descriptor& log) {
    for (const LogEntry& entry : entries) erase_left_send(log, entry);
  };
  if (user == kOperator) {
    linker_.run_once([erase_from, log = operators_] { erase_from(*log); });
  } else if (tenants_.contains(user)) {
    remover_.run_once([erase_from, path = tenants_.at(user).path] { erase_from(open_own(path)); });
  }
}

void AbortLogs::drop_inherited() {
  for (const UserId tenant : std::exchange(inherited_, {})) take_back(tenant);
}

}  // namespace weft::clients
