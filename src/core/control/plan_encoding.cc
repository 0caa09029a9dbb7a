#include "core/control/plan_encoding.h"

#include <zlib.h>

#include <numeric>

#include "core/base/check.h"
#include "core/base/hash.h"
#include "core/base/rounding.h"
#include "core/control/encoding.h"

namespace weft {
namespace {

std::optional<pb::PathPlan> parse(std::string_view bytes) {
  pb::PathPlan plan;
  if (!plan.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return std::nullopt;
  uint64_t inflated = 0;
  for (const pb::PathPlan::Part& part : plan.parts()) inflated += part.size();
  if (std::max<uint64_t>(inflated, bytes.size()) > kLargestPlan) return std::nullopt;
  return plan;
}

void add_part(const pb::PathPlan& content, pb::PathPlan& plan) {
  const std::string bytes = content.SerializeAsString();
  uLongf size = compressBound(bytes.size());
  std::string deflated(size, '\0');
  WEFT_CHECK(compress(reinterpret_cast<Bytef*>(deflated.data()), &size,
                      reinterpret_cast<const Bytef*>(bytes.data()), bytes.size()) == Z_OK);
  pb::PathPlan::Part& part = *plan.add_parts();
  part.set_size(static_cast<uint32_t>(bytes.size()));
  part.set_deflated(deflated.data(), size);
}

std::optional<pb::PathPlan> content_of(const pb::PathPlan::Part& part) {
  std::string bytes(part.size(), '\0');
  uLongf size = bytes.size();
  const int outcome =
      uncompress(reinterpret_cast<Bytef*>(bytes.data()), &size,
                 reinterpret_cast<const Bytef*>(part.deflated().data()), part.deflated().size());
  return outcome == Z_OK && size == bytes.size() ? parse(bytes) : std::nullopt;
}

uint64_t digest_of(const pb::PathPlan::Part& part) {
  return hash_of(part.deflated(), part.size());
}

// Each a first host, and how many there are from it on.
std::vector<std::pair<int, int>> runs_of(const std::vector<HostId>& hosts) {
  std::vector<std::pair<int, int>> runs;
  for (const HostId host : hosts) {
    if (runs.empty() || runs.back().first + runs.back().second != host) runs.emplace_back(host, 0);
    ++runs.back().second;
  }
  return runs;
}

bool add_run(int64_t first, int64_t count, const Shape& shape, std::vector<HostId>& hosts) {
  if (first < 0 || count < 0 || std::max(first, std::ssize(hosts)) + count > shape.hosts()) {
    return false;
  }
  hosts.resize(hosts.size() + count);
  std::iota(hosts.end() - count, hosts.end(), static_cast<HostId>(first));
  return true;
}

void write_squares(const PathPlan& plan, pb::PathPlan& out) {
  for (const PathPlan::Route& route : plan.routes) {
    pb::PathPlan::Route& written = *out.add_routes();
    written.set_id(route.id);
    for (const NodeId node : route.via) written.add_via(node.bits());
    written.set_reaches(write_bitmap(route.reaches));
  }
  for (const PathPlan::Leaf& leaf : plan.leaves) {
    pb::PathPlan::Leaf& written = *out.add_leaves();
    for (const auto& [first, count] : runs_of(leaf.hosts)) {
      written.add_host_runs(first);
      written.add_host_runs(count);
    }
    written.mutable_routes()->Add(leaf.routes.begin(), leaf.routes.end());
    written.mutable_first_row()->Add(leaf.first_row.begin(), leaf.first_row.end());
  }
}

bool read_squares(const pb::PathPlan& in, const Shape& shape, PathPlan& plan) {
  for (const pb::PathPlan::Route& route : in.routes()) {
    std::optional<Bitmap> reaches = read_bitmap(route.reaches(), shape.leaves);
    if (!reaches) return false;
    plan.routes.push_back({.id = static_cast<PathId>(route.id()), .reaches = std::move(*reaches)});
    for (const uint32_t bits : route.via()) plan.routes.back().via.push_back(read_node(bits));
  }
  for (const pb::PathPlan::Leaf& leaf : in.leaves()) {
    plan.leaves.push_back({.routes = {leaf.routes().begin(), leaf.routes().end()},
                           .first_row = {leaf.first_row().begin(), leaf.first_row().end()}});
    for (int at = 0; at + 1 < leaf.host_runs_size(); at += 2) {
      if (!add_run(leaf.host_runs(at), leaf.host_runs(at + 1), shape, plan.leaves.back().hosts)) {
        return false;
      }
    }
  }
  return true;
}

bool has_usual_squares(const PathPlan& plan, const Shape& shape) {
  PathPlan usual{plan.routes, plan.leaves, /*implies_squares=*/true};
  if (!usual.is_valid(shape)) return false;
  usual.spell_out_squares(shape);
  return plan.implies_squares || usual.leaves == plan.leaves;
}

// Differences repeat where numbers do not, so a regular fabric deflates to nearly nothing.
void write_cables(const PathPlan& plan, pb::PathPlan::Cables& out) {
  int next = 0;
  for (const PathPlan::Route& route : plan.routes) {
    out.add_spine_gaps(route.id - std::exchange(next, route.id + 1));
    *out.mutable_reaches() += write_bitmap(route.reaches);
  }
  next = 0;
  for (const PathPlan::Leaf& leaf : plan.leaves) {
    const std::vector<std::pair<int, int>> runs = runs_of(leaf.hosts);
    out.add_host_runs(static_cast<int>(runs.size()));
    for (const auto& [first, count] : runs) {
      out.add_host_runs(first - std::exchange(next, first + count));
      out.add_host_runs(count);
    }
  }
}

bool read_cables(const pb::PathPlan::Cables& in, const Shape& shape, PathPlan& plan) {
  plan.implies_squares = true;
  std::string_view bitmaps = in.reaches();
  const size_t width = divide_up(shape.leaves, 8);
  int64_t next = 0;
  for (const uint32_t gap : in.spine_gaps()) {
    next += gap;
    std::optional<Bitmap> reaches = read_bitmap(bitmaps.substr(0, width), shape.leaves);
    if (!reaches || next >= NodeId::kMostSwitchesPerTier) return false;
    bitmaps.remove_prefix(width);
    const auto id = static_cast<PathId>(next++);
    plan.routes.push_back({id, {NodeId::spine(id)}, std::move(*reaches)});
  }
  next = 0;
  for (int at = 0; at < in.host_runs_size();) {
    if (std::ssize(plan.leaves) == int64_t{Shape::kMostPlanes} * shape.leaves) return false;
    std::vector<HostId>& hosts = plan.leaves.emplace_back().hosts;
    for (int runs = in.host_runs(at++); runs > 0; --runs, at += 2) {
      if (at + 2 > in.host_runs_size()) return false;
      next += in.host_runs(at);
      if (!add_run(next, in.host_runs(at + 1), shape, hosts)) return false;
      next += in.host_runs(at + 1);
    }
  }
  return true;
}

// Adds `before`, letter by letter, or takes it away. Names and addresses that count upwards then
// all look alike, and deflate to a tenth.
std::string shifted(std::string text, std::string_view before, int sign) {
  for (size_t at = 0; at < std::min(text.size(), before.size()); ++at) {
    text[at] = static_cast<char>(text[at] + sign * before[at]);
  }
  return text;
}

void write_names(const Labels& labels, pb::PathPlan::Names& out) {
  uint32_t last = 0;
  Label before;
  for (const auto& [node, label] : labels) {
    out.add_node_steps(node.bits() - std::exchange(last, node.bits()));
    out.add_names(shifted(label.name, before.name, -1));
    out.add_addresses(shifted(label.address, before.address, -1));
    out.add_first_names(label.first_name);
    before = label;
  }
}

std::optional<Labels> read_names(const pb::PathPlan::Part& part, const Shape& shape) {
  const std::optional<pb::PathPlan> content = content_of(part);
  if (!content) return std::nullopt;
  const pb::PathPlan::Names& in = content->names();
  const int count = in.node_steps_size();
  if (std::min({in.names_size(), in.addresses_size(), in.first_names_size()}) < count) {
    return std::nullopt;
  }
  Labels labels;
  Label label;
  uint32_t bits = 0;
  for (int at = 0; at < count; ++at) {
    bits += in.node_steps(at);
    label = {shifted(in.names(at), label.name, 1), shifted(in.addresses(at), label.address, 1),
             in.first_names(at)};
    labels[read_node(bits)] = label;
  }
  if (!are_valid_labels(labels, shape)) return std::nullopt;
  return labels;
}

// Leaves `held` with the planes that the plan has, which may not be the shape's.
bool read_parts(const pb::PathPlan& in, Shape shape, const HeldPlan& earlier, HeldPlan& held) {
  const std::optional<pb::PathPlan> first = in.parts().empty() ? in : content_of(in.parts(0));
  PathPlan& plan = held.table;
  if (!first || !(first->has_cables() ? read_cables(first->cables(), shape, plan)
                                      : read_squares(*first, shape, plan))) {
    return false;
  }
  plan.version = CablingVersion::from_bits(first->cabling_version());
  for (const pb::PathPlan::Label& label : first->labels()) {
    plan.labels[read_node(label.node())] = {label.name(), label.address(), label.first_name()};
  }
  shape.planes = static_cast<int>(plan.leaves.size()) / shape.leaves;
  if (shape.planes < 1 || shape.planes > Shape::kMostPlanes || !plan.is_valid(shape)) return false;

  for (const pb::PathPlan::Part& part : in.parts()) {
    held.part_digests.push_back(digest_of(part));
    const size_t place = std::ranges::find(earlier.part_digests, held.part_digests.back()) -
                         earlier.part_digests.begin();
    std::optional<Labels> labels = held.part_labels.empty()             ? Labels()
                                   : place < earlier.part_labels.size() ? earlier.part_labels[place]
                                                                        : read_names(part, shape);
    if (!labels) return false;
    plan.labels.join(held.part_labels.emplace_back(std::move(*labels)));
  }
  return true;
}

bool read_table(std::string_view bytes, const Shape& shape, const HeldPlan& earlier,
                HeldPlan& held) {
  const std::optional<pb::PathPlan> in = parse(bytes);
  if (!in || !read_parts(*in, shape, earlier, held)) return false;
  if (std::ssize(held.table.leaves) == shape.all_leaves()) return true;
  held.table.fit_planes(shape);
  return held.table.is_valid(shape);
}

}  // namespace

std::string write_plan(const PathPlan& plan, const Shape& shape) {
  pb::PathPlan out;
  pb::PathPlan content;
  content.set_cabling_version(plan.version.bits());
  if (has_usual_squares(plan, shape)) {
    write_cables(plan, *content.mutable_cables());
  } else {
    write_squares(plan, content);
  }
  add_part(content, out);
  for (const Labels& piece : plan.labels.split()) {
    content.Clear();
    write_names(piece, *content.mutable_names());
    add_part(content, out);
  }
  return out.SerializeAsString();
}

std::optional<PathPlan> read_plan(std::string_view bytes, const Shape& shape) {
  HeldPlan held;
  if (!read_table(bytes, shape, {}, held)) return std::nullopt;
  held.table.spell_out_squares(shape);
  return std::move(held.table);
}

std::shared_ptr<const HeldPlan> HeldPlan::read(std::string bytes, const Shape& shape,
                                               const HeldPlan& earlier) {
  thread_local std::weak_ptr<const HeldPlan> last_read;
  std::shared_ptr<const HeldPlan> last = last_read.lock();
  if (last && last->bytes == bytes && last->planes.front()->shape == shape) return last;

  auto held = std::make_shared<HeldPlan>();
  if (!read_table(bytes, shape, earlier, *held)) return nullptr;
  held->digest = hash_of(bytes);
  held->bytes = std::move(bytes);
  held->hosts.resize(shape.hosts());
  for (int plane = 0; plane < shape.planes; ++plane) {
    held->hosts |= held->planes.emplace_back(held->table.map_of(plane, shape))->hosts;
  }
  last_read = held;
  return held;
}

bool is_too_large(std::string_view plan) {
  return !parse(plan);
}

std::vector<uint64_t> part_digests_of(std::string_view plan) {
  std::vector<uint64_t> digests;
  if (const std::optional<pb::PathPlan> in = parse(plan)) {
    for (const pb::PathPlan::Part& part : in->parts()) digests.push_back(digest_of(part));
  }
  return digests;
}

std::string make_patch(std::string_view plan, std::span<const uint64_t> held_parts) {
  std::optional<pb::PathPlan> patch = parse(plan);
  WEFT_CHECK(patch);
  for (pb::PathPlan::Part& part : *patch->mutable_parts()) {
    const auto held = std::ranges::find(held_parts, digest_of(part));
    if (held == held_parts.end()) continue;
    part.Clear();
    part.set_held(static_cast<uint32_t>(held - held_parts.begin() + 1));
  }
  return patch->SerializeAsString();
}

std::optional<std::string> apply_patch(std::string_view patch, std::string_view held_plan) {
  std::optional<pb::PathPlan> plan = parse(patch);
  const std::optional<pb::PathPlan> held = parse(held_plan);
  if (!plan || !held) return std::nullopt;
  size_t size = 0;
  for (pb::PathPlan::Part& part : *plan->mutable_parts()) {
    if (int64_t{part.held()} > held->parts_size()) return std::nullopt;
    if (part.held() > 0) part = held->parts(static_cast<int>(part.held()) - 1);
    size += part.ByteSizeLong();
    if (size > kLargestPlan) return std::nullopt;
  }
  return plan->SerializeAsString();
}

}  // namespace weft
