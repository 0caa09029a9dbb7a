#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "core/collective/columns.h"

namespace weft {

// What a block brings its home, which may hand either to a deputy. To sum loads the worker's
// incoming link, and to spread the result its outgoing one. So a duty also stands for a direction.
enum Duty : uint8_t { kSum, kSpread };
inline constexpr std::array kDuties = {kSum, kSpread};

template <typename Value>
using ByDuty = std::array<Value, kDuties.size()>;

// As Range::turn. A column's streams may hold all that was summed while a host was late, and must
// not delay the decisions and relayed blocks that this host is waiting for.
inline constexpr int kTurnOfRecords = 0;
inline constexpr int kTurnOfRelays = 1;
inline constexpr int kTurnOfColumns = 2;

// Those who may work on the blocks of `home`: itself, and then its deputies, which are the nearest
// hosts of its row and of its column. A decision names one by its index here.
std::vector<Seat> workers_of(Seat home, const std::vector<Row>& rows);
inline constexpr int kHomeItself = 0;

// Bounds on what one host may be asked to do: for how many homes, and with how many of their hosts.
inline constexpr uint64_t kMostHomesServed = 1 + 16 + 2 * 8;
inline constexpr uint64_t kMostOperandsOfDeputy = 12 << 10;

// A host that this one may work with or for, or this one itself.
struct Partner {
  Seat seat;
  HostId host = 0;
  std::vector<Seat> workers;
};

// The hosts of this one's row, its deputies, and those whose deputy it is, in the grid's order. Two
// hosts are each other's partners or neither's. A host and its sponsor are too, since every plan
// that may change needs a stream between them.
std::vector<Partner> partners_of(HostId own_host, const std::vector<Row>& rows,
                                 const Roster& roster);

}  // namespace weft
