#pragma once

#include <array>
#include <map>

#include "check/network.h"

namespace weft::check {

// What a probe can show a link to carry.
enum class Trait {
  kSmall,   // Any packet at all.
  kFull,    // The largest packet.
  kMarked,  // A packet in the priority class, whose mark survives.
};
inline constexpr std::array kTraits = {Trait::kSmall, Trait::kFull, Trait::kMarked};

// One thing that a route relies on: a link, or a switch's sending a packet back over the link that
// it came by.
struct Step {
  Link link;
  bool is_turn = false;

  auto operator<=>(const Step&) const = default;
};

std::vector<Step> steps_of(const Route& route);

// What probes have shown. Only the switch that a segment names will shift it, so a probe that
// arrives proves that each of its links leads where the plan says. One that is lost proves less:
// that something is wrong with a step that no other probe has proven.
class Evidence {
 public:
  void add(const Route& route, Trait trait, bool has_arrived);

  bool is_proven(Step step, Trait trait) const;
  bool is_proven(Link link, Trait trait) const { return is_proven(Step{link}, trait); }

  // How many traits are still unproven.
  int doubts_about(Step step) const;
  int doubts_about(const Route& route) const;

  bool was_tried(Link link) const { return tried_.contains(link); }

  // Whether it is unproven, and some probe was lost that only its cable can have lost.
  bool is_to_blame(Step suspect, Trait trait) const;

 private:
  struct OfTrait {
    std::set<Step> proven;
    std::map<Link, std::set<Route>> lost_over;
  };

  std::map<Trait, OfTrait> by_trait_ = {
      {Trait::kSmall, {}}, {Trait::kFull, {}}, {Trait::kMarked, {}}};
  std::set<Link> tried_;
};

}  // namespace weft::check
