#pragma once

#include <gtest/gtest.h>

#include <string>

#include "lab/scenario/scenario.h"

namespace weft {

// Five lines. A link carries a million bytes a second.
inline const std::string kSmallFabric =
    "[fabric]\nleaves = 2\nspines = 2\nhosts_per_leaf = 2\nlink_rate = \"8Mbps\"\n";

inline Scenario on_small_fabric(const std::string& jobs_and_faults) {
  const Result<Scenario> scenario = parse_scenario(jobs_and_faults + "\n" + kSmallFabric, "test");
  EXPECT_TRUE(scenario.ok()) << scenario.error().message;
  return *scenario;
}

}  // namespace weft
