#include "daemon/sharing.h"

#include <spdlog/spdlog.h>

#include <future>

#include "config/disk_claim.h"
#include "config/node_directory.h"
#include "core/base/text.h"
#include "core/control/durable_control_client.h"
#include "core/files/receiver_layout.h"
#include "daemon/clients/closer_process.h"
#include "daemon/clients/lasting_watches.h"
#include "daemon/clients/memory_ledger.h"
#include "daemon/restore/restored_receipts.h"
#include "io/descriptor.h"
#include "io/disk/directory_disk.h"

namespace weft {
namespace {

namespace fs = std::filesystem;

constexpr fs::perms kPrivate = fs::perms::owner_all;
constexpr fs::perms kPassable = kPrivate | fs::perms::group_exec | fs::perms::others_exec;

Status make_folder(const fs::path& folder, fs::perms mode) {
  std::error_code error;
  fs::create_directories(folder, error);
  if (!error) fs::permissions(folder, mode, error);
  if (!error) return {};
  return system_error("cannot set the mode of " + folder.string(), ErrorCode::kStorage,
                      error.value());
}

// Only its owner can change a file's mode. Another user's may stay, unless tenants could write it.
Status make_file_private(const fs::path& file, fs::perms mode) {
  std::error_code error;
  if (mode != (mode & kPrivate)) fs::permissions(file, mode & kPrivate, error);
  if (!error || error == std::errc::no_such_file_or_directory) return {};
  if (error == std::errc::operation_not_permitted &&
      (mode & (fs::perms::group_write | fs::perms::others_write)) == fs::perms::none) {
    spdlog::warn(R"(event=file_of_another_user path="{}")", as_one_line(file.string()));
    return {};
  }
  return system_error("cannot keep tenants from " + file.string(), ErrorCode::kStorage,
                      error.value());
}

// Earlier releases, and the operator, have made files under whatever umask they had.
Status make_files_private(const fs::path& folder) {
  std::error_code error;
  if (!fs::exists(folder, error)) return {};
  for (fs::directory_iterator entry(folder, error); !error && entry != fs::end(entry);) {
    const fs::file_status status = entry->symlink_status(error);
    if (fs::is_regular_file(status)) {
      if (Status made = make_file_private(*entry, status.permissions()); !made) return made;
    }
    if (!error || error == std::errc::no_such_file_or_directory) entry.increment(error);
  }
  if (!error) return {};
  return system_error("cannot keep tenants from the files in " + folder.string(),
                      ErrorCode::kStorage, error.value());
}

Status share_state_directory(const fs::path& state) {
  if (Status made = make_files_private(state); !made) return made;
  // The private folders come first, so that they are never within reach.
  const std::pair<fs::path, fs::perms> folders[] = {{state / kReceivedFolder, kPrivate},
                                                    {state / kTransfersFolder, kPrivate},
                                                    {state / kTenantsFolder, kPassable},
                                                    {state, kPassable}};
  for (const auto& [folder, mode] : folders) {
    if (Status made = make_folder(folder, mode); !made) return made;
  }
  return {};
}

// The host's own Disk is not open before the directory is claimed, so this takes another.
std::string read_hosts_record(const fs::path& state) {
  std::promise<std::string> record;
  const Result<std::unique_ptr<Disk>> disk = open_directory_disk(state);
  if (!disk) return {};
  const auto reading = (*disk)->run(Instant(), [&record](Directory& directory) {
    record.set_value(DurableControlClient::read_saved(directory));
    return Status();
  });
  return record.get_future().get();
}

}  // namespace

uint64_t read_hosts_fabric_id(const fs::path& state) {
  return fabric_of_record(read_hosts_record(state));
}

Result<HostDisk> open_disk_of(const Cluster& cluster, NodeId host,
                              const std::function<void(const Error&)>& on_refusal) {
  Joining joining;
  const AwaitFabric await_fabric = joining.waiter([state = cluster.state_directory(host)] {
    return cabling_of_record(read_hosts_record(state));
  });
  const auto claim = std::make_shared<std::promise<Status>>();
  std::future<Status> claimed = claim->get_future();
  auto disk = open_directory_disk(
      cluster.state_directory(host),
      [&cluster, host, await_fabric, claim, on_refusal](const auto& note_progress) {
        Status prepared = prepare_state_directory(cluster, host);
        const auto read_owner = [&] { return read_hosts_fabric_id(cluster.state_directory(host)); };
        if (prepared) prepared = claim_state_directory(cluster, host, read_owner, await_fabric);
        claim->set_value(prepared);
        if (prepared && cluster.plan().is_shared) {
          prepared = share_state_directory(cluster.state_directory(host));
        }
        if (prepared) {
          prepared = check_restored_receipts(cluster.state_directory(host), note_progress);
        }
        if (!prepared && on_refusal) on_refusal(prepared.error());
        return prepared;
      });
  if (!disk) return disk.error();
  return HostDisk{std::move(*disk), std::move(joining), std::move(claimed)};
}

Status open_to_tenants(const Cluster& cluster, NodeId host) {
  return make_folder(cluster.node_directory(host), kPassable);
}

void start_processes_for_tenants(const Cluster& cluster, NodeId host) {
  if (!cluster.plan().is_shared) return;
  clients::start_closer_process();
  if (!clients::MemoryLedger::can_see_holes() && prepare_node_directory(cluster, host)) {
    clients::join_lasting_watches(cluster.node_directory(host) / "watches");
  }
}

}  // namespace weft
