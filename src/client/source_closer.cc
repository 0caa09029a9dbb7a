#include "client/source_closer.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <list>
#include <mutex>
#include <utility>

#include "client/side_process.h"

namespace weft::clients {
namespace {

// More than one, so that they dwindle once their locks are gone.
constexpr int kRetriesPerClosing = 2;

struct OpenSource {
  int number = -1;
  FileIdentity file;

  // The kernel names only one holder of a shared lock, so anybody's counts.
  void close_unless_locked() {
    struct stat facts {};
    if (fstat(number, &facts) == 0) file = {facts.st_dev, facts.st_ino};
    struct flock lock {};
    lock.l_type = F_WRLCK;
    if (fcntl(number, F_OFD_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) {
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
  pthread_atfork([] { kept->mutex.lock(); }, unlock, unlock);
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

  void add_kept() {
    const std::lock_guard lock(kept->mutex);
    for (int count = 0; count < kRetriesPerClosing && !kept->sources.empty(); ++count) {
      sources.splice(sources.end(), kept->sources, kept->sources.begin());
    }
  }

  std::list<OpenSource> sources;
};

void close_aside(Descriptor* descriptor) {
  OpenSource source{std::unique_ptr<Descriptor>(descriptor)->release()};
  if (source.number < 0) return;
  std::shared_ptr<Closing> closing;
  try {
    closing = std::make_shared<Closing>();
    closing->sources.push_back(source);
    closing->add_kept();
    leave_to_side_process([closing] {
      for (OpenSource& each : closing->sources) each.close_unless_locked();
    });
  } catch (const std::exception&) {  // No memory, or no thread.
    const bool is_listed = closing != nullptr && !closing->sources.empty();
    (is_listed ? closing->sources.front() : source).close_unless_locked();
  }
}

}  // namespace

std::shared_ptr<Descriptor> make_source_descriptor() {
  return {new Descriptor, close_aside};
}

Descriptor take_kept_source(FileIdentity file) {
  const std::lock_guard lock(kept->mutex);
  const auto found = std::ranges::find(kept->sources, file, &OpenSource::file);
  if (found == kept->sources.end()) return {};
  Descriptor source(found->number);
  kept->sources.erase(found);
  return source;
}

}  // namespace weft::clients
