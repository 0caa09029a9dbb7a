#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "core/base/bitmap.h"

// A plan travels in pages, each of which fits an ordinary packet.

namespace weft {

namespace pb {
class Envelope;
class PlanPage;
}  // namespace pb

inline constexpr size_t kPlanPageBytes = 1200;

// What a node must be sent to have a plan.
class PlanPages {
 public:
  // A patch, if the parts of the plan that it holds are known.
  explicit PlanPages(const std::string& plan, uint64_t held_digest = 0,
                     std::span<const uint64_t> held_parts = {});

  size_t size() const;
  pb::Envelope page(size_t number, uint64_t config_version, uint64_t incarnation) const;

 private:
  uint64_t digest_;
  uint64_t patches_;
  std::string bytes_;
};

// Pages add up over any number of attempts and senders.
class PlanAssembler {
 public:
  // Gives the plan that the page names, if this was the last that was missing.
  std::optional<std::string> add(const pb::PlanPage& page, uint64_t held_digest = 0,
                                 std::string_view held_plan = {});

 private:
  struct Arriving {
    uint64_t digest = 0;
    uint64_t patches = 0;
    std::string bytes;
    Bitmap missing;  // By page.
  };

  // One sender may send the whole plan while another sends a patch.
  std::array<Arriving, 2> arriving_;
};

}  // namespace weft
