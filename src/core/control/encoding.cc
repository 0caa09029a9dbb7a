#include "core/control/encoding.h"

#include "core/base/hash.h"
#include "core/base/rounding.h"
#include "core/control/drain_merge.h"
#include "core/wire/bytes.h"

namespace weft {
namespace {

constexpr size_t kLongestPlainMembers = 64;

// Nearly all hosts are members, so this keeps the config of a large fabric within one packet.
void write_members(const Bitmap& members, pb::FabricConfig& out) {
  const std::string bytes = write_bitmap(members);
  std::vector<uint32_t> runs;
  for (size_t at = 0; at < bytes.size();) {
    const size_t end = std::min(bytes.find_first_not_of(bytes[at], at), bytes.size());
    runs.push_back(static_cast<uint32_t>(end - at) << 8 | static_cast<uint8_t>(bytes[at]));
    at = end;
  }
  if (bytes.size() > std::max(kLongestPlainMembers, 2 * runs.size())) {
    out.mutable_member_runs()->Add(runs.begin(), runs.end());
  } else {
    out.set_members(bytes);
  }
}

std::optional<Bitmap> read_members(const pb::FabricConfig& in, size_t hosts) {
  std::string bytes = in.members();
  for (const uint32_t run : in.member_runs()) {
    if (bytes.size() + (run >> 8) > hosts) return std::nullopt;
    bytes.append(run >> 8, static_cast<char>(run));
  }
  return read_bitmap(bytes, hosts);
}

void write_history(const FabricConfig& config, pb::DrainHistory& out) {
  const DrainHistory& history = config.drain_history;
  out.set_floor(history.floor);
  out.set_began_from(history.began_from);
  for (const auto& [id, term] : history.terms) {
    out.add_term_ids(id);
    out.add_term_orders(term.orders);
    out.add_term_versions(term.version);
    out.add_term_stays_listed(term.stays_listed);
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
  // Releases up to 0.3.1 stored none. It begins with their drains, which have no stamps.
  if (!config.has_drain_history()) {
    return DrainHistory{
        .floor = config.has_drains_base() ? config.drains_base() : config.drains_version(),
        .began_from = config.drains_version()};
  }
  const pb::DrainHistory& in = config.drain_history();
  const int terms = in.term_ids_size();
  if (in.term_orders_size() != terms || in.term_versions_size() != terms) return std::nullopt;
  if (std::max(in.floor(), in.began_from()) > config.version()) return std::nullopt;
  DrainHistory history{.floor = in.floor(), .began_from = in.began_from()};
  for (int at = 0; at < terms; ++at) {
    if (in.term_versions(at) > config.version()) return std::nullopt;
    history.terms[in.term_ids(at)] = {in.term_orders(at), in.term_versions(at),
                                      at < in.term_stays_listed_size() && in.term_stays_listed(at)};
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

// Two protobuf messages in a row are read as one.
void name_fabric(ControlMessage& message, uint64_t fabric_id) {
  pb::Envelope name;
  name.set_fabric_id(fabric_id);
  const std::vector<std::byte> bytes = wrap(name, {}, {}).body;
  message.body.insert(message.body.end(), bytes.begin(), bytes.end());
}

std::string write_bitmap(const Bitmap& bits) {
  std::string bytes(bits.num_blocks(), '\0');
  boost::to_block_range(bits, reinterpret_cast<uint8_t*>(bytes.data()));
  return bytes;
}

std::optional<Bitmap> read_bitmap(std::string_view bytes, size_t size) {
  if (bytes.size() != divide_up(size, 8)) return std::nullopt;
  const auto* blocks = reinterpret_cast<const uint8_t*>(bytes.data());
  Bitmap bits(blocks, blocks + bytes.size());
  bits.resize(size);
  return bits;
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
  for (const auto& [number, digest] : config.cabling_ancestors) {
    out.add_ancestor_numbers(number);
    out.add_ancestor_digests(digest);
  }
  out.set_protocol(config.protocol);
  write_members(config.members, out);
  for (const Drain& drain : config.drains) out.add_drains(drain.bits());
  write_history(config, *out.mutable_drain_history());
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
  if (in.ancestor_numbers_size() != in.ancestor_digests_size()) return std::nullopt;
  for (int at = 0; at < in.ancestor_numbers_size(); ++at) {
    config.cabling_ancestors[in.ancestor_numbers(at)] = in.ancestor_digests(at);
  }
  std::optional<Bitmap> members = read_members(in, shape.hosts());
  if (!members) return std::nullopt;
  config.members = std::move(*members);
  // A node that has fewer planes than the fabric must still keep, and pass on, every drain.
  Shape widest = shape;
  widest.planes = Shape::kMostPlanes;
  for (const uint32_t bits : in.drains()) {
    if (!Drain::from_bits(bits).fits(widest)) return std::nullopt;
    config.drains.insert(Drain::from_bits(bits));
  }
  std::optional<DrainHistory> history = read_history(in);
  if (!history) return std::nullopt;
  config.drain_history = std::move(*history);
  return config;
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

CablingVersion cabling_of_record(std::string_view bytes) {
  const std::optional<pb::Record> record = parse_record(bytes);
  return CablingVersion::from_bits(record ? record->config().cabling_version() : 0);
}

bool is_foreign_record(std::string_view bytes, uint64_t fabric_id) {
  const uint64_t owner = fabric_id == 0 ? 0 : fabric_of_record(bytes);
  return owner != 0 && owner != fabric_id;
}

}  // namespace weft
