#include "config/fabric_table.h"

#include "config/units.h"
#include "core/wire/packet.h"

namespace weft {
namespace {

constexpr int kMostSharedCores = 4096;

}  // namespace

void read_fabric_settings(TableReader& table, Settings& settings) {
  Shape& shape = settings.shape;
  table.require("leaves", "8");
  if (!shape.is_hashed()) table.require("spines", "8");
  table.require("hosts_per_leaf", "8");
  table.require("link_rate", "\"250Mbps\"");
  table.integer("planes", shape.planes, 1, Shape::kMostPlanes);
  table.integer("leaves", shape.leaves, 1, NodeId::kMostSwitchesPerTier / shape.planes);
  table.integer("spines", shape.spines, 1, NodeId::kMostSwitchesPerTier / shape.planes);
  table.integer("hosts_per_leaf", shape.hosts_per_leaf, 1, NodeId::kMostHosts);
  if (shape.hosts() > NodeId::kMostHosts) {
    table.fail("hosts_per_leaf", fmt::format("that makes {} hosts; use at most {} in all",
                                             shape.hosts(), NodeId::kMostHosts));
  }
  table.parsed("link_rate", settings.link_rate, parse_rate);
  table.integer("paths", settings.paths_in_use, 1, NodeId::kMostSwitchesPerTier);
  if (settings.paths_in_use > shape.spines && shape.spines > 0) {
    table.fail("paths", fmt::format("each path needs a spine; write at most {}", shape.spines));
  }
  table.integer("lanes", settings.lanes, 1, kMostLanes);
  table.parsed("packet_cost", settings.packet_cost, parse_duration);
  if (settings.packet_cost > 1s) table.fail("packet_cost", "write at most \"1s\"");
  table.integer("shared_cores", settings.shared_cores, 0, kMostSharedCores);

  int64_t payload = settings.payload_bytes;
  table.parsed("payload", payload, parse_size);
  if (payload < kLeastPayload || payload > kMostPayload) {
    table.fail("payload", fmt::format("write a size from {} to {}", format_size(kLeastPayload),
                                      format_size(kMostPayload)));
  }
  settings.payload_bytes = static_cast<int>(payload);
  table.parsed("buffer", settings.buffer_bytes, parse_size);
  if (settings.buffer_bytes < 2 * payload) {
    table.fail("buffer", fmt::format("a switch must be able to hold a packet; write at least {}",
                                     format_size(2 * payload)));
  }
}

void read_tuning(TableReader& table, const toml::table& keys, Tuning& tuning,
                 TuningValues& values) {
  for (const auto& [key, node] : keys) {
    double value = 0;
    table.number(key, value, -1e18, 1e18);
    const Status set = tuning.set(key, value);
    if (!set) table.fail(key, set.error().message);
    values.emplace_back(key, value);
  }
}

}  // namespace weft
