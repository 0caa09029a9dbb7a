// One hashed path for each pair of hosts, as switches choose today. It is kinder than the real
// thing: a flow leaves a silently failed path too, and no other flow moves when a path fails.

#include <algorithm>

#include "core/steering/policies/policies.h"

namespace weft {
namespace {

class Ecmp final : public PlainChooser {
 public:
  Ecmp(const PolicyContext& context, LeafId leaf)
      : PlainChooser(context, leaf), salt_(random_.next()) {}

  void use(std::span<const SpineId> in_use, std::span<const SpineId> spares) override {
    PlainChooser::use(in_use, spares);
    last_destination_.reset();
  }

  SpineId choose(HostId destination, Instant) override {
    if (destination != last_destination_) {
      last_destination_ = destination;
      last_choice_ = std::ranges::max(
          spines_, {}, [&](SpineId spine) { return mix(salt_, destination << 16 | spine); });
    }
    return last_choice_;
  }

  double weight_of(SpineId spine) const override { return spine == last_choice_ ? 1 : 0; }

 private:
  uint64_t salt_;

  std::optional<HostId> last_destination_;
  SpineId last_choice_ = 0;
};

}  // namespace

std::unique_ptr<PathPolicy> make_ecmp(const PolicyContext& context) {
  return std::make_unique<IndependentChoosers<Ecmp>>(context);
}

}  // namespace weft
