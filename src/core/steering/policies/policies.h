#pragma once

#include <algorithm>
#include <memory>

#include "core/steering/path_policy.h"

namespace weft {

std::unique_ptr<PathPolicy> make_weighted_rotation(const PolicyContext& context);
std::unique_ptr<PathPolicy> make_ecmp(const PolicyContext& context);
std::unique_ptr<PathPolicy> make_flowlet(const PolicyContext& context);
std::unique_ptr<PathPolicy> make_spray(const PolicyContext& context);
std::unique_ptr<PathPolicy> make_reps(const PolicyContext& context);
std::unique_ptr<PathPolicy> make_rotate(const PolicyContext& context);
std::unique_ptr<PathPolicy> make_greedy(const PolicyContext& context);

// The paths in use, for a rival that ignores the spares.
class PlainChooser : public PathChooser {
 public:
  PlainChooser(const PolicyContext& context, LeafId) : random_(context.random) {}

  void use(std::span<const PathId> in_use, std::span<const PathId>) override {
    paths_.assign(in_use.begin(), in_use.end());
  }

 protected:
  PathId any_path() { return paths_[random_.below(paths_.size())]; }
  bool is_in_use(PathId path) const { return std::ranges::find(paths_, path) != paths_.end(); }

  Random& random_;
  std::vector<PathId> paths_;
};

// For a policy whose choosers share nothing.
template <typename Chooser>
class IndependentChoosers final : public PathPolicy {
 public:
  explicit IndependentChoosers(const PolicyContext& context) : context_(context) {}

  std::unique_ptr<PathChooser> chooser_for(LeafId leaf) override {
    return std::make_unique<Chooser>(context_, leaf);
  }

 private:
  PolicyContext context_;
};

}  // namespace weft
