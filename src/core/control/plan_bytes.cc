#include "core/control/plan_bytes.h"

#include "core/control/encoding.h"

namespace weft {

void PlanBytes::add(const pb::PlanPage& page) {
  if (page.plan_size() > kLargestPlan) return;
  if (page.offset() + page.content().size() > page.plan_size()) return;
  if (digest != page.digest() || bytes.size() != page.plan_size()) {
    *this = {page.digest(), std::string(page.plan_size(), '\0')};
  }
  bytes.replace(page.offset(), page.content().size(), page.content());
}

}  // namespace weft
