#include "client/send_log.h"

#include <atomic>

namespace weft::clients {
namespace {

constexpr Duration kLongestJob = 1s;

struct Batch {
  std::vector<std::string> records;
  std::vector<uint32_t> offsets;
  std::atomic<bool> is_over = false;  // For the job, or else for its caller.
};

}  // namespace

std::vector<uint32_t> SendLog::append(const File& file, const std::vector<LeftSend>& sends) {
  std::vector<uint32_t> none(sends.size());
  if (sends.empty() || !file->is_open() || is_stuck()) return none;
  const auto batch = std::make_shared<Batch>();
  batch->offsets = none;
  for (const LeftSend& send : sends) batch->records.push_back(record_of(send));
  run([file, batch] {
    for (size_t index = 0; index < batch->records.size(); ++index) {
      batch->offsets[index] = append_record(*file, batch->records[index]);
    }
    if (!batch->is_over.exchange(true)) return;
    // Nobody else knows where they are, and they would be taken for lost sends.
    for (const uint32_t offset : batch->offsets) erase_left_send(*file, {offset});
  });
  return batch->is_over.exchange(true) ? batch->offsets : none;
}

void SendLog::erase(const File& file, std::vector<LogEntry> entries) {
  if (entries.empty() || is_stuck()) return;
  run([file, entries = std::move(entries)] {
    for (const LogEntry& entry : entries) erase_left_send(*file, entry);
  });
}

bool SendLog::is_stuck() const {
  return last_job_ != nullptr && !last_job_->wait({});
}

void SendLog::run(const std::function<void()>& job) {
  last_job_ = run_in_side_process(Descriptors::kShared, job);
  if (last_job_ != nullptr) {
    last_job_->wait(kLongestJob);
  } else {
    job();
  }
}

}  // namespace weft::clients
