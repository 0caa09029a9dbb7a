#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>
#include <sstream>

#include "config/units.h"
#include "core/topology/names.h"
#include "unit/scenario/examples.h"

namespace weft::scenario_test {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

TEST(Units, PrintingAndParsingAgree) {
  for (const char* size : {"0B", "1001B", "64MiB", "3GB", "1500KB"}) {
    EXPECT_EQ(format_size(*parse_size(size)), size);
  }
  for (const char* rate : {"400Gbps", "250Mbps", "0.5Mbps"}) {
    EXPECT_EQ(format_rate(*parse_rate(rate)), rate);
  }
  for (const char* time : {"500ns", "1us", "1500ms", "10s", "0.5ns"}) {
    EXPECT_EQ(format_duration(*parse_duration(time)), time);
  }
  EXPECT_EQ(*parse_size("1.5 KiB"), 1536);
  EXPECT_EQ(rounded_seconds(0.99999), "1.00 s");
  EXPECT_EQ(rounded_bytes(16 << 20), "16.8 MB");
}

TEST(Units, RejectsWhatIsNotAQuantity) {
  for (const char* size : {"", "64", "MiB", "-1B", "nanB", "infB", "1e3B", "64mib", "999999GiB"}) {
    EXPECT_FALSE(parse_size(size).ok()) << size;
  }
  EXPECT_FALSE(parse_rate("0Mbps").ok());
}

TEST(Units, ReadsListsOfHosts) {
  const Shape shape{4, 2, 4};
  EXPECT_THAT(*parse_hosts("9, 0-4/2,4-5", shape), ElementsAre(0, 2, 4, 5, 9));
  for (const char* hosts : {"", "1,", "3-1", "0-16", "0-4/0", "a", "1-", "1--2"}) {
    EXPECT_FALSE(parse_hosts(hosts, shape).ok()) << hosts;
  }
}

TEST(Scenario, ReadsEveryFileOfTheProject) {
  for (const auto& entry : std::filesystem::directory_iterator(WEFT_SOURCE_DIR "/scenarios")) {
    if (entry.path().extension() != ".toml") continue;
    std::ostringstream text;
    text << std::ifstream(entry.path()).rdbuf();
    const Result<Scenario> scenario = parse_scenario(text.str(), entry.path().string());
    EXPECT_TRUE(scenario.ok()) << scenario.error().message;
  }
}

TEST(Scenario, FillsInTheDefaults) {
  const Scenario scenario = on_small_fabric(R"(
    job = [{kind = "transfers", size = "1MB", count = 3}]
    fault = [{kind = "loss", link = "leaf1-spine0", share = 1}])");
  EXPECT_THAT(scenario.jobs[0].hosts, ElementsAre(0, 1, 2, 3));
  EXPECT_EQ(scenario.jobs[0].min_size, 1'000'000);
  EXPECT_EQ(scenario.jobs[0].timeout, 10s);
  EXPECT_THAT(scenario.faults[0].links, ElementsAre(Link::up(1, 0), Link::down(0, 1)));
  EXPECT_EQ(scenario.faults[0].until, kForever);
}

// `rest` starts on line 9.
std::string error_of(const std::string& rest) {
  const Result<Scenario> scenario = parse_scenario(
      kSmallFabric + "[[job]]\nkind = \"allreduce\"\nsize = \"1MB\"\n" + rest, "bad.toml");
  return scenario ? "no error" : scenario.error().message;
}

auto says(int line, const std::string& mend) {
  return AllOf(StartsWith("bad.toml:" + std::to_string(line) + ": "), HasSubstr(mend));
}

TEST(Scenario, ErrorsNameTheFileTheLineAndTheMend) {
  EXPECT_THAT(error_of("stesp = 3"), says(9, "steps"));
  EXPECT_THAT(error_of("steps = 0"), says(9, "from 1"));
  EXPECT_THAT(error_of("type = 'int32'"), says(9, "float32, bfloat16"));
  EXPECT_THAT(error_of("groups = 4"), says(9, "to 2"));
  EXPECT_THAT(error_of("gap = 5"), says(9, "in quotes"));
  EXPECT_THAT(error_of("gap = 5ms"), says(9, "not TOML"));
  EXPECT_THAT(error_of("count = 5"), says(9, "of kind allreduce"));
  EXPECT_THAT(error_of("hosts = '0-9'"), says(9, "0 to 3"));
  EXPECT_THAT(error_of("hosts = '0-2'\nalgorithm = 'halving-doubling'"), says(10, "power of two"));
  EXPECT_THAT(error_of("[[job]]\nkind = 'incast'"), says(9, "size = "));
  const std::string sharded = "[[job]]\nkind = 'allgather'\n";
  EXPECT_THAT(error_of(sharded + "size = '12B'"), says(11, "at least 16B"));
  EXPECT_THAT(error_of(sharded + "size = '1001B'"), says(11, "multiple of 4B"));
  EXPECT_THAT(error_of(sharded + "size = '1MB'\nsurvive = true"), says(12, "of kind allgather"));
  EXPECT_THAT(error_of("[[job]]\nkind = 'alltoall'\nsize = '1MB'\nzipf = 1"),
              says(12, "of kind alltoall"));
  EXPECT_THAT(error_of("[fault]\nkind = 'down'"), says(9, "[[fault]]"));
  EXPECT_THAT(error_of("[[fault]]\nkind = 'melt'"), says(10, "blackhole"));
  EXPECT_THAT(error_of("[[fault]]\nkind = 'down'\nlink = 'host0-leaf1'"), says(11, "own leaf"));
  EXPECT_THAT(error_of("[[fault]]\nkind = 'loss'\nlink = 'host0-leaf0'"), says(9, "share = "));
  EXPECT_THAT(error_of("[[fault]]\nkind = 'kill'\nnode = 'spine2'"), says(11, "spine0 to spine1"));
  EXPECT_THAT(error_of("[[fault]]\nkind = 'kill'\nnode = 'host0'\nat = '2s'\nuntil = '1s'"),
              says(13, "after 2s"));
  EXPECT_THAT(error_of("[tuning]\nnonsense = 1"), says(10, "nonsense"));
  EXPECT_THAT(parse_scenario("", "bad.toml").error().message, says(1, "[fabric]"));
}

TEST(Scenario, RefusesARoughWorldThatCannotBe) {
  const std::string fault = "[[fault]]\nlink = 'leaf0>spine0'\nshare = 0.1\n";
  EXPECT_THAT(error_of(fault + "kind = 'loss'\nburst = '0us'"), says(13, "longer than zero"));
  EXPECT_THAT(error_of(fault + "kind = 'loss'\nburst = '1us'\nby_size = true"),
              says(13, "remove by_size"));
  EXPECT_THAT(error_of(fault + "kind = 'corrupt'\nburst = '1us'"), says(13, "of kind corrupt"));
  EXPECT_THAT(parse_scenario(kSmallFabric + "link_delay_max = '500ns'\n" +
                                 "[[job]]\nkind = 'incast'\nsize = '1MB'",
                             "bad.toml")
                  .error()
                  .message,
              says(6, "write 1us or more"));
}

}  // namespace
}  // namespace weft::scenario_test
