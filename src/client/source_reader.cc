#include "client/source_reader.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <array>
#include <atomic>

#include "client/source_closer.h"
#include "io/file_version.h"
#include "io/local_socket.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace weft::clients {
namespace {

constexpr off_t kChunkBytes = 128 << 10;
constexpr Duration kLongestStart = 500ms;

Descriptor make_socket() {
  return Descriptor(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

}  // namespace

// Its functions run in the side process.
struct SourceReader::Reading {
  enum class Outcome { kKilled, kNotOpened, kNotPassed, kNotRead, kWrongSize, kRead };

  Descriptor open_file() {
    Descriptor opened(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK | O_NOCTTY));
    error = opened.is_open() ? 0 : errno;
    mark_as_source(opened);
    ++steps;
    return opened;
  }

  Outcome read_and_pass() {
    // In a sandbox it may have the application's descriptors after all, and then must close none.
    if (fcntl(listener, F_GETFD) >= 0) return Outcome::kNotPassed;
    process = getpid();
    const Descriptor opened = open_file();
    if (!opened.is_open()) return Outcome::kNotOpened;
    const Descriptor link = make_socket();
    if (connect(link.get(), reinterpret_cast<sockaddr*>(&address), address_length) != 0 ||
        send_message(link.get(), "file", opened.get()) != Transfer::kDone) {
      return Outcome::kNotPassed;
    }
    path_hash = hash_path_of(opened.get());
    return take_stamp(opened.get());
  }

  Outcome read_and_keep() {
    *file = open_file();
    return file->is_open() ? take_stamp(file->get()) : Outcome::kNotOpened;
  }

  // The digest is that of File::digest(). It reads to the real end, since files such as those in
  // /proc hold more than their size says.
  Outcome take_stamp(int opened) {
    struct stat facts {};
    if (fstat(opened, &facts) != 0) return failed_read();
    stamp.version = version_of(facts);
    identity = {facts.st_dev, facts.st_ino};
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
  int listener = -1;
  sockaddr_un address{.sun_family = AF_UNIX};  // The listener's.
  socklen_t address_length = sizeof address;
  std::atomic<uint64_t> steps = 0;
  std::atomic<bool> is_claimed = false;  // By the first side process, or else against it.
  std::atomic<bool> is_abandoned = false;

  // For the application, once the side process has ended.
  Outcome outcome = Outcome::kKilled;
  int error = 0;
  pid_t process = 0;
  SourceStamp stamp;
  FileIdentity identity;
  size_t path_hash = 0;
  std::shared_ptr<Descriptor> file = make_source_descriptor();
};

SourceReader::SourceReader(std::string path)
    : reading_(std::make_shared<Reading>()), listener_(make_socket()) {
  reading_->path = std::move(path);
  reading_->listener = listener_.get();
  // With no name given, the kernel chooses one. If any of this fails, the file is not passed.
  auto* const address = reinterpret_cast<sockaddr*>(&reading_->address);
  if (bind(listener_.get(), address, sizeof(sa_family_t)) != 0 ||
      listen(listener_.get(), SOMAXCONN) != 0 ||
      getsockname(listener_.get(), address, &reading_->address_length) != 0) {
    reading_->address_length = 0;
  }
  end_ = run_in_side_process(Descriptors::kNone, [reading = reading_] {
    if (!reading->is_claimed.exchange(true)) reading->outcome = reading->read_and_pass();
  });
}

SourceReader::~SourceReader() {
  reading_->is_abandoned = true;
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
    // A path such as /proc/self/fd/7 exists only among the application's descriptors. And the
    // kernel passes none while this user has more in flight than `ulimit -n`.
    const bool is_missing = reading_->outcome == kNotOpened && reading_->error == ENOENT;
    if (!is_missing && reading_->outcome != kNotPassed) return true;
  } else {
    // One that does not begin is stuck on another file, which must not fail this one.
    waited_ += at_most;
    if (waited_ < kLongestStart || reading_->is_claimed.exchange(true)) return false;
  }
  shares_descriptors_ = true;
  listener_ = {};
  reading_->outcome = kKilled;
  end_ = run_in_side_process(Descriptors::kShared,
                             [reading = reading_] { reading->outcome = reading->read_and_keep(); });
  return false;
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
  if (!shares_descriptors_) *reading_->file = receive_file();
  if (!reading_->file->is_open()) return system_error(trouble, ErrorCode::kInvalid, EMFILE);
  return Source{reading_->file, reading_->stamp};
}

// Fails only for want of descriptors. Any process can connect, so only ours is heard.
Descriptor SourceReader::receive_file() {
  Descriptor kept = take_kept_source(reading_->identity, reading_->path_hash);
  if (kept.is_open()) return kept;
  for (;;) {
    const Descriptor link(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    ucred peer{};
    socklen_t length = sizeof peer;
    if (getsockopt(link.get(), SOL_SOCKET, SO_PEERCRED, &peer, &length) != 0) return {};
    if (peer.pid != reading_->process) continue;
    listener_ = {};
    std::array<char, 8> buffer;
    return receive_message(link.get(), buffer).attachment;
  }
}

}  // namespace weft::clients
