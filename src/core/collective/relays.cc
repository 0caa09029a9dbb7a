#include "core/collective/relays.h"

#include <algorithm>
#include <bit>
#include <map>
#include <utility>

#include "core/collective/chooser.h"
#include "core/collective/counts.h"

namespace weft {
namespace {

// In a smaller group, a ring or a stream from every host has few steps and few streams anyway.
constexpr int kFewestHosts = 16;

// Over the whole tensor. A flat ring loses more than this to any jitter.
constexpr double kGreatestLoad = 1.15;

constexpr uint64_t kFewestSlotsInTurn = 4;
constexpr uint64_t kTurns = 2048;

}  // namespace

Relays::Relays(std::vector<Row> rows, int members) : rows_(std::move(rows)), seats_(members) {
  for (int row = 0; row < std::ssize(rows_); ++row) {
    for (const int member : members_of(row)) seats_[member].row = row;
  }
}

void Relays::number(std::span<const uint64_t> blocks) {
  int next = 0;
  for (const Row& row : rows_) {
    for (const int member : row.members) {
      seats_[member].number = next;
      next += blocks[member] > 0 ? 1 : 0;
    }
  }
}

std::optional<Relays> Relays::choose(const Roster& roster, Load load, const Blocks& blocks_in,
                                     const Costs& costs) {
  const uint64_t total = load.bytes;
  const int hosts = roster.members();
  if (hosts < kFewestHosts || roster.by_leaf().size() == 1 || total <= costs.latency_bytes) {
    return std::nullopt;
  }
  Relays relays(Grid::best(roster, HostRates(hosts, kFullRate), load, costs).rows, hosts);
  const std::vector<uint64_t> blocks = blocks_in(relays);
  relays.number(blocks);
  const uint64_t rounds_saved = std::bit_width(hosts - 1U) - 3;
  const auto most = static_cast<uint64_t>(kGreatestLoad * static_cast<double>(total)) +
                    rounds_saved * costs.latency_bytes;
  if (relays.rows() == 1 || relays.greatest_load(blocks) > most) return std::nullopt;
  relays.bytes_in_turn_ =
      std::max(kFewestSlotsInTurn * costs.quiet.slot_bytes, total / hosts * relays.rows() / kTurns);
  return relays;
}

int Relays::relay_of(int member, int row) const {
  if (row % rows() == row_of(member)) return member;
  const std::vector<int>& members = members_of(row);
  const auto width = static_cast<int>(members.size());
  return members[((seats_[member].number - seats_[members.front()].number) % width + width) %
                 width];
}

std::vector<int> Relays::mates_of(int member) const {
  std::vector<int> mates = members_of(row_of(member));
  std::rotate(mates.begin(), std::ranges::find(mates, member) + 1, mates.end());
  mates.pop_back();
  return mates;
}

// What the busiest host sends in an all-gather, or receives in a reduce-scatter. Blocks whose
// numbers differ by a multiple of a row's width have the same relay there.
uint64_t Relays::greatest_load(std::span<const uint64_t> blocks) const {
  std::map<size_t, std::vector<uint64_t>> sums_by_width;
  uint64_t greatest = 0;
  for (const Row& row : rows_) {
    const size_t width = row.members.size();
    const auto [sums, is_new] = sums_by_width.try_emplace(width, width);
    for (size_t member = 0; is_new && member < blocks.size(); ++member) {
      sums->second[seats_[member].number % width] += blocks[member];
    }
    std::vector<uint64_t> relayed = sums->second;
    for (const int member : row.members) relayed[seats_[member].number % width] -= blocks[member];
    size_t number = seats_[row.members.front()].number;
    for (const int member : row.members) {
      greatest = std::max(greatest, (width - 1) * (relayed[number++ % width] + blocks[member]) +
                                        (rows_.size() - 1) * blocks[member]);
    }
  }
  return greatest;
}

}  // namespace weft
