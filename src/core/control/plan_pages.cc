#include "core/control/plan_pages.h"

#include <utility>

#include "core/base/hash.h"
#include "core/base/rounding.h"
#include "core/control/messages.pb.h"
#include "core/control/plan_encoding.h"

namespace weft {

PlanPages::PlanPages(const std::string& plan, uint64_t held_digest,
                     std::span<const uint64_t> held_parts)
    : digest_(hash_of(plan)),
      patches_(held_parts.empty() ? 0 : held_digest),
      bytes_(patches_ == 0 ? plan : make_patch(plan, held_parts)) {}

size_t PlanPages::size() const {
  return divide_up(bytes_.size(), kPlanPageBytes);
}

pb::Envelope PlanPages::page(size_t number, uint64_t config_version, uint64_t incarnation) const {
  pb::Envelope envelope;
  pb::PlanPage& page = *envelope.mutable_page();
  page.set_incarnation(incarnation);
  page.set_version(config_version);
  page.set_digest(digest_);
  page.set_patches(patches_);
  page.set_plan_size(static_cast<uint32_t>(bytes_.size()));
  page.set_offset(static_cast<uint32_t>(number * kPlanPageBytes));
  page.set_content(bytes_.substr(page.offset(), kPlanPageBytes));
  return envelope;
}

std::optional<std::string> PlanAssembler::add(const pb::PlanPage& page, uint64_t held_digest,
                                              std::string_view held_plan) {
  const size_t size = page.plan_size();
  const bool is_patch = page.patches() != 0;
  if (size > kLargestPlan || page.offset() >= size ||
      page.content().size() > size - page.offset() || (is_patch && page.patches() != held_digest)) {
    return std::nullopt;
  }
  Arriving& so_far = arriving_[is_patch ? 1 : 0];
  if (so_far.digest != page.digest() || so_far.patches != page.patches() ||
      so_far.bytes.size() != size) {
    so_far = {page.digest(), page.patches(), std::string(size, '\0'),
              ~Bitmap(divide_up(size, kPlanPageBytes))};
  }
  so_far.bytes.replace(page.offset(), page.content().size(), page.content());
  if (so_far.missing.reset(page.offset() / kPlanPageBytes).any()) return std::nullopt;

  std::optional<std::string> plan = std::exchange(so_far, {}).bytes;
  if (is_patch) plan = apply_patch(*plan, held_plan);
  if (!plan || hash_of(*plan) != page.digest()) return std::nullopt;
  return plan;
}

}  // namespace weft
