#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/control/fabric_config.h"
#include "core/control/messages.pb.h"
#include "core/wire/control_message.h"

// To and from bytes. Whatever is read is checked against the shape, and is nothing if it is wrong.

namespace weft {

ControlMessage wrap(const pb::Envelope& envelope, NodeId from, NodeId to);
std::optional<pb::Envelope> unwrap(const ControlMessage& message);

void write_config(const FabricConfig& config, pb::FabricConfig& out);
std::optional<FabricConfig> read_config(const pb::FabricConfig& in, const Shape& shape);

// A host's order of spines for each destination leaf. All plans for one shape have one size.
using SpineOrders = std::vector<std::vector<SpineId>>;
inline constexpr size_t kPlanPageBytes = 1200;
size_t plan_size(const Shape& shape);
std::string write_plan(const SpineOrders& orders, const Shape& shape);
std::optional<SpineOrders> read_plan(std::string_view plan, const Shape& shape, HostId host);

// What is kept on a disk. A controller's has no plan.
struct SavedRecord {
  FabricConfig config;
  std::string plan;
};
std::string write_record(const FabricConfig& config, const std::string& plan);
std::optional<SavedRecord> read_record(std::string_view bytes, const Shape& shape);

}  // namespace weft
