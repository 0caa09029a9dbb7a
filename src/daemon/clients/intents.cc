#include "daemon/clients/intents.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "io/descriptor.h"
#include "io/disk/access_list.h"

namespace weft::clients {
namespace {

namespace fs = std::filesystem;

// Of one user's, and of all that a daemon reads as it starts. A later one takes the rest.
constexpr size_t kMostOfAUser = 16384;
constexpr size_t kMostInherited = 4 * kMostOfAUser;

constexpr Duration kRetryPeriod = 250ms;

Status make_folder(const fs::path& folder, mode_t mode) {
  const bool is_new = mkdir(folder.c_str(), 0700) == 0;
  if (chmod(folder.c_str(), mode) != 0) return system_error("cannot make " + folder.string());
  if (is_new) fsync(Descriptor(open(folder.parent_path().c_str(), O_RDONLY | O_CLOEXEC)).get());
  return {};
}

// The state directory may have been refused, and must then stay as it is.
Status prepare(Directory& directory, const fs::path& state, UserId user) {
  const fs::path folder = state / folder_of_intents(user);
  const Result<bool> is_usable = directory.exists(folder_of_intents(user) + "/any");
  if (!is_usable) return is_usable.error();
  Status made = make_folder(folder.parent_path(), 0711);
  if (made && !has_access_list(folder)) made = make_folder(folder, 0700);
  if (made && user != kOperator) {
    made = set_access_list(folder, fmt::format("u::rwx,u:{}:rwx,g::---,m::rwx,o::---", user));
  }
  return made;
}

// It examines none of them, since a tenant's may lead anywhere.
std::vector<std::string> names_in(const fs::path& folder, size_t most) {
  std::vector<std::string> names;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error);
       !error && entry != fs::end(entry) && names.size() < most; entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  return names;
}

std::string read_name(Directory& directory, const std::string& path) {
  const Result<std::unique_ptr<File>> file = directory.open_to_read(path);
  const Result<FileFacts> facts = file ? (*file)->facts() : file.error();
  constexpr uint64_t kLongest = kLongestFileName + 1 + sizeof(HostKey);
  std::string name(facts ? std::min(facts->size, kLongest) : 0, '\0');
  const bool is_read = !name.empty() && (*file)->read(0, std::as_writable_bytes(std::span(name)));
  return is_read ? name : kUnknownName;
}

// Without their names.
std::vector<LeftSend> list_intents(Directory& directory, const fs::path& state, UserId user,
                                   size_t most) {
  const std::string folder = folder_of_intents(user);
  if (!directory.exists(folder + "/any")) return {};  // Such as one that is mounted over.
  std::vector<LeftSend> sends;
  for (const std::string& name : names_in(state / folder, most)) {
    if (const std::optional<LeftSend> send = send_of_intent(name)) sends.push_back(*send);
  }
  return sends;
}

Intents::Found read_all(Directory& directory, const fs::path& state) {
  Intents::Found found;
  for (const UserId user : users_with_intents(state)) {
    const size_t most = std::min(kMostInherited - found.size(), kMostOfAUser);
    for (LeftSend& send : list_intents(directory, state, user, most)) {
      std::tie(send.name, send.receiver_key) =
          split_tagged_name(read_name(directory, path_of_intent(user, send)));
      found.emplace_back(user, std::move(send));
    }
  }
  return found;
}

}  // namespace

void Intents::keep_in(const fs::path& state, Instant now) {
  state_ = state;
  make(kOperator, now);
  loading_ = disk_.run_at_start(
      now, [state](Directory& directory) -> Result<Found> { return read_all(directory, state); });
}

std::vector<std::tuple<UserId, LeftSend, bool>> Intents::take_inherited(Instant now) {
  const Found found = *take_outcome(loading_, now).value_or(Found());
  std::vector<std::tuple<UserId, LeftSend, bool>> inherited;
  for (const auto& [user, send] : found) {
    inherited.emplace_back(user, send, heard_of_.contains({user, send.transfer, send.receiver}));
  }
  if (!is_loading()) heard_of_.clear();
  return inherited;
}

