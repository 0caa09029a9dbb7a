#include "client/intent_writer.h"

#include <fcntl.h>
#include <sys/random.h>
#include <sys/stat.h>

#include <algorithm>
#include <atomic>

#include "client_protocol/abort_log.h"
#include "io/descriptor.h"

namespace weft::clients {
namespace {

constexpr Duration kLongestErasure = 1s;

// A side process that has not begun by then is stuck on another file: see Descriptors.
constexpr Duration kLongestStart = 250ms;

}  // namespace

void IntentWriter::keep_beside(const std::filesystem::path& sockets_folder,
                               std::optional<UserId> user) {
  const std::lock_guard lock(mutex_);
  state_ = sockets_folder / kStateBesideSocket;
  user_ = sockets_folder.empty() ? std::nullopt : user;
}

bool IntentWriter::write(LeftSend& send, Duration at_most) {
  std::ignore = getrandom(&send.intent, sizeof send.intent, 0);
  send.intent |= 1;
  const std::filesystem::path path = path_of(send);
  if (path.empty()) {
    send.intent = 0;
    return false;
  }
  // By the job once the file is there, or else by this call as it goes on.
  const auto is_decided = std::make_shared<std::atomic<bool>>(false);
  const auto is_durable = std::make_shared<std::atomic<bool>>(false);
  const auto job = [is_decided, is_durable, path, folder = path.parent_path(),
                    name = tagged_name(send.name, send.receiver_key)] {
    constexpr int kFlags = O_CLOEXEC | O_NOFOLLOW;
    const Descriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | kFlags, 0644));
    if (!file.is_open()) return;
    // The daemon may be done with the send by now, and the next would take it for lost.
    if (is_decided->exchange(true)) {
      unlink(path.c_str());
      return;
    }
    fchmod(file.get(), 0644);  // For the daemon, whatever the umask. The folder keeps others out.
    *is_durable =
        ::write(file.get(), name.data(), name.size()) == std::ssize(name) &&
        fsync(file.get()) == 0 &&
        fsync(Descriptor(open(folder.c_str(), O_RDONLY | O_DIRECTORY | kFlags)).get()) == 0;
  };
  run(job, std::min(at_most, kLongestWrite));
  if (!is_decided->exchange(true)) send.intent = 0;
  return *is_durable;
}

void IntentWriter::erase(const LeftSend& send) {
  const std::filesystem::path path = path_of(send);
  if (send.intent != 0 && !path.empty()) run([path] { unlink(path.c_str()); }, kLongestErasure);
}

void IntentWriter::append_outcomes(std::string records, Duration at_most) {
  const std::filesystem::path path = path_for(path_of_outcomes);
  if (path.empty()) return;
  const auto job = [path, folder = path.parent_path(), records = std::move(records)] {
    constexpr int kFlags = O_CLOEXEC | O_NOFOLLOW;
    const Descriptor log(open(path.c_str(), O_RDWR | O_CREAT | kFlags, 0666));
    if (!log.is_open()) return;
    fchmod(log.get(), 0666);  // The operator may be two users. The folder keeps others out.
    append_record(log, records, kOutcomeLogBytes);
    fsync(log.get());
    fsync(Descriptor(open(folder.c_str(), O_RDONLY | O_DIRECTORY | kFlags)).get());
  };
  run(job, at_most);
}

std::filesystem::path IntentWriter::path_of(const LeftSend& send) {
  return path_for([&](UserId user) { return path_of_intent(user, send); });
}

std::filesystem::path IntentWriter::path_for(const std::function<std::string(UserId)>& relative) {
  const std::lock_guard lock(mutex_);
  if (!user_ || (slow_job_ != nullptr && !slow_job_->wait({}))) return {};
  return state_ / relative(*user_);
}

void IntentWriter::run(std::function<void()> job, Duration at_most) {
  const auto is_claimed = std::make_shared<std::atomic<bool>>(false);
  std::shared_ptr<ProcessEnd> end = run_in_side_process(Descriptors::kNone, [is_claimed, job] {
    if (!is_claimed->exchange(true)) job();
  });
  if (end == nullptr || end->wait(kLongestStart)) return;
  if (!is_claimed->exchange(true)) end = run_in_side_process(Descriptors::kShared, std::move(job));
  if (end == nullptr || end->wait(at_most - kLongestStart)) return;
  const std::lock_guard lock(mutex_);
  slow_job_ = end;
}

}  // namespace weft::clients
