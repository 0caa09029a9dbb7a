#include "daemon/clients/user.h"

#include <fmt/core.h>
#include <openssl/sha.h>

#include <algorithm>

namespace weft::clients {
namespace {

// Roughly 50 MB of rosters and 100 MB of schedules.
constexpr Budget kClientBudget{.members = 4096,
                               .roster_ranks = 1 << 22,
                               .requests = kSlots,
                               .operations = 1024,
                               .planned_ranges = 1 << 21};

// Two all-to-alls of 16,384 ranks.
constexpr int64_t kRangesForAwaited = 1 << 19;

// Enough for a job with eight ranks on the host. Those share their groups and schedules. Each can
// have all its slots in use: a request that waits for room takes only about 1 KB.
constexpr Budget kTenantBudget{.members = 8192,
                               .roster_ranks = 1 << 24,
                               .requests = int64_t{8} * kSlots,
                               .operations = 2048,
                               .planned_ranges = (1 << 22) + kRangesForAwaited,
                               .reserved_operations = 512,
                               .reserved_ranges = (1 << 21) + kRangesForAwaited,
                               .ranges_for_awaited = kRangesForAwaited};

constexpr Duration kLongestBurst = 10ms;

}  // namespace

Share::Share(UserId tenant)
    : id(tenant), budget(std::make_shared<Budget>(kTenantBudget)), closer(tenant) {}

GroupId User::group_id(const GroupKey& key) const {
  if (is_tenant()) return salt_.hash(fmt::format("group {} {} {}", id_, key[0], key[1]));
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest;
  SHA256(reinterpret_cast<const unsigned char*>(key.data()), sizeof key, digest.data());
  GroupId id = 0;
  std::memcpy(&id, digest.data(), sizeof id);
  return id;
}

TransferId User::transfer_id(uint64_t identity) const {
  return is_tenant() ? salt_.hash(fmt::format("transfer {} {}", id_, identity)) : identity;
}

std::shared_ptr<Budget> User::budget_for_client() const {
  return is_tenant() ? share_->budget : std::make_shared<Budget>(kClientBudget);
}

void User::charge(Duration processor_time, Instant now) {
  share_->resumes_at = std::max(share_->resumes_at, now - 2 * kLongestBurst) + 2 * processor_time;
}

}  // namespace weft::clients
