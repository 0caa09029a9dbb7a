// Even rotation over the paths that have not failed, deaf to congestion. It is close to MRC, and it
// is Weft with the feedback taken out, so the gap between the two is what feedback is worth.

#include "core/steering/policies/policies.h"

namespace weft {
namespace {

class Rotate final : public PlainChooser {
 public:
  using PlainChooser::PlainChooser;

  PathId choose(HostId, Instant) override {
    if (++next_ >= paths_.size()) next_ = 0;
    return paths_[next_];
  }

 private:
  size_t next_ = 0;  // Each host's order of paths is its own, so they need no phases.
};

}  // namespace

std::unique_ptr<PathPolicy> make_rotate(const PolicyContext& context) {
  return std::make_unique<IndependentChoosers<Rotate>>(context);
}

}  // namespace weft
