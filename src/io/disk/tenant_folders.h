#pragma once

#include <chrono>
#include <filesystem>
#include <map>
#include <string>

#include "core/base/result.h"
#include "core/base/users.h"

namespace weft {

// Tenants' received files in a real state directory. A daemon without privilege cannot give a file
// away, so it keeps owning them, and lets the tenant in by an access control list.
//
// It also divides the disk. A tenant can send files to hosts where it cannot log in, and no quota
// of the file system would count them as its own.
class TenantFolders {
 public:
  explicit TenantFolders(std::filesystem::path state) : state_(std::move(state)) {}

  // See Directory::assign. It blocks.
  Status assign(const std::string& file, UserId tenant, const std::string& folder, uint64_t size);

 private:
  using Clock = std::chrono::steady_clock;

  struct Ledger {
    std::map<std::string, uint64_t> arriving;  // Sizes, by the file that they are bound for.
    uint64_t arriving_bytes = 0;
    uint64_t stored_bytes = 0;  // When the folder was last counted.
    Clock::time_point next_count;
  };

  bool has_room(UserId tenant, uint64_t size) const;
  void count(Ledger& ledger, const std::string& folder) const;

  std::filesystem::path state_;
  std::map<UserId, Ledger> ledgers_;
};

}  // namespace weft
