#include "client/source_closer.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstdint>
#include <list>
#include <mutex>
#include <optional>
#include <utility>

#include "client/open_descriptors.h"
#include "client/side_process.h"

namespace weft::clients {
namespace {

// More than one, so that they dwindle once their locks are gone.
constexpr size_t kRetriesPerClosing = 2;

// Tells the library's own descriptors from the application's. No signal is ever sent for them.
constexpr int kMarkOfASource = SIGSTKFLT;

// It asks no file's server, since any may hang.
std::optional<bool> is_same_file(int first, int second) {
  constexpr int kFlags = AT_EMPTY_PATH | AT_STATX_DONT_SYNC;
  struct statx one {};
  struct statx other {};
  if (statx(first, "", kFlags, STATX_INO, &one) != 0) return std::nullopt;
  if (statx(second, "", kFlags, STATX_INO, &other) != 0) {
    return errno == EBADF ? std::optional(false) : std::nullopt;
  }
  return one.stx_ino == other.stx_ino && one.stx_dev_major == other.stx_dev_major &&
         one.stx_dev_minor == other.stx_dev_minor;
}

// Whether the application has a descriptor of the file. Nothing if that cannot be told.
std::optional<bool> is_open_in_application(int number) {
  bool is_open = false;
  bool is_in_doubt = false;
  const bool is_listed = visit_descriptors([&](int other) {
    if (is_open || other == number || fcntl(other, F_GETSIG) == kMarkOfASource) return;
    const std::optional<bool> is_same = is_same_file(number, other);
    is_open = is_same.value_or(false);
    is_in_doubt |= !is_same.has_value();
  });
  return is_open || (is_listed && !is_in_doubt) ? std::optional(is_open) : std::nullopt;
}

struct OpenSource {
  int number = -1;

  // The kernel names only one holder of a shared lock, so it cannot say whether we are another, and
  // a thread may take one at any moment. But that needs a descriptor, which must then stay open.
  void close_unless_locked() {
    if (is_open_in_application(number).value_or(false)) return;
    struct flock lock {};
    lock.l_type = F_WRLCK;
    if (fcntl(number, F_OFD_GETLK, &lock) != 0 || lock.l_type == F_UNLCK ||
        !is_open_in_application(number).value_or(true)) {
      close(std::exchange(number, -1));
    }
  }
};

struct KeptSources {
  std::mutex mutex;
  std::list<OpenSource> sources;
};

// Never destroyed, since other threads may go on while the process exits.
KeptSources* const kept = [] {
  const auto unlock = [] { kept->mutex.unlock(); };
  auto* const made = new KeptSources;
  // A child may close what it has inherited, and use the numbers again.
  const auto forget = [] {
    kept->sources.clear();
    kept->mutex.unlock();
  };
  pthread_atfork([] { kept->mutex.lock(); }, unlock, forget);
  return made;
}();

// Keeps those of its sources that are still open in the end.
struct Closing {
  Closing() = default;
  Closing(const Closing&) = delete;
  ~Closing() {
    sources.remove_if([](const OpenSource& source) { return source.number < 0; });
    const std::lock_guard lock(kept->mutex);
    kept->sources.splice(kept->sources.end(), sources);
  }

  void add_kept(size_t most) {
    const std::lock_guard lock(kept->mutex);
    for (size_t count = 0; count < most && !kept->sources.empty(); ++count) {
      sources.splice(sources.end(), kept->sources, kept->sources.begin());
    }
  }

  std::list<OpenSource> sources;
};

void start_closing(const std::shared_ptr<Closing>& closing) {
  leave_to_side_process([closing] {
    for (OpenSource& each : closing->sources) each.close_unless_locked();
  });
}

void close_aside(Descriptor* descriptor) {
  OpenSource source{std::unique_ptr<Descriptor>(descriptor)->release()};
  if (source.number < 0) return;
  std::shared_ptr<Closing> closing;
  try {
    closing = std::make_shared<Closing>();
    closing->sources.push_back(source);
    closing->add_kept(kRetriesPerClosing);
    start_closing(closing);
  } catch (const std::exception&) {  // No memory, or no thread.
    const bool is_listed = closing != nullptr && !closing->sources.empty();
    (is_listed ? closing->sources.front() : source).close_unless_locked();
  }
}

}  // namespace

std::shared_ptr<Descriptor> make_source_descriptor() {
  return {new Descriptor, close_aside};
}

void mark_as_source(const Descriptor& file) {
  fcntl(file.get(), F_SETSIG, kMarkOfASource);
}

void close_unlocked_sources() {
  if (const std::lock_guard lock(kept->mutex); kept->sources.empty()) return;
  try {
    const auto closing = std::make_shared<Closing>();
    closing->add_kept(SIZE_MAX);
    start_closing(closing);
  } catch (const std::exception&) {
    return;  // No memory, or no thread. They are still kept.
  }
}

}  // namespace weft::clients
