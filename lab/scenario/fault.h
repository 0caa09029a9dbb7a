#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "core/base/time.h"
#include "core/topology/shape.h"

namespace weft {

enum class FaultKind : uint8_t {
  // On a link.
  kDown,
  kFlap,
  kBlackhole,
  kLoss,
  kCorrupt,
  kDuplicate,
  kReorder,
  kDegrade,
  kBackground,
  // On a node.
  kKill,
  kPause,
  kAbsent,
  // On the management network.
  kStale,
  // On the processors of a list of nodes.
  kStarve,
};

// In the order of FaultKind.
std::span<const std::string_view> fault_kind_names();
std::string_view name_of(FaultKind kind);

// What a killed node finds on its disk when it comes back.
enum class DiskFate : uint8_t { kKept, kEmpty, kOld };

inline constexpr Duration kForever = Duration::max();

// Nodes that lose their processors at the same moments.
using StarvedMachine = std::vector<NodeId>;

// Something that goes wrong. Its times are on the scenario's clock.
struct Fault {
  FaultKind kind = FaultKind::kDown;
  std::vector<Link> links;  // One direction or both, for a fault on a link.
  NodeId node;              // For a fault on a node.
  Duration at{};
  Duration until = kForever;
  // The fraction of packets affected; or of the rate, which kDegrade leaves and kBackground takes;
  // or of the processor time, which kStarve leaves.
  double share = 0;
  Duration period{};  // kFlap: down for this long, then up for this long.
  Duration delay{};   // kReorder, kStale.
  DiskFate disk = DiskFate::kKept;
  bool application = false;  // kKill: a power cut, which also kills the ranks.
  int64_t over = 0;          // kBlackhole: IPv6 packets of up to this many bytes get through.
  bool data_only = false;    // kBlackhole: the priority class gets through.
  bool by_size = false;      // kLoss, kCorrupt: `share` is a full packet's chance.
  Duration burst{};          // kLoss: if not zero, drops everything for this long at a time.
  Duration freeze{};         // kStarve: the longest.
  std::vector<StarvedMachine> starved;
  std::string starved_as_written;

  bool operator==(const Fault&) const = default;

  bool is_on_link() const { return kind <= FaultKind::kBackground; }
  bool is_on_node() const { return !is_on_link() && kind < FaultKind::kStale; }
  bool is_active(Duration time) const { return at <= time && time < until; }

  // Loses or corrupts enough to count as a failure.
  bool is_lossy() const {
    return (kind == FaultKind::kLoss || kind == FaultKind::kCorrupt) && share >= 0.01;
  }

  // Whether its directions count as failed while it lasts.
  bool fails_links() const {
    return kind == FaultKind::kDown || kind == FaultKind::kFlap || kind == FaultKind::kBlackhole ||
           is_lossy() || node.is_switch() || node.is_plane();
  }

  // Whether it is on that node, or on its plane.
  bool strikes(NodeId other, const Shape& shape) const {
    return node == other ||
           (node.is_plane() && other.is_switch() && shape.plane_of(other) == node.index());
  }

  // Its links, or both directions of every cable of its switch or plane.
  std::vector<Link> directions(const Shape& shape) const;

  std::vector<NodeId> starved_nodes() const {
    std::vector<NodeId> all;
    for (const StarvedMachine& each : starved) all.insert(all.end(), each.begin(), each.end());
    return all;
  }

  // Its link or nodes as a scenario names it. Empty for kStale.
  std::string where() const;
};

}  // namespace weft
