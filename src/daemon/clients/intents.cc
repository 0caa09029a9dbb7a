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

Status make_folder(const fs::path& folder, mode_t mode) {
  const bool is_new = mkdir(folder.c_str(), 0700) == 0;
  if (chmod(folder.c_str(), mode) != 0) return system_error("cannot make " + folder.string());
  if (is_new) fsync(Descriptor(open(folder.parent_path().c_str(), O_RDONLY | O_CLOEXEC)).get());
  return {};
}

// The state directory may have been refused, and must then stay as it is.
void prepare(Directory& directory, const fs::path& state, UserId user) {
  const fs::path folder = state / folder_of_intents(user);
  if (!directory.exists(folder_of_intents(user) + "/any")) return;
  Status made = make_folder(folder.parent_path(), 0711);
  if (made && !has_access_list(folder)) made = make_folder(folder, 0700);
  if (made && user != kOperator) {
    made = set_access_list(folder, fmt::format("u::rwx,u:{}:rwx,g::---,m::rwx,o::---", user));
  }
  if (!made) spdlog::warn("event=no_restart_notes error={:?}", made.error().message);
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
  std::string name(facts ? std::min<uint64_t>(facts->size, kLongestFileName) : 0, '\0');
  const bool is_read = !name.empty() && (*file)->read(0, std::as_writable_bytes(std::span(name)));
  return is_read ? name : "(unknown)";
}

Intents::Found read_all(Directory& directory, const fs::path& state) {
  std::set<UserId> users;
  for (const std::string& name : names_in(state / kIntentsFolder, SIZE_MAX)) {
    users.insert(std::strtoul(name.c_str(), nullptr, 10));
  }
  Intents::Found found;
  size_t left = kMostInherited;
  for (const UserId user : users) {
    const std::string folder = folder_of_intents(user);
    if (!directory.exists(folder + "/any")) continue;  // Such as one that is mounted over.
    for (const std::string& name : names_in(state / folder, std::min(left, kMostOfAUser))) {
      --left;
      std::optional<LeftSend> send = send_of_intent(name);
      if (!send) continue;
      send->name = read_name(directory, path_of_intent(user, *send));
      found.emplace_back(user, std::move(*send));
    }
  }
  return found;
}

}  // namespace

void Intents::keep_in(const fs::path& state, Instant now) {
  state_ = state;
  prepared_.insert(kOperator);
  loading_ = disk_.run_at_start(now, [state](Directory& directory) -> Result<Found> {
    prepare(directory, state, kOperator);
    return read_all(directory, state);
  });
}

Intents::Found Intents::take_inherited(Instant now) {
  Found found = *take_outcome(loading_, now).value_or(Found());
  std::erase_if(found, [this](const auto& each) {
    return heard_of_.contains(path_of_intent(each.first, each.second));
  });
  if (!is_loading()) heard_of_.clear();
  return found;
}

bool Intents::prepare_for(UserId user, Instant now) {
  if (state_.empty()) return false;
  if (!prepared_.insert(user).second) return true;
  jobs_.push_back(disk_.run(now, [state = state_, user](Directory& directory) {
    prepare(directory, state, user);
    return Status();
  }));
  return true;
}

void Intents::hold(UserId user, const LeftSend& send) {
  const std::string path = path_of_intent(user, send);
  if (is_loading() && heard_of_.size() < kMostInherited) heard_of_.insert(path);
  if (const auto own = released_.find(user); own != released_.end()) own->second.erase(path);
}

void Intents::release(UserId user, const LeftSend& send, TransferId id) {
  if (state_.empty()) return;
  hold(user, send);
  if (released_[user].size() < kMostOfAUser) released_[user][path_of_intent(user, send)] = id;
}

void Intents::remove(UserId user, const LeftSend& send, Instant now) {
  if (state_.empty()) return;
  jobs_.push_back(disk_.run(now, [path = path_of_intent(user, send)](Directory& directory) {
    return directory.remove(path);
  }));
}

bool Intents::advance(const std::function<bool(TransferId)>& is_settled, Instant now) {
  while (!jobs_.empty() && jobs_.front()->poll(now)) jobs_.pop_front();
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
  return !jobs_.empty() || !released_.empty() || is_loading();
}

}  // namespace weft::clients
