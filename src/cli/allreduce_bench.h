#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "core/base/result.h"
#include "core/collective/reduction.h"
#include "weft/weft.h"

namespace weft::cli {

// Times all-reduces through the public API, with a thread for each rank, and checks every element.
class AllReduceBench {
 public:
  struct Method {
    weft_algorithm algorithm = WEFT_AUTO;
    Element type = Element::kFloat32;  // Or kBfloat16.
    int warmups = 1;
    int iterations = 5;
    bool ordinary_memory = false;
  };

  struct Measure {
    double seconds = 0;  // The mean, from when ranks start to when the last here has its result.
    uint64_t wrong = 0;  // Elements, over all ranks here and all runs.
  };

  explicit AllReduceBench(const Method& method) : method_(method) {}

  struct Place {
    int host = 0;
    std::string socket;  // Empty if the rank is run on another machine.
  };

  // All machines must give the same `job`, and a new one each time. One alone needs none.
  Status form_group(const std::vector<Place>& place_of_rank, const std::string& job,
                    uint64_t most_bytes);
  Result<Measure> measure(uint64_t count, bool in_place);

 private:
  struct Rank {
    int number = 0;
    weft_group* group = nullptr;
    void* input = nullptr;
    void* output = nullptr;
  };
  struct Record;
  class Race;

  Result<void*> allocate(weft_client* client, uint64_t bytes);
  Result<weft_group_id> choose_group_id(const std::string& job) const;
  Record play(const Rank& own, uint64_t count, bool in_place, Race& race) const;
  void fill_input(const Rank& own, uint64_t count, uint64_t seed) const;
  void check_exact(std::span<const float> sum, uint64_t seed, Record& record) const;
  void check_inexact(const Rank& own, std::span<const uint16_t> sum, uint64_t seed,
                     Record& record) const;

  Method method_;
  std::vector<std::unique_ptr<std::byte[]>> ordinary_buffers_;
  std::map<std::string, std::shared_ptr<weft_client>> clients_;
  std::vector<Rank> ranks_;  // Those on this machine.
  int group_size_ = 0;
  uint64_t measures_ = 0;
};

}  // namespace weft::cli
