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
struct LocalTransfer {
  int index = 0;  // In Workload::transfers().
  Transfer transfer;
  bool is_sent = false;
  uint64_t seed = 0;
  size_t offset = 0;  // In the rank's memory.
  bool succeeded = false;

  size_t end() const { return offset + transfer.bytes; }
};

std::vector<LocalTransfer> local_transfers(const Rank& rank, int step) {
  const std::vector<Transfer> transfers = rank.workload.transfers(step);
  std::vector<LocalTransfer> locals;
  for (int index = 0; index < std::ssize(transfers); ++index) {
    const Transfer& transfer = transfers[index];
    if (transfer.from != rank.host() && transfer.to != rank.host()) continue;
    locals.push_back({index, transfer, transfer.from == rank.host(),
                      mix(rank.workload.step_seed(step), index),
                      locals.empty() ? 0 : locals.back().end()});
  }
  return locals;
}

// Starts the transfers in order, as many at once as the library allows, and records when each ends:
// at the sender if `timed_at_sender`, and otherwise at the receiver. Both ends start theirs in the
// same order, so the limit cannot deadlock them.
Ended perform_transfers(
    std::vector<LocalTransfer>& locals, bool timed_at_sender,
    const std::function<weft_status(const LocalTransfer&, weft_request**)>& start) {
  const Instant began = clock_now();
  Ended all = ended_now({});
  const auto settle = [&](LocalTransfer& local, weft_status status) {
    local.succeeded = status == WEFT_OK;
    if (local.succeeded && local.is_sent != timed_at_sender) return;
    Ended ended = ended_now(status_of(status));
    (*ended.mutable_transfer_ends())[local.index] = ended.time();
    merge_into(all, ended);
  };

  std::list<std::pair<LocalTransfer*, weft_request*>> in_flight;
  for (auto next = locals.begin(); next != locals.end() || !in_flight.empty();) {
    for (; next != locals.end() && in_flight.size() < kMostInFlight; ++next) {
      weft_request* request = nullptr;
      const weft_status status = start(*next, &request);
      if (status == WEFT_OK) in_flight.emplace_back(&*next, request);
      if (status != WEFT_OK) settle(*next, status);
    }
    // We can block on only one request, and poll the rest. Waking after 0.5% of the elapsed time
    // keeps the error in their end times within that.
    double timeout = in_flight.size() == 1 ? WEFT_FOREVER
                                           : std::max(2e-4, to_seconds(clock_now() - began) / 200);
    in_flight.remove_if([&](const auto& entry) {
      const weft_status status = weft_wait(entry.second, std::exchange(timeout, 0));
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
      rank_of_[rank.workload.group(rank.group_index())[index]] = index;
    }
  }

  size_t memory_needed() const override {
    const int different_steps = rank_.job().kind == JobKind::kTransfers ? rank_.job().steps : 1;
    size_t most = 0;
    for (int step = 0; step < different_steps; ++step) {
      const std::vector<LocalTransfer> locals = local_transfers(rank_, step);
      if (!locals.empty()) most = std::max(most, locals.back().end());
    }
    return most;
  }

  Status prepare(int step) override {
    locals_ = local_transfers(rank_, step);
    for (const LocalTransfer& local : locals_) {
      if (local.is_sent) fill_bytes(bytes_of(local), local.seed);
    }
    return {};
  }

  Ended perform(int /*step*/) override {
    return perform_transfers(
        locals_, false, [this](const LocalTransfer& local, weft_request** request) {
          const std::span<std::byte> bytes = bytes_of(local);
          return local.is_sent ? weft_send(rank_.group, bytes.data(), bytes.size(), WEFT_BYTES,
                                           rank_of_[local.transfer.to], request)
                               : weft_receive(rank_.group, bytes.data(), bytes.size(), WEFT_BYTES,
                                              rank_of_[local.transfer.from], request);
        });
  }

  Prepared check(int /*step*/, bool /*step_failed*/) override {
    Prepared prepared;
    prepared.set_wrong(
        std::count_if(locals_.begin(), locals_.end(), [this](const LocalTransfer& local) {
          return (local.is_sent || local.succeeded) && !holds_bytes(bytes_of(local), local.seed);
        }));
    return prepared;
  }

 private:
  std::span<std::byte> bytes_of(const LocalTransfer& local) const {
    return rank_.memory.subspan(local.offset, local.transfer.bytes);
  }

  Rank& rank_;
  std::map<HostId, int> rank_of_;
  std::vector<LocalTransfer> locals_;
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
    for (const LocalTransfer& local : local_transfers(rank_, step)) {
      const std::filesystem::path path = sources_ / name_of(step, local);
      if (local.is_sent && !write_file(path, local)) {
        return system_error(fmt::format("cannot write {}; make room there", path.string()));
      }
    }
    return {};
  }

  Ended perform(int step) override {
    std::vector<LocalTransfer> locals = local_transfers(rank_, step);
    std::erase_if(locals, [](const LocalTransfer& local) { return !local.is_sent; });
    return perform_transfers(locals, true, [&](const LocalTransfer& local, weft_request** request) {
      const std::string name = received_.filename() / name_of(step, local);
      return weft_send_file(rank_.client, name.c_str(), local.transfer.to,
                            (sources_ / name_of(step, local)).c_str(), name.c_str(),
                            to_seconds(rank_.job().timeout), request);
    });
  }

  // A file may be missing after a failed step, but one that has its name must always be right.
  Prepared check(int step, bool step_failed) override {
    Prepared prepared;
    for (const LocalTransfer& local : local_transfers(rank_, step)) {
      if (local.is_sent) continue;
      std::ifstream file(received_ / name_of(step, local), std::ios::binary);
      if (!file && !step_failed) prepared.set_missing_files(prepared.missing_files() + 1);
      if (file && !is_right(file, local)) prepared.set_wrong(prepared.wrong() + 1);
    }
    return prepared;
  }

 private:
  std::filesystem::path folder_of(int step) const {
    return fmt::format("job{}-step{}", rank_.role.job(), step);
  }

  std::filesystem::path name_of(int step, const LocalTransfer& local) const {
    return folder_of(step) / std::to_string(local.index);
  }

  std::span<char> piece_at(const LocalTransfer& local, size_t offset) {
    piece_.resize(std::min<size_t>(kFilePieceBytes, local.transfer.bytes - offset));
    return piece_;
  }

  bool write_file(const std::filesystem::path& path, const LocalTransfer& local) {
    std::ofstream file(path, std::ios::binary);
    for (int64_t offset = 0; offset < local.transfer.bytes; offset += kFilePieceBytes) {
      const std::span<char> piece = piece_at(local, offset);
      fill_bytes(std::as_writable_bytes(piece), local.seed, offset);
      file.write(piece.data(), std::ssize(piece));
    }
    return file.flush().good();
  }

  bool is_right(std::ifstream& file, const LocalTransfer& local) {
    for (int64_t offset = 0; offset < local.transfer.bytes; offset += kFilePieceBytes) {
      const std::span<char> piece = piece_at(local, offset);
      if (!file.read(piece.data(), std::ssize(piece))) return false;
      if (!holds_bytes(std::as_bytes(piece), local.seed, offset)) return false;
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
