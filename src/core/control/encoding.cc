#include "core/control/encoding.h"

#include "core/base/hash.h"
#include "core/base/rounding.h"
#include "core/control/drain_merge.h"
#include "core/wire/bytes.h"

namespace weft {
namespace {

constexpr size_t kPlanPageBytes = 1200;

std::string write_bitmap(const std::vector<bool>& bits) {
  std::string bytes(divide_up(bits.size(), 8), '\0');
  for (size_t at = 0; at < bits.size(); ++at) {
    bytes[at / 8] = static_cast<char>(bytes[at / 8] | bits[at] << at % 8);
  }
  return bytes;
}

std::optional<std::vector<bool>> read_bitmap(const std::string& bytes, size_t size) {
  if (bytes.size() != divide_up(size, 8)) return std::nullopt;
  std::vector<bool> bits(size);
  for (size_t at = 0; at < size; ++at) bits[at] = (bytes[at / 8] >> at % 8 & 1) != 0;
  return bits;
}

void write_leaf(const PathPlan::Leaf& leaf, pb::PathPlan::Leaf& out) {
  for (size_t first = 0, end = 1; first < leaf.hosts.size(); first = end++) {
    while (end < leaf.hosts.size() && leaf.hosts[end] == leaf.hosts[end - 1] + 1) ++end;
    out.add_host_runs(leaf.hosts[first]);
    out.add_host_runs(static_cast<uint32_t>(end - first));
  }
  out.mutable_routes()->Add(leaf.routes.begin(), leaf.routes.end());
  out.mutable_first_row()->Add(leaf.first_row.begin(), leaf.first_row.end());
}

std::optional<PathPlan::Leaf> read_leaf(const pb::PathPlan::Leaf& in, const Shape& shape) {
  PathPlan::Leaf leaf{.routes = {in.routes().begin(), in.routes().end()},
                      .first_row = {in.first_row().begin(), in.first_row().end()}};
  for (int at = 0; at + 1 < in.host_runs_size(); at += 2) {
    const int64_t first = in.host_runs(at);
    const int64_t count = in.host_runs(at + 1);
    if (std::max(first, std::ssize(leaf.hosts)) + count > shape.hosts()) return std::nullopt;
    for (int64_t host = first; host < first + count; ++host) {
      leaf.hosts.push_back(static_cast<HostId>(host));
    }
  }
  return leaf;
}

void write_history(const FabricConfig& config, pb::DrainHistory& out) {
  const DrainHistory& history = *config.drain_history;
  out.set_floor(history.floor);
  out.set_began_from(history.began_from);
  for (const auto& [id, term] : history.terms) {
    out.add_term_ids(id);
    out.add_term_orders(term.orders);
    out.add_term_versions(term.version);
  }
  for (const auto& [drain, stamps] : stamped_drains(config)) {
    out.add_stamps(static_cast<uint32_t>(stamps.size()));
    for (const auto& [id, order] : stamps) {
      const auto place = std::distance(history.terms.begin(), history.terms.find(id));
      out.add_stamps(static_cast<uint32_t>(place));
      out.add_stamps(order);
    }
  }
}

std::optional<DrainHistory> read_history(const pb::FabricConfig& config) {
  const pb::DrainHistory& in = config.drain_history();
  const int terms = in.term_ids_size();
  if (in.term_orders_size() != terms || in.term_versions_size() != terms) return std::nullopt;
  if (std::max(in.floor(), in.began_from()) > config.version()) return std::nullopt;
  DrainHistory history{.floor = in.floor(), .began_from = in.began_from()};
  for (int at = 0; at < terms; ++at) {
    if (in.term_versions(at) > config.version()) return std::nullopt;
    history.terms[in.term_ids(at)] = {in.term_orders(at), in.term_versions(at)};
  }
  int at = 0;
  for (const uint32_t bits : config.drains()) {
    if (at == in.stamps_size()) return std::nullopt;
    for (uint32_t left = in.stamps(at++); left > 0; --left, at += 2) {
      if (at + 2 > in.stamps_size() || int64_t{in.stamps(at)} >= terms) return std::nullopt;
      const DrainHistory::TermId id = in.term_ids(static_cast<int>(in.stamps(at)));
      history.stamps[Drain::from_bits(bits)][id] = in.stamps(at + 1);
    }
  }
  return history;
}

constexpr size_t kChecksumBytes = sizeof(uint64_t);

std::string checksum_of(std::string_view bytes) {
  const uint64_t checksum = in_network_order(hash_of(bytes));
  return {reinterpret_cast<const char*>(&checksum), kChecksumBytes};
}

std::optional<pb::Record> parse_record(std::string_view bytes) {
  if (bytes.size() < kChecksumBytes) return std::nullopt;
  const std::string_view content = bytes.substr(kChecksumBytes);
  if (bytes.substr(0, kChecksumBytes) != checksum_of(content)) return std::nullopt;
  pb::Record record;
  if (!record.ParseFromArray(content.data(), static_cast<int>(content.size()))) return std::nullopt;
  return record;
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

void write_protocols(ProtocolRange range, pb::ProtocolRange& out) {
  out.set_oldest(range.oldest);
  out.set_newest(range.newest);
}

// Version 2 was the last that did not say what it was.
ProtocolRange read_protocols(const pb::ProtocolRange& in) {
  if (in.oldest() == 0) return {2, 2};
  return {static_cast<uint8_t>(in.oldest()), static_cast<uint8_t>(in.newest())};
}

void write_config(const FabricConfig& config, pb::FabricConfig& out) {
  out.set_version(config.version);
  out.set_drains_version(config.drains_version);
  if (config.drains_base) out.set_drains_base(*config.drains_base);
  out.set_may_lack_members(config.may_lack_members);
  out.set_plan_digest(config.plan_digest);
  out.set_cabling_version(config.cabling.bits());
  out.set_protocol(config.protocol);
  out.set_members(write_bitmap(config.members));
  for (const Drain& drain : config.drains) out.add_drains(drain.bits());
  if (config.drain_history) write_history(config, *out.mutable_drain_history());
}

std::optional<FabricConfig> read_config(const pb::FabricConfig& in, const Shape& shape) {
  FabricConfig config{.version = in.version(),
                      .drains_version = in.drains_version(),
                      .plan_digest = in.plan_digest(),
                      .cabling = CablingVersion::from_bits(in.cabling_version()),
                      .protocol = static_cast<uint8_t>(in.protocol()),
                      .may_lack_members = in.may_lack_members()};
  // The last epoch would leave no room for another after it.
  if (config.epoch() == 0 || config.epoch() == UINT32_MAX) return std::nullopt;
  if (in.drains_version() > in.version()) return std::nullopt;
  if (in.drains_base() > in.drains_version()) return std::nullopt;
  if (in.has_drains_base()) config.drains_base = in.drains_base();
  std::optional<std::vector<bool>> members = read_bitmap(in.members(), shape.hosts());
  if (!members) return std::nullopt;
  config.members = std::move(*members);
  // A node that has fewer planes than the fabric must still keep, and pass on, every drain.
  Shape widest = shape;
  widest.planes = Shape::kMostPlanes;
  for (const uint32_t bits : in.drains()) {
    if (!Drain::from_bits(bits).fits(widest)) return std::nullopt;
    config.drains.insert(Drain::from_bits(bits));
  }
  if (in.has_drain_history()) {
    config.drain_history = read_history(in);
    if (!config.drain_history) return std::nullopt;
  }
  return config;
}

std::string write_plan(const PathPlan& plan) {
  pb::PathPlan out;
  for (const PathPlan::Route& route : plan.routes) {
    pb::PathPlan::Route& written = *out.add_routes();
    written.set_id(route.id);
    for (const NodeId node : route.via) written.add_via(node.bits());
    written.set_reaches(write_bitmap(route.reaches));
  }
  for (const PathPlan::Leaf& leaf : plan.leaves) write_leaf(leaf, *out.add_leaves());
  out.set_cabling_version(plan.version.bits());
  for (const auto& [node, label] : plan.labels) {
    pb::PathPlan::Label& written = *out.add_labels();
    written.set_node(node.bits());
    written.set_name(label.name);
    written.set_address(label.address);
    written.set_first_name(label.first_name);
  }
  return out.SerializeAsString();
}

std::optional<PathPlan> read_plan(std::string_view bytes, const Shape& shape) {
  pb::PathPlan in;
  if (!in.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return std::nullopt;
  const int planes = in.leaves_size() / shape.leaves;
  if (planes < 1 || planes > Shape::kMostPlanes) return std::nullopt;
  PathPlan plan{.version = CablingVersion::from_bits(in.cabling_version())};
  for (const pb::PathPlan::Label& label : in.labels()) {
    plan.labels[read_node(label.node())] = {label.name(), label.address(), label.first_name()};
  }
  for (const pb::PathPlan::Route& route : in.routes()) {
    std::optional<std::vector<bool>> reaches = read_bitmap(route.reaches(), shape.leaves);
    if (!reaches) return std::nullopt;
    plan.routes.push_back({.id = static_cast<PathId>(route.id()), .reaches = std::move(*reaches)});
    for (const uint32_t bits : route.via()) plan.routes.back().via.push_back(read_node(bits));
  }
  for (const pb::PathPlan::Leaf& written : in.leaves()) {
    std::optional<PathPlan::Leaf> leaf = read_leaf(written, shape);
    if (!leaf) return std::nullopt;
    plan.leaves.push_back(std::move(*leaf));
  }
  if (planes != shape.planes && in.leaves_size() % shape.leaves == 0) plan.fit_planes(shape);
  if (!plan.is_valid(shape)) return std::nullopt;
  return plan;
}

std::vector<pb::Envelope> plan_pages(const std::string& plan, const FabricConfig& config,
                                     uint64_t receivers_incarnation) {
  std::vector<pb::Envelope> pages;
  for (size_t offset = 0; offset < plan.size(); offset += kPlanPageBytes) {
    pb::PlanPage& page = *pages.emplace_back().mutable_page();
    page.set_incarnation(receivers_incarnation);
    page.set_version(config.version);
    page.set_digest(config.plan_digest);
    page.set_plan_size(static_cast<uint32_t>(plan.size()));
    page.set_offset(static_cast<uint32_t>(offset));
    page.set_content(plan.substr(offset, kPlanPageBytes));
  }
  return pages;
}

std::string write_record(const FabricConfig& config, const std::string& plan, uint64_t fabric_id,
                         const CablingHistory& cablings) {
  pb::Record record;
  record.set_fabric_id(fabric_id);
  write_config(config, *record.mutable_config());
  record.set_plan(plan);
  for (const auto& [number, digest] : cablings.applied) {
    pb::Record::AppliedCabling& applied = *record.add_applied_cablings();
    applied.set_number(number);
    applied.set_plan_digest(digest);
  }
  for (const std::string& place : cablings.displaced) record.add_displaced_cablings(place);
  const std::string content = record.SerializeAsString();
  return checksum_of(content) + content;
}

std::optional<SavedRecord> read_record(std::string_view bytes, const Shape& shape) {
  const std::optional<pb::Record> record = parse_record(bytes);
  if (!record) return std::nullopt;
  std::optional<FabricConfig> config = read_config(record->config(), shape);
  if (!config) return std::nullopt;
  if (config->protocol < kFirstRollingProtocol) config->protocol = 0;
  CablingHistory cablings;
  for (const auto& applied : record->applied_cablings()) {
    cablings.applied[applied.number()] = applied.plan_digest();
  }
  for (const std::string& place : record->displaced_cablings()) cablings.displaced.insert(place);
  return SavedRecord{std::move(*config), record->plan(), std::move(cablings)};
}

uint64_t fabric_of_record(std::string_view bytes) {
  const std::optional<pb::Record> record = parse_record(bytes);
  return record ? record->fabric_id() : 0;
}

bool is_foreign_record(std::string_view bytes, uint64_t fabric_id) {
  const uint64_t owner = fabric_id == 0 ? 0 : fabric_of_record(bytes);
  return owner != 0 && owner != fabric_id;
}

}  // namespace weft
