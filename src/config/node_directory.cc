#include "config/node_directory.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "core/base/invalid.h"
#include "io/descriptor.h"

namespace weft {
namespace {

namespace fs = std::filesystem;

constexpr int kMostLinks = 40;  // As in the kernel.

Error cannot_prepare(const fs::path& path) {
  return system_error("cannot prepare " + path.string(), ErrorCode::kStorage);
}

Error unsafe(const fs::path& path, const char* why) {
  return invalid("{} {}, so it cannot hold a node's state; choose another place with --state-root",
                 path.string(), why);
}

// Root may run the nodes of a fabric that it has given to another user, from whom it then takes the
// key and all the settings.
uid_t owner_of(const Cluster& cluster) {
  struct stat key {};
  if (geteuid() != 0 || stat(cluster.key_file().c_str(), &key) != 0) return geteuid();
  return key.st_uid;
}

Status check_owner(const fs::path& path, const struct stat& facts, uid_t owner) {
  if (facts.st_uid == owner || facts.st_uid == 0) return {};
  return unsafe(path, "belongs to another user");
}

// Makes the folders of a path from the top down. In a place such as /tmp anybody may have made the
// next one first, and could exchange all below it later. Elsewhere, whoever owns a folder above the
// state root was given it by an administrator.
Status make_path(const fs::path& path, uid_t owner, int links_left = kMostLinks) {
  fs::path reached;
  bool is_public = false;
  for (const fs::path& part : path) {
    if (part.empty()) continue;
    reached /= part;
    struct stat facts {};
    if (lstat(reached.c_str(), &facts) != 0) {
      if (mkdir(reached.c_str(), 0755) != 0 && errno != EEXIST) return cannot_prepare(reached);
      if (lstat(reached.c_str(), &facts) != 0) return cannot_prepare(reached);
    }
    if (Status own = check_owner(reached, facts, owner); is_public && !own) return own;
    if (S_ISLNK(facts.st_mode)) {
      if (stat(reached.c_str(), &facts) != 0 || links_left == 0) return cannot_prepare(reached);
      std::error_code error;
      const fs::path target = reached.parent_path() / fs::read_symlink(reached, error);
      if (Status made = make_path(target, owner, links_left - 1); !made) return made;
    }
    is_public = (facts.st_mode & S_IWOTH) != 0;
  }
  return {};
}

// Without the sticky bit, anybody can exchange what is in such a folder.
Status check_nobody_can_exchange(const fs::path& path) {
  std::error_code error;
  for (fs::path below : {path, fs::canonical(path, error)}) {
    for (; below.has_relative_path(); below = below.parent_path()) {
      struct stat facts {};
      if (stat(below.c_str(), &facts) != 0) return cannot_prepare(below);
      if ((facts.st_mode & (S_IWOTH | S_ISVTX)) == S_IWOTH) {
        return unsafe(below, "can be changed by any user");
      }
    }
  }
  return {};
}

// An older release left these folders to the umask, so their modes are mended too.
Status make_own_folder(const fs::path& path, uid_t owner, mode_t forbidden) {
  if (mkdir(path.c_str(), 0700) != 0 && errno != EEXIST) return cannot_prepare(path);
  struct stat facts {};
  for (const auto look : {lstat, stat}) {
    if (look(path.c_str(), &facts) != 0) return cannot_prepare(path);
    if (Status own = check_owner(path, facts, owner); !own) return own;
  }
  if ((facts.st_mode & forbidden) == 0) return {};
  if (chmod(path.c_str(), facts.st_mode & ALLPERMS & ~forbidden) == 0) return {};
  if (errno == EPERM) return unsafe(path, "is open to other users, and only root can close it");
  return cannot_prepare(path);
}

// Tenants pass through to their socket and their files: see open_to_tenants().
mode_t forbidden_modes(const Cluster& cluster, NodeId node) {
  return cluster.plan().is_shared && node.is_host() ? 0066 : 0077;
}

// The names that a host has had, but for any that is another's now.
std::vector<std::string> earlier_names(const Cabling& cabling, const Label& host) {
  std::vector<std::string> names = {host.first_name.empty() ? host.name : host.first_name};
  for (const auto& [name, first_name] : cabling.past_names) {
    if (first_name == names.front()) names.push_back(name);
  }
  for (const auto& [node, label] : cabling.topology.labels()) std::erase(names, label.name);
  return names;
}

// The directory stays where it is, and the new name becomes a link to it. That is one step, so no
// crash can interrupt it, and a daemon finds its records with either version of the cabling file.
Status link_to_earlier_directory(const Cluster& cluster, NodeId host) {
  const fs::path present = cluster.node_directory(host);
  std::error_code error;
  for (const auto& name :
       earlier_names(cluster.plan().cabling, cluster.topology().label_of(host))) {
    const fs::path earlier = cluster.state_root() / name;
    if (!fs::exists(earlier / "state", error)) {
      if (!error) continue;
      return system_error("cannot examine " + earlier.string(), ErrorCode::kStorage, error.value());
    }
    if (symlink(name.c_str(), present.c_str()) == 0) {
      const Descriptor root(open(cluster.state_root().c_str(), O_RDONLY | O_CLOEXEC));
      if (fsync(root.get()) != 0) return cannot_prepare(present);
    } else if (errno != EEXIST) {
      return cannot_prepare(present);
    }
    if (fs::equivalent(earlier, present, error)) continue;
    return invalid(
        "{} has been called {}, and both {} and {} exist. Move away the one that does not hold its "
        "records",
        host.name(), name, earlier.string(), present.string());
  }
  return {};
}

// An empty file in a host's directory, which says that a host of this fabric has run there.
std::string prefix_of_users(const Cluster& cluster) {
  return fmt::format("host-of-{}-", cluster.fabric_name());
}

// Another host of this fabric that has run in this one's directory, and still finds it.
std::optional<std::string> find_other_user(const Cluster& cluster, NodeId host) {
  const fs::path own = cluster.node_directory(host);
  const std::string prefix = prefix_of_users(cluster);
  const Label label = cluster.topology().label_of(host);
  std::error_code error;
  for (fs::directory_iterator entry(own, error), end; !error && entry != end;
       entry.increment(error)) {
    const std::string file = entry->path().filename();
    if (!file.starts_with(prefix)) continue;
    std::string name = file.substr(prefix.size());
    std::error_code is_gone;
    if (name != label.name && name != label.first_name &&
        fs::equivalent(cluster.state_root() / name, own, is_gone)) {
      return name;
    }
  }
  return std::nullopt;
}

// A rename in an earlier fabric leaves a link from one name to another, and here the two may be
// different hosts. One that this host has already run through stays, since its records are there.
Status remove_stale_link(const Cluster& cluster, NodeId host) {
  const fs::path own = cluster.node_directory(host);
  std::error_code error;
  const fs::path target = fs::read_symlink(own, error);
  if (error || target.has_parent_path()) return {};
  const auto is_target = [&](NodeId other) {
    return other != host && cluster.topology().label_of(other).name == target;
  };
  const bool is_used =
      fs::exists(own / ("fabric-" + cluster.fabric_name()), error) || cluster.plan().id.empty();
  const bool is_anothers = !is_used && std::ranges::any_of(cluster.topology().hosts(), is_target);
  if (!is_anothers && !find_other_user(cluster, host)) return {};
  return unlink(own.c_str()) == 0 || errno == ENOENT ? Status() : cannot_prepare(own);
}

Status note_user(const Cluster& cluster, NodeId host) {
  const Label label = cluster.topology().label_of(host);
  const fs::path note =
      cluster.node_directory(host) /
      (prefix_of_users(cluster) + (label.first_name.empty() ? label.name : label.first_name));
  // It comes first, so that of two hosts that start together at least one sees the other. On a full
  // disk the host runs without it.
  const Descriptor made(open(note.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  const std::optional<std::string> other = find_other_user(cluster, host);
  if (!other) return {};
  if (made.is_open()) unlink(note.c_str());
  return invalid(
      "{} and {} are one folder, which holds the records of {}. Stop that host, and put the folder "
      "itself in place of the link to it",
      cluster.node_directory(host).string(), (cluster.state_root() / *other).string(), *other);
}

fs::path find_host_directory(const Cluster& cluster, HostId host) {
  const NodeId node = NodeId::host(host);
  fs::path present = cluster.node_directory(node);
  std::error_code error;
  if (!cluster.plan().cabling.is_planned() || fs::exists(present, error)) return present;
  for (const auto& name :
       earlier_names(cluster.plan().cabling, cluster.topology().label_of(node))) {
    if (fs::exists(cluster.state_root() / name / "state", error)) {
      return cluster.state_root() / name;
    }
  }
  return present;
}

}  // namespace

Status prepare_state_root(const Cluster& cluster) {
  const fs::path root = cluster.state_root();
  const uid_t owner = owner_of(cluster);
  if (Status made = make_path(root, owner); !made) return made;
  struct stat facts {};
  if (stat(root.c_str(), &facts) != 0) return cannot_prepare(root);
  // Whoever could exchange the fabric's own directory would have no need of its nodes' state. But
  // if that is a place such as /tmp, it is not ours to close.
  if (!cluster.plan().state_root.empty() || (facts.st_mode & S_ISVTX) != 0) {
    if ((facts.st_mode & S_IWOTH) != 0) return unsafe(root, "can be changed by any user");
    if (Status fixed = check_nobody_can_exchange(root); !fixed) return fixed;
  }
  return make_own_folder(root, owner, S_IWGRP | S_IWOTH);
}

Status prepare_node_directory(const Cluster& cluster, NodeId node) {
  Status status = prepare_state_root(cluster);
  if (status && node.is_host()) status = remove_stale_link(cluster, node);
  if (status && node.is_host() && cluster.plan().cabling.is_planned()) {
    status = link_to_earlier_directory(cluster, node);
  }
  if (status) {
    status = make_own_folder(cluster.node_directory(node), owner_of(cluster),
                             forbidden_modes(cluster, node));
  }
  return status && node.is_host() ? note_user(cluster, node) : status;
}

Status prepare_state_directory(const Cluster& cluster, NodeId node) {
  return make_own_folder(cluster.state_directory(node), owner_of(cluster),
                         forbidden_modes(cluster, node));
}

fs::path find_client_socket(const Cluster& cluster, HostId host) {
  return find_host_directory(cluster, host) / cluster.client_socket(host).filename();
}

fs::path find_state_directory(const Cluster& cluster, HostId host) {
  return find_host_directory(cluster, host) /
         cluster.state_directory(NodeId::host(host)).filename();
}

}  // namespace weft
