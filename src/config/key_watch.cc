#include "config/key_watch.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <condition_variable>
#include <map>
#include <mutex>

#include "io/thread.h"

namespace weft {

// It has a thread of its own, since the file may be on a shared disk that hangs.
class KeyWatch::Reader {
 public:
  Reader(std::filesystem::path path, const KeyRing& first)
      : keys(first), path_(std::move(path)), thread_(start_without_signals([this] { follow(); })) {}

  ~Reader() {
    {
      const std::scoped_lock lock(mutex);
      is_closing_ = true;
    }
    closing_.notify_one();
    thread_.join();
  }

  std::mutex mutex;
  KeyRing keys;
  std::atomic<uint64_t> changes = 1;

 private:
  void follow() {
    bool was_readable = true;
    std::unique_lock lock(mutex);
    while (!closing_.wait_for(lock, 1s, [this] { return is_closing_; })) {
      lock.unlock();
      const Result<KeyRing> found = read_key_file(path_);
      if (std::exchange(was_readable, static_cast<bool>(found)) && !found) {
        spdlog::error("event=keys_kept error={:?}", found.error().message);
      }
      lock.lock();
      if (!found || *found == keys) continue;
      keys = *found;
      ++changes;
      spdlog::info("event=keys_changed keys={}", keys.fingerprint());
    }
  }

  const std::filesystem::path path_;
  bool is_closing_ = false;
  std::condition_variable closing_;
  std::thread thread_;
};

Result<KeyWatch> KeyWatch::start(const Cluster& cluster) {
  static std::mutex mutex;
  static std::map<std::filesystem::path, std::weak_ptr<Reader>> readers;
  const std::scoped_lock lock(mutex);
  KeyWatch watch;
  watch.reader_ = readers[cluster.key_file()].lock();
  if (!watch.reader_) {
    const Result<KeyRing> keys = cluster.read_keys();
    if (!keys) return keys.error();
    watch.reader_ = std::make_shared<Reader>(cluster.key_file(), *keys);
    readers[cluster.key_file()] = watch.reader_;
  }
  watch.refresh();
  return watch;
}

bool KeyWatch::refresh() {
  if (reader_->changes == changes_seen_) return false;
  const std::scoped_lock lock(reader_->mutex);
  changes_seen_ = reader_->changes;
  keys_ = reader_->keys;
  return true;
}

}  // namespace weft
