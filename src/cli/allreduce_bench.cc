#include "cli/allreduce_bench.h"

#include <algorithm>
#include <condition_variable>
#include <cstdlib>
#include <cstring>
#include <future>
#include <mutex>

#include "client/status.h"
#include "core/base/hash.h"
#include "core/base/random.h"
#include "io/clock.h"
#include "lab/scenario/normal_tensors.h"

namespace weft::cli {
namespace {

using clients::status_of;

constexpr double kSecondsForAllToStart = 60;

// Rank r holds `weight(r) * pattern + r % 2`. All are small whole numbers, so sums are exact, and a
// rank left out or added twice, or an element out of place, shows.
float weight_of(int rank) {
  return static_cast<float>(1 + rank % 7);
}

float pattern_at(uint64_t seed, uint64_t index) {
  return static_cast<float>(1 + mix(seed + index) % 31);
}

}  // namespace

struct AllReduceBench::Record {
  Status status;
  uint64_t wrong = 0;
  SumError error;
};

// Lines the ranks up, asleep, and times them from the start to the last one's finish.
class AllReduceBench::Race {
 public:
  explicit Race(size_t ranks) : ranks_(ranks) {}

  void start() {
    meet([this] { started_ = clock_now(); });
  }

  void finish(bool is_timed) {
    meet([this, is_timed] { total_ += is_timed ? clock_now() - started_ : Duration(); });
  }

  Duration total() const { return total_; }

 private:
  // Not std::barrier, whose waiters spin first, on the cores that the fabric needs.
  template <typename Last>
  void meet(Last when_all_are_here) {
    std::unique_lock lock(mutex_);
    const uint64_t meeting = arrivals_++ / ranks_;
    if (arrivals_ % ranks_ == 0) {
      when_all_are_here();
      lock.unlock();
      return all_here_.notify_all();
    }
    all_here_.wait(lock, [&] { return arrivals_ / ranks_ > meeting; });
  }

