#include "io/cores.h"

#include <gtest/gtest.h>

#include <fstream>
#include <vector>

#include "io/thread.h"

namespace weft::cores_test {
namespace {

std::vector<int> numbers_in(const cpu_set_t& cores) {
  std::vector<int> numbers;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &cores)) numbers.push_back(core);
  }
  return numbers;
}

cpu_set_t own_cores() {
  cpu_set_t cores{};
  EXPECT_EQ(sched_getaffinity(0, sizeof(cores), &cores), 0);
  return cores;
}

TEST(Cores, OnlyThoseAllowedAreDealtAndOnlyIfEverySetGetsTwo) {
  cpu_set_t allowed{};
  for (const int core : {2, 4, 6, 7, 40}) CPU_SET(core, &allowed);
  EXPECT_EQ(numbers_in(CoreShare{0, 2}.of(allowed).value()), (std::vector{2, 6, 40}));
  EXPECT_EQ(numbers_in(CoreShare{1, 2}.of(allowed).value()), (std::vector{4, 7}));
  EXPECT_FALSE((CoreShare{0, 3}.of(allowed).has_value()));
  CPU_SET(41, &allowed);
  EXPECT_EQ(numbers_in(CoreShare{2, 3}.of(allowed).value()), (std::vector{6, 41}));
}

TEST(Cores, ThoseNearAnyDeviceAreChosenIfAllDevicesSayAndEnoughAreAllowed) {
  std::string folder = testing::TempDir() + "weft-cores-XXXXXX";
  const std::filesystem::path devices = ::mkdtemp(folder.data());
  for (const auto& [name, list] : {std::pair{"first", "0-2,8\n"}, {"second", "5,9-10\n"}}) {
    std::filesystem::create_directory(devices / name);
    std::ofstream(devices / name / "local_cpulist") << list;
  }
  cpu_set_t allowed{};
  for (int core = 1; core < 10; ++core) CPU_SET(core, &allowed);
  const auto near = [&](const std::vector<std::filesystem::path>& some, int fewest) {
    return numbers_in(cores_near(some, allowed, fewest));
  };
  EXPECT_EQ(near({devices / "first"}, 3), (std::vector{1, 2, 8}));
  EXPECT_EQ(near({devices / "first", devices / "second"}, 3), (std::vector{1, 2, 5, 8, 9}));
  EXPECT_EQ(near({devices / "first"}, 4), numbers_in(allowed));
  EXPECT_EQ(near({devices / "first", devices / "virtual"}, 3), numbers_in(allowed));
  std::filesystem::remove_all(devices);
}

TEST(Cores, AConfinedThreadStartsThreadsThatAreNot) {
  const cpu_set_t all = own_cores();
  const CoreShare second_half{1, 2};
  start_without_signals([&] {
    confine_thread(second_half);
    start_without_signals([&] { EXPECT_EQ(numbers_in(own_cores()), numbers_in(all)); }).join();
    EXPECT_EQ(numbers_in(own_cores()), numbers_in(second_half.of(all).value_or(all)));
  }).join();
}

}  // namespace
}  // namespace weft::cores_test
