#include "config/key_watch.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <atomic>
#include <condition_variable>
#include <map>
#include <mutex>

#include "config/retired_keys.h"
#include "io/descriptor.h"
#include "io/thread.h"

namespace weft {
namespace {

// A file system that cannot be written to has nothing to lose.
bool is_synced(const Descriptor& file) {
  return fsync(file.get()) == 0 || errno == EINVAL || errno == EROFS;
}

// A rotation goes on once a node shows that it holds the keys, so they must outlast a power cut by
// then. Whatever copied the file is unlikely to have synced it.
Status sync_key_file(const std::filesystem::path& path) {
  std::error_code shown_by_open;
  const std::filesystem::path target = std::filesystem::canonical(path, shown_by_open);
  const Descriptor file(open(target.c_str(), O_RDONLY | O_CLOEXEC));
  if (file.is_open() && is_synced(file)) {
    const Descriptor folder(open(target.parent_path().c_str(), O_RDONLY | O_CLOEXEC));
    if (folder.is_open() ? is_synced(folder) : syncfs(file.get()) == 0) return {};
  }
  return system_error("cannot sync " + path.string(), ErrorCode::kStorage);
}

// Gives `held` again if the file changes while it is being synced.
Result<KeyRing> read_durable_keys(const std::filesystem::path& path, const KeyRing& held) {
  Result<KeyRing> found = read_key_file(path);
  if (!found || *found == held) return found;
  if (const Status synced = sync_key_file(path); !synced) return synced.error();
  const Result<KeyRing> again = read_key_file(path);
  return again && *again == *found ? *found : held;
}

// What a node does before it uses or shows the keys that it has found in its file.
Status admit_keys(const std::filesystem::path& path, RetiredKeys& retired, const KeyRing& held,
                  const KeyRing& found) {
  if (retired.has_any_of(found)) {
    return Error{ErrorCode::kRefused,
                 path.string() + " has a key that was retired. Copy the current file over it"};
  }
  // To refuse the file for a failing disk would keep the retired key in use.
  if (const Status noted = retired.note_change(held, found); !noted) {
    spdlog::warn("event=retired_key_not_noted error={:?}", noted.error().message);
  }
  return {};
}

}  // namespace

// It has a thread of its own, since the file may be on a shared disk that hangs.
class KeyWatch::Reader {
 public:
  Reader(std::filesystem::path path, const KeyRing& first, std::optional<RetiredKeys> retired)
      : keys(first),
        path_(std::move(path)),
        retired_(std::move(retired)),
        thread_(start_without_signals([this] { follow(); })) {}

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
  Result<KeyRing> read_acceptable_keys() {
    Result<KeyRing> found = read_durable_keys(path_, keys);
    if (!found || *found == keys || !retired_) return found;
    const Status admitted = admit_keys(path_, *retired_, keys, *found);
    return admitted ? found : admitted.error();
  }

  void follow() {
    bool was_readable = true;
    std::unique_lock lock(mutex);
    while (!closing_.wait_for(lock, 1s, [this] { return is_closing_; })) {
      lock.unlock();
      const Result<KeyRing> found = read_acceptable_keys();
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
  std::optional<RetiredKeys> retired_;  // A command has none.
  bool is_closing_ = false;
  std::condition_variable closing_;
  std::thread thread_;
};

Result<KeyWatch> KeyWatch::start(const Cluster& cluster, std::optional<NodeId> node) {
  static std::mutex mutex;
  static std::map<std::filesystem::path, std::weak_ptr<Reader>> readers;
  const std::scoped_lock lock(mutex);
  KeyWatch watch;
  watch.reader_ = readers[cluster.key_file()].lock();
  if (!watch.reader_) {
    const Result<KeyRing> keys = cluster.read_keys();
    if (!keys) return keys.error();
    std::optional<RetiredKeys> retired;
    if (node) {
      Result<RetiredKeys> loaded = RetiredKeys::load(cluster.node_directory(*node));
      if (!loaded) return loaded.error();
      retired = std::move(*loaded);
      Status status = sync_key_file(cluster.key_file());
      if (status) status = admit_keys(cluster.key_file(), *retired, *keys, *keys);
      if (!status) return status.error();
    }
    watch.reader_ = std::make_shared<Reader>(cluster.key_file(), *keys, std::move(retired));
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
