#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/base/protocol.h"
#include "core/control/fabric_config.h"
#include "core/control/messages.pb.h"
#include "core/settings/settings.h"
#include "core/wire/control_message.h"

// To and from bytes. Whatever is read is checked against the shape, and is nothing if it is wrong.

namespace weft {

ControlMessage wrap(const pb::Envelope& envelope, NodeId from, NodeId to);
std::optional<pb::Envelope> unwrap(const ControlMessage& message);

// Two fabrics may hold the same key, so hosts and controllers name theirs in every message.
void name_fabric(ControlMessage& message, uint64_t fabric_id);

inline NodeId read_node(uint32_t bits) {
  return NodeId::from_bits(static_cast<int>(bits & 0xffff));
}

// A fabric of an earlier protocol is stopped to be upgraded. So a config that names one says
// nothing of what the fabric speaks now, while its drains, members and cabling still hold.
inline constexpr uint8_t kFirstRollingProtocol = 5;

std::string write_bitmap(const Bitmap& bits);
std::optional<Bitmap> read_bitmap(std::string_view bytes, size_t size);

void write_protocols(ProtocolRange range, pb::ProtocolRange& out);
ProtocolRange read_protocols(const pb::ProtocolRange& in);

void write_config(const FabricConfig& config, pb::FabricConfig& out);
std::optional<FabricConfig> read_config(const pb::FabricConfig& in, const Shape& shape);

// What a controller remembers of cablings other than the one in force.
struct CablingHistory {
  // The latest that it has applied, with none missing between them: their digests, by number.
  // Only the lower halves count.
  std::map<uint32_t, uint64_t> applied;

  // Where it has kept those that lost to a rival since the last was applied.
  std::set<std::string> displaced;
};

// What is kept on a disk.
struct SavedRecord {
  FabricConfig config;
  std::string plan;
  CablingHistory cablings;
};
std::string write_record(const FabricConfig& config, const std::string& plan, uint64_t fabric_id,
                         const CablingHistory& cablings = {});
std::optional<SavedRecord> read_record(std::string_view bytes, const Shape& shape);

uint64_t fabric_of_record(std::string_view bytes);  // 0 if it names none.
CablingVersion cabling_of_record(std::string_view bytes);

// Whether it is known to have been left on the disk by another fabric than this.
bool is_foreign_record(std::string_view bytes, uint64_t fabric_id);

}  // namespace weft
