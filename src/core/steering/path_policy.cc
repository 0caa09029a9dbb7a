#include "core/steering/path_policy.h"

#include <algorithm>

#include "core/base/check.h"
#include "core/steering/policies/policies.h"

namespace weft {
namespace {

struct Named {
  std::string_view name;
  std::unique_ptr<PathPolicy> (*make)(const PolicyContext&);
};

constexpr Named kPolicies[] = {
    {"weft", make_weighted_rotation},
    {"ecmp", make_ecmp},
    {"flowlet", make_flowlet},
    {"spray", make_spray},
    {"reps", make_reps},
    {"rotate", make_rotate},
    {"greedy", make_greedy},
};

}  // namespace

std::span<const std::string_view> policy_names() {
  static constexpr auto kNames = [] {
    std::array<std::string_view, std::size(kPolicies)> names;
    std::ranges::transform(kPolicies, names.begin(), &Named::name);
    return names;
  }();
  return kNames;
}

std::unique_ptr<PathPolicy> make_policy(const PolicyContext& context) {
  const Named* named = std::ranges::find(kPolicies, context.settings.policy, &Named::name);
  WEFT_CHECK(named != std::end(kPolicies));
  return named->make(context);
}

}  // namespace weft
