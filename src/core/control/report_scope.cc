#include "core/control/report_scope.h"

#include <algorithm>

#include "core/base/hash.h"
#include "core/base/random.h"
#include "core/control/messages.pb.h"

namespace weft {
namespace {

constexpr size_t kMostHostsWithoutShares = 256;
constexpr size_t kHostsForEachShare = 8;

// A host of a fabric with 64 leaves and 32 spines sends data over 2,048.
constexpr size_t kMostTrafficLinksOfOne = 3072;

// The controller keeps 8 bytes for each.
constexpr size_t kMostTrafficLinksOfAll = 16 << 20;

}  // namespace

ReportRequest ReportRequest::in_turn(size_t turn, size_t asked, size_t hosts, bool is_brief) {
  const size_t shares = hosts <= kMostHostsWithoutShares ? 0 : asked / kHostsForEachShare;
  return {static_cast<uint32_t>(shares == 0 ? 0 : turn % shares), static_cast<uint32_t>(shares),
          is_brief};
}

bool is_in_share(Link link, const pb::ReportScope& scope) {
  return scope.shares() == 0 || mix(link.bits()) % scope.shares() == scope.share();
}

uint32_t most_traffic_links(size_t hosts) {
  return static_cast<uint32_t>(std::min(kMostTrafficLinksOfOne, kMostTrafficLinksOfAll / hosts));
}

uint64_t digest_of(const WrittenSettings& settings) {
  uint64_t digest = 0;
  for (const auto& [name, value] : settings) digest = hash_of(value, hash_of(name, digest));
  return digest;
}

}  // namespace weft
