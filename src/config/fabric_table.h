#pragma once

#include <string>
#include <utility>
#include <vector>

#include "config/table_reader.h"
#include "core/settings/settings.h"

// The keys that scenarios and cluster files have in common.
namespace weft {

inline constexpr int64_t kLeastPayload = 256;
inline constexpr int64_t kMostPayload = 32 << 10;

using TuningValues = std::vector<std::pair<std::string, double>>;

// What forwards a fabric's packets.
enum class SwitchKind : uint8_t {
  kProcess,   // Programs, joined by UDP.
  kKernel,    // This machine's Linux, in a network namespace for each switch.
  kExternal,  // An SRv6 network that its owner has configured.
  kMemory,    // One program for each plane, which hosts reach by DPDK through shared memory.
  kIp,        // An ordinary IP network, whose switches hash. Weft knows nothing of them.
};
inline constexpr std::string_view kSwitchKindNames[] = {"process", "kernel", "external", "memory",
                                                        "ip"};

inline std::string_view name_of(SwitchKind kind) {
  return kSwitchKindNames[static_cast<size_t>(kind)];
}

// The shape, link_rate, paths, payload and buffer of a [fabric] table.
void read_fabric_settings(TableReader& table, Settings& settings);

// Applies a [tuning] table, and lists what it said.
void read_tuning(TableReader& table, const toml::table& keys, Tuning& tuning, TuningValues& values);

}  // namespace weft
