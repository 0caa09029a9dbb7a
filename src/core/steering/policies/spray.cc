// A path drawn at random for every packet. It needs no state, but leaves queues that grow as the
// square root of time, and cannot avoid a slow link.

#include "core/steering/policies/policies.h"

namespace weft {
namespace {

class Spray final : public PlainChooser {
 public:
  using PlainChooser::PlainChooser;

  PathId choose(HostId, Instant) override { return any_path(); }
};

}  // namespace

std::unique_ptr<PathPolicy> make_spray(const PolicyContext& context) {
  return std::make_unique<IndependentChoosers<Spray>>(context);
}

}  // namespace weft
