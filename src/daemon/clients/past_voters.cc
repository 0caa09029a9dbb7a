#include "daemon/clients/past_voters.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "core/base/random.h"

namespace weft::clients {
namespace {

constexpr char kName[] = "past-voters";
constexpr size_t kMostVoters = 2048;

uint64_t hash_of_voter(const GroupRank& rank) {
  return mix(rank.group, rank.rank);
}

}  // namespace

PastVoters::PastVoters(Disk& disk, Instant now)
    : record_(disk, kName), loading_(disk.run_at_start(now, [](Directory& directory) {
        return DurableValue::read(directory, kName);
      })) {
  advance(now);
}

void PastVoters::add(const GroupRank& rank) {
  if (contains(rank)) return;
  if (hashes_.size() >= kMostVoters) {
    hashes_.erase(hashes_.begin(), hashes_.end() - kMostVoters / 2);
  }
  hashes_.push_back(hash_of_voter(rank));
  has_news_ = true;
}

bool PastVoters::contains(const GroupRank& rank) const {
  return std::ranges::find(hashes_, hash_of_voter(rank)) != hashes_.end();
}

void PastVoters::advance(Instant now) {
  if (const auto loaded = take_outcome(loading_, now); loaded && loaded->ok()) {
    const std::string bytes = (*loaded)->value.value_or("");
    const size_t count = bytes.size() / sizeof(uint64_t);
    hashes_.insert(hashes_.begin(), count, 0);
    if (count > 0) std::memcpy(hashes_.data(), bytes.data(), count * sizeof(uint64_t));
    record_.adopt(**loaded, now);
  }
  if (loading_) return;
  if (std::exchange(has_news_, false)) {
    record_.store(
        {reinterpret_cast<const char*>(hashes_.data()), hashes_.size() * sizeof(uint64_t)});
  }
  std::ignore = record_.advance(now);
}

}  // namespace weft::clients
