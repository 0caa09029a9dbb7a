// Hashed paths, as switches choose today: one for each of the flows between a pair of hosts, of
// which each accelerator has its own. The flows carry equal parts of the tensor. It is kinder than
// the real thing: a flow leaves a silently failed path too, and no other moves when a path fails.

#include <algorithm>

#include "core/steering/policies/policies.h"

namespace weft {
namespace {

class Ecmp final : public PlainChooser {
 public:
  Ecmp(const PolicyContext& context, LeafId leaf)
      : PlainChooser(context, leaf),
        salt_(random_.next()),
        flows_(static_cast<size_t>(context.settings.tuning.ecmp_flows)) {}

  void use(std::span<const PathId> in_use, std::span<const PathId> spares) override {
    PlainChooser::use(in_use, spares);
    last_destination_.reset();
  }

  PathId choose(HostId destination, Instant) override {
    if (destination != last_destination_) {
      last_destination_ = destination;
      for (size_t flow = 0; flow < flows_.size(); ++flow) {
        const uint64_t key = mix(salt_, flow << 16 | destination);
        flows_[flow] = std::ranges::max(paths_, {}, [&](PathId path) { return mix(key, path); });
      }
    }
    return flows_[++next_flow_ % flows_.size()];
  }

  double weight_of(PathId path) const override {
    return static_cast<double>(std::ranges::count(flows_, path));
  }

 private:
  uint64_t salt_;

  std::optional<HostId> last_destination_;
  std::vector<PathId> flows_;
  size_t next_flow_ = 0;
};

}  // namespace

std::unique_ptr<PathPolicy> make_ecmp(const PolicyContext& context) {
  return std::make_unique<IndependentChoosers<Ecmp>>(context);
}

}  // namespace weft
