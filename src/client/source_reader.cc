#include "client/source_reader.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <filesystem>

#include "client/source_closer.h"
#include "client/undo.h"
#include "io/file_version.h"
#include "io/local_socket.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace weft::clients {
namespace {

constexpr off_t kChunkBytes = 128 << 10;
constexpr Duration kLongestReaderStart = 500ms;

// The application's descriptors, as another process sees them. Empty for any other path.
std::string path_from_outside(std::string_view path) {
  if (path == "/dev/stdin") path = "/dev/fd/0";
  for (const std::string_view folder : {"/dev/fd/", "/proc/self/fd/"}) {
    if (!path.starts_with(folder)) continue;
    std::error_code error;  // /proc may count processes otherwise than getpid().
    const std::string self = std::filesystem::read_symlink("/proc/self", error);
    if (!error) return fmt::format("/proc/{}/fd/{}", self, path.substr(folder.size()));
  }
  return {};
}

}  // namespace

// Its functions run in the side process.
struct SourceReader::Reading {
  enum class Outcome { kKilled, kNotOpened, kNotPassed, kNotRead, kWrongSize, kRead };

  Descriptor open_file(const std::string& at) {
    Descriptor opened(open(at.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK | O_NOCTTY));
    error = opened.is_open() ? 0 : errno;
    ++steps;
    return opened;
  }

  Outcome read_and_pass() {
    // In a sandbox it may have the application's descriptors after all, and then must close none.
    if (fcntl(landmark, F_GETFD) >= 0) return Outcome::kNotPassed;
    process = getpid();
    const Descriptor opened = open_file(outside_path.empty() ? path : outside_path);
    if (!opened.is_open()) return outside_path.empty() ? Outcome::kNotOpened : Outcome::kNotPassed;
    const Descriptor link = address.connect();
    if (send_message(link.get(), "file", opened.get()) != Transfer::kDone) {
      return Outcome::kNotPassed;
    }
    return take_stamp(opened.get());
  }

  Outcome read_and_keep() {
    *file = open_file(path);
    mark_as_source(*file);
    return file->is_open() ? take_stamp(file->get()) : Outcome::kNotOpened;
  }

  // The digest is that of File::digest(). It reads to the real end, since files such as those in
  // /proc hold more than their size says.
  Outcome take_stamp(int opened) {
    struct stat facts {};
    if (fstat(opened, &facts) != 0) return failed_read();
    stamp.version = version_of(facts);
    if (!S_ISREG(facts.st_mode)) return Outcome::kRead;  // The daemon refuses it.
    posix_fadvise(opened, 0, 0, POSIX_FADV_SEQUENTIAL);
    XXH3_state_t state;
    XXH3_INITSTATE(&state);
    XXH3_128bits_reset(&state);
    std::array<std::byte, kChunkBytes> chunk;
    off_t offset = 0;
    for (; offset <= facts.st_size && !is_abandoned; ++steps) {
      const ssize_t count = pread(opened, chunk.data(), chunk.size(), offset);
      if (count < 0) return failed_read();
      if (count == 0) break;
      XXH3_128bits_update(&state, chunk.data(), count);
      offset += count;
    }
    if (offset != facts.st_size) return Outcome::kWrongSize;
    const XXH128_hash_t hash = XXH3_128bits_digest(&state);
    stamp.size = facts.st_size;
    stamp.digest = {hash.low64, hash.high64};
    return Outcome::kRead;
  }

  Outcome failed_read() {
    error = errno;
    return Outcome::kNotRead;
  }

  std::string path;
  std::string outside_path;
  int landmark = -1;  // See SourceTable.
  SideAddress address;
  std::atomic<uint64_t> steps = 0;
  std::atomic<bool> is_claimed = false;  // By the first side process, or else against it.
  std::atomic<bool> is_abandoned = false;

  // For the application, once the side process has ended.
  Outcome outcome = Outcome::kKilled;
  int error = 0;
  pid_t process = 0;
  SourceStamp stamp;
  std::shared_ptr<Descriptor> file = make_source_descriptor();
};

SourceReader::SourceReader(std::string path) : reading_(std::make_shared<Reading>()) {
  reading_->outside_path = path_from_outside(path);
  reading_->path = std::move(path);
  if (table_ == nullptr) {
    read_among_shared_descriptors();
    return;
  }
  reading_->landmark = table_->landmark();
  table_->run([this] { listener_ = reading_->address.listen(); });
  Undo stop([this] { stop_listening(); });
  end_ = run_in_side_process(Descriptors::kNone, [reading = reading_] {
    if (!reading->is_claimed.exchange(true)) reading->outcome = reading->read_and_pass();
  });
  stop.cancel();
}

SourceReader::~SourceReader() {
  reading_->is_abandoned = true;
  stop_listening();
}

void SourceReader::stop_listening() {
  if (listener_.is_open()) table_->run([this] { listener_ = {}; });
}

uint64_t SourceReader::steps() const {
  return reading_->steps;
}

bool SourceReader::wait(Duration at_most) {
  using enum Reading::Outcome;
  if (end_ == nullptr) return true;
  const bool has_ended = end_->wait(at_most);
  if (shares_descriptors_) return has_ended;
  if (has_ended) {
    // A path in /proc/thread-self exists only among the application's descriptors. And the
    // kernel passes none while this user has more in flight than `ulimit -n`.
    const bool is_missing = reading_->outcome == kNotOpened && reading_->error == ENOENT;
    if (!is_missing && reading_->outcome != kNotPassed) return true;
  } else {
    // One that does not begin is stuck on another file, which must not fail this one.
    waited_ += at_most;
    if (waited_ < kLongestReaderStart || reading_->is_claimed.exchange(true)) return false;
  }
  stop_listening();
  read_among_shared_descriptors();
  return false;
}

void SourceReader::read_among_shared_descriptors() {
  shares_descriptors_ = true;
  reading_->outcome = Reading::Outcome::kKilled;
  end_ = run_in_side_process(Descriptors::kShared,
                             [reading = reading_] { reading->outcome = reading->read_and_keep(); });
}

Result<Source> SourceReader::take() {
  using enum Reading::Outcome;
  const std::string trouble = "cannot read " + reading_->path;
  if (end_ == nullptr) {
    return Error{ErrorCode::kUnavailable, trouble +
                                              ": this process can start no thread for that; raise "
                                              "`ulimit -u`, or its cgroup's pids.max"};
  }
  switch (reading_->outcome) {
    case kNotOpened:
      return system_error(trouble, ErrorCode::kInvalid, reading_->error);
    case kNotRead:
      return system_error(trouble, ErrorCode::kStorage, reading_->error);
    case kWrongSize:
      return Error{ErrorCode::kStorage,
                   trouble + ": it changed while it was being read, or its size is not its length"};
    case kKilled:
    case kNotPassed:
      return Error{ErrorCode::kUnavailable, trouble + ": the process that read it was killed"};
    case kRead:
      break;
  }
  std::shared_ptr<const Attachment> file =
      shares_descriptors_ ? std::make_shared<AttachedDescriptor>(reading_->file) : receive_file();
  if (file == nullptr) return system_error(trouble, ErrorCode::kInvalid, EMFILE);
  return Source{std::move(file), reading_->stamp};
}

// Fails only for want of descriptors.
std::shared_ptr<const Attachment> SourceReader::receive_file() {
  return table_->keep([this] {
    const Descriptor link = accept_from(reading_->process, listener_);
    listener_ = {};
    std::array<char, 8> buffer;
    return receive_message(link.get(), buffer).attachment;
  });
}

}  // namespace weft::clients
