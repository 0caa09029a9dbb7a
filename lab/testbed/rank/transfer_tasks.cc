#include <fmt/core.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <functional>
#include <list>

#include "core/base/random.h"
#include "io/clock.h"
#include "io/descriptor.h"
#include "lab/testbed/rank/task.h"
#include "lab/testbed/test_data.h"

namespace weft::testbed {
namespace {

constexpr size_t kMostInFlight = 1024;  // The library's limit.
constexpr size_t kFilePieceBytes = 1 << 20;

// One of a step's transfers that this rank sends or receives.
struct Leg {
  int index = 0;  // Among the step's.
  Transfer transfer;
  bool is_sent = false;
  uint64_t seed = 0;
  size_t offset = 0;  // In the rank's memory.
  bool succeeded = false;

  size_t end() const { return offset + transfer.bytes; }
};

std::vector<Leg> legs_of(const Rank& rank, int step) {
  const std::vector<Transfer> transfers = rank.workload.transfers(step);
  std::vector<Leg> legs;
  for (int index = 0; index < std::ssize(transfers); ++index) {
    const Transfer& transfer = transfers[index];
    if (transfer.from != rank.host() && transfer.to != rank.host()) continue;
    legs.push_back({index, transfer, transfer.from == rank.host(),
                    mix(rank.workload.step_seed(step), index),
                    legs.empty() ? 0 : legs.back().end()});
  }
  return legs;
}

// Starts the legs in order, as many at once as the library allows, and notes when those end whose
// `is_sent` equals `sender_keeps_time`. Both ends of every transfer start theirs in the same order,
// so the limit cannot lock them up.
Ended perform_legs(std::vector<Leg>& legs, bool sender_keeps_time,
                   const std::function<weft_status(const Leg&, weft_request**)>& start) {
  const Instant began = clock_now();
  Ended all = ended_now({});
  const auto settle = [&](Leg& leg, weft_status status) {
    leg.succeeded = status == WEFT_OK;
    if (leg.succeeded && leg.is_sent != sender_keeps_time) return;
    Ended ended = ended_now(status_of(status));
    (*ended.mutable_transfer_ends())[leg.index] = ended.time();
    merge_into(all, ended);
  };

  std::list<std::pair<Leg*, weft_request*>> in_flight;
  for (auto next = legs.begin(); next != legs.end() || !in_flight.empty();) {
    for (; next != legs.end() && in_flight.size() < kMostInFlight; ++next) {
      weft_request* request = nullptr;
      const weft_status status = start(*next, &request);
      if (status == WEFT_OK) in_flight.emplace_back(&*next, request);
      if (status != WEFT_OK) settle(*next, status);
    }
    // Sleeping on one request and looking at the rest times each to half a percent.
    double patience = in_flight.size() == 1 ? WEFT_FOREVER
                                            : std::max(2e-4, to_seconds(clock_now() - began) / 200);
    in_flight.remove_if([&](const auto& entry) {
      const weft_status status = weft_wait(entry.second, std::exchange(patience, 0));
      if (status != WEFT_PENDING) settle(*entry.first, status);
      return status != WEFT_PENDING;
    });
  }
  return all;
}

class MessageTask : public RankTask {
 public:
  explicit MessageTask(Rank& rank) : rank_(rank) {
    for (int index = 0; index < rank.count(); ++index) {
      rank_of_[rank.workload.ranks()[index]] = index;
    }
  }

  size_t memory_needed() const override {
    const int different_steps = rank_.job().kind == JobKind::kTransfers ? rank_.job().steps : 1;
    size_t most = 0;
    for (int step = 0; step < different_steps; ++step) {
      const std::vector<Leg> legs = legs_of(rank_, step);
      if (!legs.empty()) most = std::max(most, legs.back().end());
    }
    return most;
  }

  Status prepare(int step) override {
    legs_ = legs_of(rank_, step);
    for (const Leg& leg : legs_) {
      if (leg.is_sent) fill_bytes(bytes_of(leg), leg.seed);
    }
    return {};
  }

  Ended perform(int /*step*/) override {
    return perform_legs(legs_, false, [this](const Leg& leg, weft_request** request) {
      const std::span<std::byte> bytes = bytes_of(leg);
      return leg.is_sent ? weft_send(rank_.group, bytes.data(), bytes.size(), WEFT_BYTES,
                                     rank_of_[leg.transfer.to], request)
                         : weft_receive(rank_.group, bytes.data(), bytes.size(), WEFT_BYTES,
                                        rank_of_[leg.transfer.from], request);
    });
  }