bool Intents::welcome(UserId user, const std::shared_ptr<SlotTable>& client, Instant now) {
  if (state_.empty()) return false;
  client->intents_user = uint64_t{user} + 1;
  client->is_making_folder = prepared_.contains(user) ? 0 : 1;
  if (prepared_.contains(user)) return true;
  make(user, now);
  auto& waiting = unprepared_[user].waiting;
  std::erase_if(waiting, [](const auto& each) { return each.expired(); });
  waiting.push_back(client);
  return true;
}

void Intents::make(UserId user, Instant now) {
  Folder& folder = unprepared_[user];
  if (folder.making) return;
  folder.retry_at = kNever;
  folder.making = disk_.run(now, [state = state_, user](Directory& directory) {
    return prepare(directory, state, user);
  });
}

// Returns whether the disk is working on any.
bool Intents::follow_folders(Instant now) {
  bool is_busy = false;
  for (auto& [user, folder] : unprepared_) {
    if (now >= folder.retry_at) make(user, now);
    const std::optional<Status> made = take_outcome(folder.making, now);
    is_busy |= folder.making != nullptr;
    if (!made) continue;
    for (const auto& each : std::exchange(folder.waiting, {})) {
      if (const auto client = each.lock()) client->is_making_folder = 0;
    }
    folder.retry_at = now + kRetryPeriod;
    if (made->ok()) {
      prepared_.insert(user);
    } else if (!std::exchange(folder.has_failed, true)) {
      spdlog::warn("event=no_restart_notes error={:?}", made->error().message);
    }
  }
  std::erase_if(unprepared_, [this](const auto& each) { return prepared_.contains(each.first); });
  return is_busy;
}

Instant Intents::next_retry() const {
  Instant next = kNever;
  for (const auto& [user, folder] : unprepared_) next = std::min(next, folder.retry_at);
  return next;
}

void Intents::hold(UserId user, const LeftSend& send) {
  const std::string path = path_of_intent(user, send);
  if (is_loading() && heard_of_.size() < kMostInherited) {
    heard_of_.emplace(user, send.transfer, send.receiver);
  }
  if (const auto own = released_.find(user); own != released_.end()) own->second.erase(path);
}

void Intents::release(UserId user, const LeftSend& send, TransferId id) {
  if (state_.empty()) return;
  hold(user, send);
  if (released_[user].size() < kMostOfAUser) released_[user][path_of_intent(user, send)] = id;
}

void Intents::remove(UserId user, const LeftSend& send, Instant now) {
  if (state_.empty()) return;
  auto& listing = listings_[user];
  if (!listing) listing = std::make_shared<std::optional<std::vector<LeftSend>>>();
  jobs_.push_back(disk_.run(now, [state = state_, user, send, listing](Directory& directory) {
    if (!*listing) *listing = list_intents(directory, state, user, kMostOfAUser);
    std::erase_if(**listing, [&](const LeftSend& each) {
      return each.transfer == send.transfer && each.receiver == send.receiver &&
             directory.remove(path_of_intent(user, each)).ok();
    });
    return directory.remove(path_of_intent(user, send));
  }));
}

bool Intents::advance(const std::function<bool(TransferId)>& is_settled, Instant now) {
  while (!jobs_.empty() && jobs_.front()->poll(now)) jobs_.pop_front();
  const bool is_making = follow_folders(now);
  std::ignore = take_outcome(sync_, now);
  if (sync_) return true;
  std::vector<std::string> paths;
  for (auto& [user, own] : released_) {
    std::erase_if(own, [&](const auto& each) {
      const bool is_needless = is_settled(each.second);
      if (is_needless) paths.push_back(each.first);
      return is_needless;
    });
  }
  std::erase_if(released_, [](const auto& each) { return each.second.empty(); });
  if (!paths.empty()) {
    jobs_.push_back(disk_.run(now, [paths](Directory& directory) {
      for (const std::string& path : paths) std::ignore = directory.remove(path);
      return Status();
    }));
    sync_ = disk_.sync(now);
  }
  return is_making || !jobs_.empty() || !released_.empty() || is_loading();
}

}  // namespace weft::clients
