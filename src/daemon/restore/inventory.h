#pragma once

#include <filesystem>
#include <future>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "core/base/disk.h"
#include "io/event_loop.h"

namespace weft {

inline constexpr char kInventoryFile[] = "transfers/inventory";

// The full name of the received file at a path in the state directory. Nothing for other paths.
std::optional<std::string> full_name_at(const std::string& path);

// The names of received files that were in use in the original state directory, after all
// deliveries up to `time()`. One of those whose name is not among them has surely been consumed.
// That stays true whenever a backup reads it, and it is all by which a copy can tell a file that
// was consumed from one that it missed.
class Inventory {
 public:
  // Nothing if there is none, or it is damaged. It blocks.
  static std::optional<Inventory> read(const std::filesystem::path& state);

  // Nothing unless the folders could be read to their ends. It blocks.
  static std::optional<Inventory> take(const std::filesystem::path& state, CalendarTime time,
                                       const std::function<void()>& note_progress);

  // A failure only leaves more files in doubt in a copy, so it is not reported. It blocks.
  void write(const std::filesystem::path& state) const;

  CalendarTime time() const { return time_; }
  std::optional<uint64_t> inode_under(uint64_t name_hash) const;

  // Only of one that has just been taken.
  const std::vector<uint64_t>& operators_inodes() const { return operators_inodes_; }

 private:
  struct Entry {
    uint64_t name_hash = 0;
    uint64_t inode = 0;
  };

  CalendarTime time_;
  std::vector<Entry> entries_;  // Sorted by name_hash.
  std::vector<uint64_t> operators_inodes_;
};

// Takes and writes one inventory on a thread of its own, which is left behind if the disk hangs.
class InventoryRenewal {
 public:
  explicit InventoryRenewal(std::function<void()> work);
  ~InventoryRenewal();
  InventoryRenewal(const InventoryRenewal&) = delete;
  InventoryRenewal& operator=(const InventoryRenewal&) = delete;

  bool ends_within(Duration time) const {
    return done_.wait_for(time) == std::future_status::ready;
  }

 private:
  std::future<void> done_;
  std::thread thread_;
};

// Writes a new inventory every few minutes, on a thread that is left behind if the disk hangs.
class InventoryKeeper {
 public:
  InventoryKeeper(EventLoop& loop, std::filesystem::path state);

 private:
  void renew();

  std::filesystem::path state_;
  Timer timer_;
  int renewals_ = 0;
  std::optional<InventoryRenewal> renewal_;
};

// For a daemon that stops, or for whoever has killed it. Returns false if it has given up waiting
// for a disk that hangs.
bool write_last_inventory(const std::filesystem::path& state);

}  // namespace weft
