#include "lab/scenario/starvation.h"

#include <gmock/gmock.h>

#include "lab/scenario/scenario.h"

namespace weft::starvation_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

const Shape kTwoPlanes{.leaves = 3, .spines = 2, .hosts_per_leaf = 2, .planes = 2};

TEST(Starvation, ARackIsOneMachineAndAnyOtherNodeItsOwn) {
  EXPECT_THAT(
      *parse_starved("rack1, 0-4/4,spine3,host5", kTwoPlanes),
      ElementsAre(ElementsAre(NodeId::host(2), NodeId::host(3), NodeId::leaf(1), NodeId::leaf(4)),
                  ElementsAre(NodeId::host(0)), ElementsAre(NodeId::host(4)),
                  ElementsAre(NodeId::spine(3)), ElementsAre(NodeId::host(5))));
  EXPECT_EQ(parse_starved("rack0-2", kTwoPlanes)->size(), 3);
}

TEST(Starvation, SaysWhatToWriteInstead) {
  const auto error_of = [](const std::string& keys) {
    const Result<Fault> fault = parse_fault("kind = 'starve'\n" + keys, kTwoPlanes);
    return fault ? "" : fault.error().message;
  };
  const std::string amounts = "\nshare = 0.5\nfreeze = '1ms'";
  EXPECT_EQ(error_of("nodes = 'rack2'" + amounts), "");
  EXPECT_THAT(error_of("nodes = 'rack3'" + amounts), HasSubstr("rack0-2"));
  EXPECT_THAT(error_of("nodes = '0-6'" + amounts), HasSubstr("hosts 0 to 5"));
  EXPECT_THAT(error_of("nodes = 'host0,'" + amounts), HasSubstr("no node"));
  EXPECT_THAT(error_of("nodes = 'host0'\nshare = 0.5"), HasSubstr("--freeze"));
  EXPECT_THAT(error_of("nodes = 'host0'\nshare = 0.5\nfreeze = '0s'"), HasSubstr("1us"));
  EXPECT_THAT(error_of("nodes = 'host0'\nshare = 1\nfreeze = '1ms'"), HasSubstr("--share"));
}

TEST(Starvation, LeavesItsShareInSpellsUpToTheLongestFreeze) {
  for (const double share : {0.001, 0.2, 0.999}) {
    const Fault fault{.share = share, .freeze = 10ms, .starved = {{NodeId::host(7)}}};
    Duration time{};
    Duration running{};
    Duration longest_freeze{};
    for (int spells = 0; spells < 4000; ++spells) {
      const Spell spell = spell_at(fault, 1, time);
      ASSERT_GT(spell.end, time);
      EXPECT_EQ(spell_at(fault, 1, (time + spell.end) / 2).end, spell.end);
      if (spell.is_frozen) longest_freeze = std::max(longest_freeze, spell.end - time);
      if (!spell.is_frozen) running += spell.end - time;
      time = spell.end;
    }
    EXPECT_NEAR(ratio(running, time), share, share / 100);
    EXPECT_LE(longest_freeze, 10ms);
    EXPECT_GT(longest_freeze, 9ms);
  }
}

}  // namespace
}  // namespace weft::starvation_test
