#include "daemon/restore/inventory.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>

#include "core/base/hash.h"
#include "core/files/receiver_layout.h"
#include "io/disk/original_mark.h"
#include "io/disk/receipt_time.h"
#include "io/disk/retired_inodes.h"
#include "io/disk/tenant_access.h"
#include "io/disk/whole_io.h"
#include "io/thread.h"

namespace weft {
namespace {

namespace fs = std::filesystem;

constexpr Duration kFirstRenewal = 10s;
constexpr Duration kBetweenRenewals = 10min;
constexpr int kRenewalsBetweenForgettings = 6;
constexpr std::chrono::seconds kLongestStandstill{2};

struct Header {
  int64_t unix_nanoseconds = 0;
  uint64_t checksum = 0;
};

uint64_t checksum_of(std::span<const std::byte> entries, int64_t unix_nanoseconds) {
  return hash_of({reinterpret_cast<const char*>(entries.data()), entries.size()}, unix_nanoseconds);
}

// A backup may be restored here at any time. It must have been checked before it is listed, or the
// files that it lacks would pass for consumed.
void renew_inventory(const fs::path& state, const std::function<void()>& note_progress) {
  if (!is_marked_as_original(state)) return;
  const std::optional<Inventory> inventory =
      Inventory::take(state, read_lasting_receipt_time(state), note_progress);
  if (!inventory || !is_marked_as_original(state)) return;
  inventory->write(state);
  RetiredInodes(state / kRetiredFolder).note_in_use(inventory->operators_inodes(), note_progress);
}

}  // namespace

InventoryRenewal::InventoryRenewal(std::function<void()> work) {
  std::packaged_task<void()> task(std::move(work));
  done_ = task.get_future();
  try {
    thread_ = start_without_signals(std::move(task));
  } catch (const std::system_error&) {
    return;  // The system has no thread to give, so the last inventory stays.
  }
}

InventoryRenewal::~InventoryRenewal() {
  if (thread_.joinable()) ends_within(0s) ? thread_.join() : thread_.detach();
}

std::optional<std::string> full_name_at(const std::string& path) {
  const size_t slash = path.find('/');
  if (slash == std::string::npos) return std::nullopt;
  std::string name = path.substr(path.starts_with(kTenantsFolder) ? slash : slash + 1);
  return received_path(name) == path ? std::optional(std::move(name)) : std::nullopt;
}

std::optional<Inventory> Inventory::read(const fs::path& state) {
  const Descriptor file(::open((state / kInventoryFile).c_str(), O_RDONLY | O_CLOEXEC));
  Header header;
  if (!read_whole(file.get(), kInventoryFile, 0, std::as_writable_bytes(std::span(&header, 1)))) {
    return std::nullopt;
  }
  Inventory inventory;
  inventory.time_ = CalendarTime(std::chrono::nanoseconds(header.unix_nanoseconds));
  inventory.entries_.resize((::lseek(file.get(), 0, SEEK_END) - sizeof header) / sizeof(Entry));
  const auto entries = std::as_writable_bytes(std::span(inventory.entries_));
  const bool is_whole = read_whole(file.get(), kInventoryFile, sizeof header, entries) &&
                        checksum_of(entries, header.unix_nanoseconds) == header.checksum;
  return is_whole ? std::optional(std::move(inventory)) : std::nullopt;
}

std::optional<Inventory> Inventory::take(const fs::path& state, CalendarTime time,
                                         const std::function<void()>& note_progress) {
  Inventory inventory;
  inventory.time_ = time;
  const auto visit = [&](const fs::path& path, const struct stat& facts) {
    note_progress();
    const std::optional<std::string> name = full_name_at(path.lexically_relative(state));
    if (!name || !S_ISREG(facts.st_mode)) return;
    inventory.entries_.push_back({hash_of_name(*name), facts.st_ino});
    if (split_full_name(*name).first == kOperator) {
      inventory.operators_inodes_.push_back(facts.st_ino);
    }
  };
  for (const char* folder : {kReceivedFolder, kTenantsFolder}) {
    if (!walk_tenants_folder(state / folder, visit)) return std::nullopt;
  }
  std::ranges::sort(inventory.entries_, {}, &Entry::name_hash);
  return inventory;
}

void Inventory::write(const fs::path& state) const {
  const auto entries = std::as_bytes(std::span(entries_));
  const int64_t time = time_.time_since_epoch().count();
  const Header header{time, checksum_of(entries, time)};
  replace_file(state / kInventoryFile, {std::as_bytes(std::span(&header, 1)), entries});
}

std::optional<uint64_t> Inventory::inode_under(uint64_t name_hash) const {
  const auto found = std::ranges::lower_bound(entries_, name_hash, {}, &Entry::name_hash);
  if (found == entries_.end() || found->name_hash != name_hash) return std::nullopt;
  return found->inode;
}

InventoryKeeper::InventoryKeeper(EventLoop& loop, fs::path state)
    : state_(std::move(state)), timer_(loop, [this] { renew(); }) {
  timer_.set(loop.now() + kFirstRenewal);
}

void InventoryKeeper::renew() {
  if (!renewal_ || renewal_->ends_within(0s)) {
    renewal_.emplace([state = state_, forgets = renewals_++ % kRenewalsBetweenForgettings == 0] {
      renew_inventory(state, [] {});
      if (forgets) RetiredInodes(state / kRetiredFolder).forget_old();
    });
  }
  timer_.set(clock_now() + kBetweenRenewals);
}

bool write_last_inventory(const fs::path& state) {
  const auto has_advanced = std::make_shared<std::atomic<bool>>();
  const InventoryRenewal renewal(
      [state, has_advanced] { renew_inventory(state, [&] { *has_advanced = true; }); });
  while (!renewal.ends_within(kLongestStandstill)) {
    if (!has_advanced->exchange(false)) return false;
  }
  return true;
}

}  // namespace weft
