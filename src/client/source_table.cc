#include "client/source_table.h"

#include <pthread.h>
#include <unistd.h>

#include <array>
#include <cerrno>

#include "client/side_process.h"
#include "io/thread.h"

namespace weft::clients {
namespace {

// A thread that takes longer is stuck on one of the application's files: see Descriptors.
constexpr Duration kLongestTableStart = 2s;

struct Tables {
  std::mutex mutex;
  std::weak_ptr<SourceTable> present;
  std::shared_ptr<SourceTable> stuck;  // It cannot be joined.
};

// Never destroyed, since other threads may go on while the process exits. A child of fork() has
// none of those threads.
Tables* tables = [] {
  pthread_atfork(nullptr, nullptr, [] { tables = new Tables; });
  return new Tables;
}();

}  // namespace

class SourceTable::KeptSource final : public Attachment {
 public:
  explicit KeptSource(std::shared_ptr<SourceTable> table) : table_(std::move(table)) {}
  KeptSource(const KeptSource&) = delete;

  ~KeptSource() override {
    if (number < 0) return;
    const auto close_it = [file = number] { close(file); };
    table_->run([&] {
      try {
        leave_to_side_process(close_it);
      } catch (const std::exception&) {  // No memory, or no thread.
        close_it();
      }
    });
  }

  Transfer send_with(int socket, std::string_view message) const override {
    const std::lock_guard lock(table_->lending_);
    Transfer outcome = send_message(table_->link_.get(), "socket", socket);
    if (outcome != Transfer::kDone) return outcome;
    int error = 0;
    table_->run([&] {
      std::array<char, 8> buffer;
      const Descriptor lent = receive_message(table_->far_end_, buffer).attachment;
      outcome = lent.is_open() ? send_message(lent.get(), message, number) : Transfer::kLater;
      error = lent.is_open() ? errno : EMFILE;
    });
    errno = error;
    return outcome;
  }

  int number = -1;

 private:
  std::shared_ptr<SourceTable> table_;
};

std::shared_ptr<SourceTable> SourceTable::get() {
  // It knows a descriptor only by its number, and would take two tables' for one.
  if (has_thread_sanitizer()) return nullptr;
  const std::lock_guard lock(tables->mutex);
  if (std::shared_ptr<SourceTable> present = tables->present.lock()) return present;
  if (tables->stuck != nullptr && !tables->stuck->has_begun({})) return nullptr;
  tables->stuck = nullptr;
  auto table = std::make_shared<SourceTable>();
  if (table->start()) {
    tables->present = table;
    return table;
  }
  if (table->thread_.joinable() && !table->has_begun({})) tables->stuck = table;
  return nullptr;
}

SourceTable::~SourceTable() {
  if (!thread_.joinable()) return;
  std::unique_lock lock(mutex_);
  stage_ = Stage::kEnded;
  changed_.notify_all();
  lock.unlock();
  thread_.join();
}

bool SourceTable::start() {
  occupy_standard_descriptors();
  SideAddress address;
  const Descriptor listener = address.listen();
  try {
    thread_ = start_without_signals([this, address] { serve(address); });
  } catch (const std::system_error&) {
    return false;
  }
  if (has_begun(kLongestTableStart)) link_ = accept_from(getpid(), listener);
  return link_.is_open();
}

void SourceTable::serve(const SideAddress& address) {
  const bool is_apart = leave_applications_descriptors();
  // Whatever is printed on this thread must reach no socket.
  if (is_apart) occupy_standard_descriptors();
  const Descriptor far_end = is_apart ? address.connect() : Descriptor();
  std::unique_lock lock(mutex_);
  far_end_ = far_end.get();
  stage_ = Stage::kRunning;
  while (stage_ == Stage::kRunning) {
    if (job_ != nullptr) (*std::exchange(job_, nullptr))();
    changed_.notify_all();
    changed_.wait(lock);
  }
}

bool SourceTable::has_begun(Duration at_most) {
  std::unique_lock lock(mutex_);
  const auto pause = std::chrono::ceil<std::chrono::microseconds>(at_most);
  return changed_.wait_for(lock, pause, [this] { return stage_ != Stage::kStarting; });
}

void SourceTable::run_erased(const std::function<void()>& job) {
  const std::lock_guard turn(callers_);
  std::unique_lock lock(mutex_);
  job_ = &job;
  changed_.notify_all();
  changed_.wait(lock, [this] { return job_ == nullptr; });
}

std::shared_ptr<const Attachment> SourceTable::keep(const std::function<Descriptor()>& open) {
  const auto source = std::make_shared<KeptSource>(shared_from_this());
  run([&] { source->number = open().release(); });
  return source->number >= 0 ? source : nullptr;
}

}  // namespace weft::clients
