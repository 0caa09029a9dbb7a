#include "daemon/clients/presence_watch.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

namespace weft::clients {
namespace {

constexpr size_t kMostSingleTests = 4096;

template <typename Value>
bool is_ready(const std::future<Value>& test) {
  return test.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
}

}  // namespace

std::unique_ptr<PresenceWatch> PresenceWatch::open(const std::filesystem::path& directory) {
  constexpr mode_t kReadableByAll = 0644;  // Who can reach it is up to the folder.
  const std::filesystem::path path = directory / kPresenceFile;
  Descriptor file(::open(path.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600));
  if (!file.is_open() || fchmod(file.get(), kReadableByAll) != 0) {
    spdlog::warn(R"(event=no_restart_notes error="{}")",
                 system_error("cannot open " + path.string()).message);
    return nullptr;
  }
  return std::unique_ptr<PresenceWatch>(new PresenceWatch(std::move(file)));
}

std::set<uint64_t> PresenceWatch::test(std::set<uint64_t> bytes) {
  std::set<uint64_t> unlocked;
  if (unlocked_.valid()) {
    if (!is_ready(unlocked_)) return {};
    unlocked = unlocked_.get();
  }
  if (bytes.empty()) return unlocked;
  const auto answer = std::make_shared<std::promise<std::set<uint64_t>>>();
  unlocked_ = answer->get_future();
  tester_.run_once([this, answer, bytes = std::move(bytes)]() mutable {
    std::erase_if(bytes, [this](uint64_t byte) { return !is_unlocked(file_, byte); });
    answer->set_value(std::move(bytes));
  });
  return unlocked;
}

bool PresenceWatch::has_found_unlocked(uint64_t byte) {
  if (const auto earlier = single_tests_.find(byte); earlier != single_tests_.end()) {
    if (!is_ready(earlier->second)) return false;
    if (single_tests_.extract(earlier).mapped().get()) return true;
  }
  if (single_tests_.size() == kMostSingleTests) {
    const auto victim = single_tests_.lower_bound(byte);
    const auto other = victim != single_tests_.end() ? victim : single_tests_.begin();
    if (!is_ready(other->second)) return false;
    single_tests_.erase(other);
  }
  const auto answer = std::make_shared<std::promise<bool>>();
  single_tests_[byte] = answer->get_future();
  tester_.run_once([this, answer, byte] { answer->set_value(is_unlocked(file_, byte)); });
  return false;
}

}  // namespace weft::clients
