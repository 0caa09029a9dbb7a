// The parts of a plan, which lie behind a compression that random damage never gets past, and the
// patches and pages in which plans travel.
#include <zlib.h>

#include "core/base/check.h"
#include "core/control/messages.pb.h"
#include "core/control/plan_encoding.h"
#include "core/control/plan_pages.h"
#include "core/topology/planner.h"
#include "input.h"

namespace weft {
namespace {

constexpr Shape kShape{.leaves = 3, .spines = 2, .hosts_per_leaf = 2, .planes = 2};

void damage(pb::PathPlan::Part& part, Input& input) {
  const auto raw = [](std::string& text) { return reinterpret_cast<Bytef*>(text.data()); };
  std::string& deflated = *part.mutable_deflated();
  std::string content(part.size(), '\0');
  uLongf size = content.size();
  WEFT_CHECK(uncompress(raw(content), &size, raw(deflated), deflated.size()) == Z_OK);
  const size_t place = input.below(content.size() + 1);
  content.replace(place, 1, input.text(1 + input.below(8)));
  deflated.resize(size = compressBound(content.size()));
  WEFT_CHECK(compress(raw(deflated), &size, raw(content), content.size()) == Z_OK);
  deflated.resize(size);
  part.set_size(static_cast<uint32_t>(content.size()));
}

}  // namespace

void fuzz(Input input) {
  Topology topology = Topology::fully_cabled(kShape);
  for (const NodeId node : kShape.nodes()) topology.set_label(node, {"a" + node.name(), "::1"});
  const auto first = HeldPlan::read(write_plan(make_plan(topology, kShape), kShape), kShape, {});

  pb::PathPlan plan;
  WEFT_CHECK(plan.ParseFromString(first->bytes));
  for (size_t changes = input.below(8); changes > 0; --changes) {
    damage(*plan.mutable_parts(static_cast<int>(input.below(plan.parts_size()))), input);
  }
  const std::string bytes = plan.SerializeAsString();
  WEFT_CHECK(apply_patch(make_patch(bytes, first->part_digests), first->bytes) == bytes);

  const auto held = HeldPlan::read(bytes, kShape, *first);
  const std::optional<PathPlan> whole = read_plan(bytes, kShape);
  WEFT_CHECK(whole.has_value() == (held != nullptr));
  for (HostId host = 0; held && host < kShape.hosts(); ++host) {
    WEFT_CHECK(held->has_host(host) == whole->has_host(host));
    WEFT_CHECK(held->table.paths_of(host, held->planes[0]) == whole->paths_of(host, kShape));
  }

  PlanAssembler assembler;
  while (!input.empty()) {
    pb::PlanPage page;
    page.set_patches(input.below(2) * first->digest);
    page.set_plan_size(input.below(4000));
    page.set_offset(input.below(4000));
    page.set_content(std::string(input.text(input.below(2000))));
    WEFT_CHECK(!assembler.add(page, first->digest, first->bytes));
  }
}

}  // namespace weft