  Prepared check(int /*step*/, bool /*step_failed*/) override {
    Prepared prepared;
    prepared.set_wrong(std::count_if(legs_.begin(), legs_.end(), [this](const Leg& leg) {
      return (leg.is_sent || leg.succeeded) && !holds_bytes(bytes_of(leg), leg.seed);
    }));
    return prepared;
  }

 private:
  std::span<std::byte> bytes_of(const Leg& leg) const {
    return rank_.memory.subspan(leg.offset, leg.transfer.bytes);
  }

  Rank& rank_;
  std::map<HostId, int> rank_of_;
  std::vector<Leg> legs_;
};

// Keeps nothing in memory between calls, so that after a power cut a new process can do any of them
// again.
class FileTask : public RankTask {
 public:
  explicit FileTask(Rank& rank)
      : rank_(rank), sources_(rank.role.source_folder()), received_(rank.role.received_folder()) {}

  size_t memory_needed() const override { return 0; }

  Status prepare(int step) override {
    std::error_code ignored;  // Whatever goes wrong shows when the files are written.
    std::filesystem::remove_all(sources_ / folder_of(step - 1), ignored);
    std::filesystem::remove_all(received_ / folder_of(step - 2), ignored);
    std::filesystem::create_directories(sources_ / folder_of(step), ignored);
    for (const Leg& leg : legs_of(rank_, step)) {
      const std::filesystem::path path = sources_ / name_of(step, leg);
      if (leg.is_sent && !write_file(path, leg)) {
        return system_error(fmt::format("cannot write {}; make room there", path.string()));
      }
    }
    return {};
  }

  Ended perform(int step) override {
    std::vector<Leg> legs = legs_of(rank_, step);
    std::erase_if(legs, [](const Leg& leg) { return !leg.is_sent; });
    return perform_legs(legs, true, [&](const Leg& leg, weft_request** request) {
      const std::string name = received_.filename() / name_of(step, leg);
      return weft_send_file(rank_.client, name.c_str(), leg.transfer.to,
                            (sources_ / name_of(step, leg)).c_str(), name.c_str(),
                            to_seconds(rank_.job().timeout), request);
    });
  }

  // A file may be missing after a failed step, but one that has its name must always be right.
  Prepared check(int step, bool step_failed) override {
    Prepared prepared;
    for (const Leg& leg : legs_of(rank_, step)) {
      if (leg.is_sent) continue;
      std::ifstream file(received_ / name_of(step, leg), std::ios::binary);
      if (!file && !step_failed) prepared.set_missing_files(prepared.missing_files() + 1);
      if (file && !is_right(file, leg)) prepared.set_wrong(prepared.wrong() + 1);
    }
    return prepared;
  }

 private:
  std::filesystem::path folder_of(int step) const {
    return fmt::format("job{}-step{}", rank_.role.job(), step);
  }

  std::filesystem::path name_of(int step, const Leg& leg) const {
    return folder_of(step) / std::to_string(leg.index);
  }

  std::span<char> piece_at(const Leg& leg, size_t offset) {
    piece_.resize(std::min<size_t>(kFilePieceBytes, leg.transfer.bytes - offset));
    return piece_;
  }

  bool write_file(const std::filesystem::path& path, const Leg& leg) {
    std::ofstream file(path, std::ios::binary);
    for (int64_t offset = 0; offset < leg.transfer.bytes; offset += kFilePieceBytes) {
      const std::span<char> piece = piece_at(leg, offset);
      fill_bytes(std::as_writable_bytes(piece), leg.seed, offset);
      file.write(piece.data(), std::ssize(piece));
    }
    return file.flush().good();
  }

  bool is_right(std::ifstream& file, const Leg& leg) {
    for (int64_t offset = 0; offset < leg.transfer.bytes; offset += kFilePieceBytes) {
      const std::span<char> piece = piece_at(leg, offset);
      if (!file.read(piece.data(), std::ssize(piece))) return false;
      if (!holds_bytes(std::as_bytes(piece), leg.seed, offset)) return false;
    }
    return file.peek() == std::ifstream::traits_type::eof();
  }

  Rank& rank_;
  std::filesystem::path sources_;
  std::filesystem::path received_;
  std::vector<char> piece_;
};

}  // namespace

std::unique_ptr<RankTask> make_message_task(Rank& rank) {
  return std::make_unique<MessageTask>(rank);
}

std::unique_ptr<RankTask> make_file_task(Rank& rank) {
  return std::make_unique<FileTask>(rank);
}

}  // namespace weft::testbed
