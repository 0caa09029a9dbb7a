#include "core/control/encoding.h"

#include "core/base/hash.h"
#include "core/base/rounding.h"
#include "core/wire/bytes.h"

namespace weft {
namespace {

size_t bytes_per_spine(const Shape& shape) {
  return shape.spines <= 256 ? 1 : 2;
}

size_t bytes_of_members(const Shape& shape) {
  return divide_up(shape.hosts(), 8);
}

constexpr size_t kChecksumBytes = sizeof(uint64_t);

std::string checksum_of(std::string_view bytes) {
  const uint64_t checksum = in_network_order(hash_of(bytes));
  return {reinterpret_cast<const char*>(&checksum), kChecksumBytes};
}

}  // namespace

ControlMessage wrap(const pb::Envelope& envelope, NodeId from, NodeId to) {
  ControlMessage message{from, to, std::vector<std::byte>(envelope.ByteSizeLong())};
  envelope.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(message.body.data()));
  return message;
}

std::optional<pb::Envelope> unwrap(const ControlMessage& message) {
  pb::Envelope envelope;
  if (!envelope.ParseFromArray(message.body.data(), static_cast<int>(message.body.size()))) {
    return std::nullopt;
  }
  return envelope;
}

void write_config(const FabricConfig& config, pb::FabricConfig& out) {
  out.set_version(config.version);
  out.set_drains_version(config.drains_version);
  std::string members(divide_up(config.members.size(), 8), '\0');
  for (size_t host = 0; host < config.members.size(); ++host) {
    members[host / 8] = static_cast<char>(members[host / 8] | config.members[host] << host % 8);
  }
  out.set_members(std::move(members));
  for (const Drain& drain : config.drains) out.add_drains(drain.bits());
}

std::optional<FabricConfig> read_config(const pb::FabricConfig& in, const Shape& shape) {
  FabricConfig config{.version = in.version(), .drains_version = in.drains_version()};
  // The last epoch would leave no room for another after it.
  if (config.epoch() == 0 || config.epoch() == UINT32_MAX) return std::nullopt;
  if (in.drains_version() > in.version()) return std::nullopt;
  if (in.members().size() != bytes_of_members(shape)) return std::nullopt;
  config.members.resize(shape.hosts());
  for (int host = 0; host < shape.hosts(); ++host) {
    config.members[host] = (in.members()[host / 8] >> host % 8 & 1) != 0;
  }
  for (const uint32_t bits : in.drains()) {
    if (!Drain::from_bits(bits).fits(shape)) return std::nullopt;
    config.drains.insert(Drain::from_bits(bits));
  }
  return config;
}

size_t plan_size(const Shape& shape) {
  return static_cast<size_t>(shape.leaves - 1) * shape.spines * bytes_per_spine(shape);
}

std::string write_plan(const SpineOrders& orders, const Shape& shape) {
  std::string plan;
  plan.reserve(plan_size(shape));
  for (const std::vector<SpineId>& spines : orders) {
    for (const SpineId spine : spines) {
      plan.push_back(static_cast<char>(spine));
      if (bytes_per_spine(shape) == 2) plan.push_back(static_cast<char>(spine >> 8));
    }
  }
  WEFT_CHECK(plan.size() == plan_size(shape));
  return plan;
}

std::optional<SpineOrders> read_plan(std::string_view plan, const Shape& shape, HostId host) {
  if (plan.size() != plan_size(shape)) return std::nullopt;
  SpineOrders orders(shape.leaves);
  std::vector<int> last_named_for(shape.spines, -1);
  size_t position = 0;
  for (int leaf = 0; leaf < shape.leaves; ++leaf) {
    if (leaf == shape.leaf_of(host)) continue;
    orders[leaf].resize(shape.spines);
    for (SpineId& spine : orders[leaf]) {
      spine = static_cast<uint8_t>(plan[position++]);
      if (bytes_per_spine(shape) == 2) spine |= static_cast<uint8_t>(plan[position++]) << 8;
      if (spine >= shape.spines || last_named_for[spine] == leaf) return std::nullopt;
      last_named_for[spine] = leaf;
    }
  }
  return orders;
}

std::string write_record(const FabricConfig& config, const std::string& plan) {
  pb::Record record;
  write_config(config, *record.mutable_config());
  record.set_plan(plan);
  const std::string content = record.SerializeAsString();
  return checksum_of(content) + content;
}

std::optional<SavedRecord> read_record(std::string_view bytes, const Shape& shape) {
  if (bytes.size() < kChecksumBytes) return std::nullopt;
  const std::string_view content = bytes.substr(kChecksumBytes);
  if (bytes.substr(0, kChecksumBytes) != checksum_of(content)) return std::nullopt;
  pb::Record record;
  if (!record.ParseFromArray(content.data(), static_cast<int>(content.size()))) return std::nullopt;
  std::optional<FabricConfig> config = read_config(record.config(), shape);
  if (!config) return std::nullopt;
  return SavedRecord{std::move(*config), record.plan()};
}

}  // namespace weft