  size_t ranks_;
  std::mutex mutex_;
  std::condition_variable all_here_;
  uint64_t arrivals_ = 0;
  Instant started_;
  Duration total_{};
};

Result<weft_group_id> AllReduceBench::choose_group_id(const std::string& job) const {
  weft_group_id id;
  if (job.empty()) {
    const Status status = status_of(weft_draw_group_id(clients_.begin()->second.get(), &id));
    if (!status) return status.error();
    return id;
  }
  for (size_t at = 0; at < sizeof(id.bytes); ++at) {
    id.bytes[at] = static_cast<unsigned char>(hash_of(job, at));
  }
  return id;
}

Status AllReduceBench::form_group(const std::vector<Place>& place_of_rank, const std::string& job,
                                  uint64_t most_bytes) {
  std::vector<int> hosts;
  for (const auto& [host, socket] : place_of_rank) {
    hosts.push_back(host);
    if (socket.empty() || clients_.contains(socket)) continue;
    weft_client* client = nullptr;
    if (Status status = status_of(weft_connect(socket.c_str(), &client)); !status) return status;
    clients_[socket] = {client, weft_disconnect};
  }
  const Result<weft_group_id> id = choose_group_id(job);
  if (!id) return id.error();
  group_size_ = static_cast<int>(hosts.size());
  const double timeout = job.empty() ? 0 : kSecondsForAllToStart;
  Status status;
  for (int rank = 0; rank < group_size_ && status; ++rank) {
    if (place_of_rank[rank].socket.empty()) continue;
    weft_client* const client = clients_[place_of_rank[rank].socket].get();
    if (std::getenv("WEFT_JOB") == nullptr) weft_name_job(client, "weft-bench");
    const Result<void*> input = allocate(client, most_bytes);
    if (!input) return input.error();
    const Result<void*> output = allocate(client, most_bytes);
    if (!output) return output.error();
    ranks_.push_back({rank, nullptr, *input, *output});
    status = status_of(weft_group_create(client, &*id, rank, group_size_, hosts.data(), timeout,
                                         &ranks_.back().group));
  }
  return status;
}

Result<void*> AllReduceBench::allocate(weft_client* client, uint64_t bytes) {
  if (method_.ordinary_memory) {
    std::byte* const buffer = new (std::nothrow) std::byte[bytes];
    if (buffer == nullptr) {
      return Error{ErrorCode::kUnavailable, "out of memory: use smaller sizes"};
    }
    return static_cast<void*>(ordinary_buffers_.emplace_back(buffer).get());
  }
  void* buffer = nullptr;
  if (Status status = status_of(weft_alloc(client, bytes, &buffer)); !status) return status.error();
  return buffer;
}

Result<AllReduceBench::Measure> AllReduceBench::measure(uint64_t count, bool in_place) {
  ++measures_;
  Race race(ranks_.size());
  std::vector<std::future<Record>> players;
  for (const Rank& rank : ranks_) {
    players.push_back(
        std::async(std::launch::async, [&] { return play(rank, count, in_place, race); }));
  }
  Measure measure;
  SumError error;
  for (std::future<Record>& player : players) {
    const Record record = player.get();
    if (!record.status) return record.status.error();
    measure.wrong += record.wrong;
    error += record.error;
  }
  measure.wrong += error.has_excess_rms() ? error.elements : error.outliers;
  measure.seconds = to_seconds(race.total()) / method_.iterations;
  return measure;
}

AllReduceBench::Record AllReduceBench::play(const Rank& own, uint64_t count, bool in_place,
                                            Race& race) const {
  void* const output = in_place ? own.input : own.output;
  Record record;
  for (int run = -method_.warmups; run < method_.iterations; ++run) {
    const uint64_t seed = mix(measures_, run);
    std::memset(output, 0xff, count * size_of(method_.type));  // NaN.
    fill_input(own, count, seed);
    if (record.status && group_size_ > std::ssize(ranks_)) {
      record.status = status_of(weft_barrier(own.group, nullptr));
    }
    race.start();
    // A rank that has failed still lines up, or the others would wait for it for ever.
    if (record.status) {
      record.status = status_of(weft_allreduce(own.group, own.input, output, count,
                                               static_cast<weft_type>(method_.type), WEFT_SUM,
                                               method_.algorithm, nullptr));
    }
    race.finish(run >= 0);
    if (!record.status) continue;
    if (method_.type == Element::kBfloat16) {
      check_inexact(own, {static_cast<const uint16_t*>(output), count}, seed, record);
    } else {
      check_exact({static_cast<const float*>(output), count}, seed, record);
    }
  }
  return record;
}

void AllReduceBench::fill_input(const Rank& own, uint64_t count, uint64_t seed) const {
  const int rank = own.number;
  if (method_.type == Element::kBfloat16) {
    return NormalTensors(seed, group_size_)
        .fill_input({static_cast<uint16_t*>(own.input), count}, rank);
  }
  auto* const input = static_cast<float*>(own.input);
  for (uint64_t index = 0; index < count; ++index) {
    input[index] = weight_of(rank) * pattern_at(seed, index) + static_cast<float>(rank % 2);
  }
}

void AllReduceBench::check_exact(std::span<const float> sum, uint64_t seed, Record& record) const {
  float weights = 0;
  for (int other = 0; other < group_size_; ++other) weights += weight_of(other);
  const auto odd_ranks = static_cast<float>(group_size_ >> 1);
  for (uint64_t index = 0; index < sum.size(); ++index) {
    record.wrong += sum[index] != weights * pattern_at(seed, index) + odd_ranks;
  }
}

void AllReduceBench::check_inexact(const Rank& own, std::span<const uint16_t> sum, uint64_t seed,
                                   Record& record) const {
  record.error += NormalTensors(seed, group_size_).error_in_share(sum, own.number);
  const uint64_t digest = NormalTensors::digest_of(sum);
  uint64_t greatest = 0;
  record.status = status_of(
      weft_allreduce(own.group, &digest, &greatest, 1, WEFT_INT64, WEFT_MAX, WEFT_AUTO, nullptr));
  if (digest != greatest) record.wrong += sum.size();
}

}  // namespace weft::cli
