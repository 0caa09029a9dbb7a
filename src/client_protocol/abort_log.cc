#include "client_protocol/abort_log.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>

#include "core/base/hash.h"
#include "core/base/random.h"
#include "core/base/rounding.h"
#include "core/base/text.h"

namespace weft::clients {
namespace {

// The file's first word counts the bytes that were ever appended. Records begin at whole words, and
// the last may reach beyond the ring's end.
constexpr uint64_t kWord = sizeof(uint64_t);
constexpr uint64_t kLongestRecord = 256 << 10;

// Followed by the hosts, and then the reason.
struct Head {
  GroupKey key{};
  uint32_t hosts = 0;
  uint16_t code = 0;
  uint16_t reason_bytes = 0;
  uint64_t hash_of_rest = 0;
  uint64_t checksum = 0;  // By this a reader finds a record among the remains of older ones.

  uint64_t expected_checksum() const {
    return mix(mix(mix(key[0], key[1]), mix(hosts, code)), mix(reason_bytes, hash_of_rest)) | 1;
  }
};

std::optional<uint64_t> reserve(const Descriptor& log, uint64_t bytes) {
  // A store to a page for which there is no space would be a fatal signal.
  if (posix_fallocate(log.get(), 0, kWord) != 0) return std::nullopt;
  void* const count = mmap(nullptr, kWord, PROT_READ | PROT_WRITE, MAP_SHARED, log.get(), 0);
  if (count == MAP_FAILED) return std::nullopt;
  const uint64_t before = std::atomic_ref(*static_cast<uint64_t*>(count)).fetch_add(bytes);
  munmap(count, kWord);
  return kWord + before % kAbortLogBytes;
}

std::string contents_of(const Descriptor& log) {
  struct stat status {};
  if (fstat(log.get(), &status) != 0) return {};
  std::string bytes(std::min<uint64_t>(status.st_size, kAbortLogBytes + kLongestRecord), '\0');
  bytes.resize(std::max<ssize_t>(pread(log.get(), bytes.data(), bytes.size(), 0), 0));
  return bytes;
}

}  // namespace

void append_abort(const Descriptor& log, const LoggedAbort& abort) {
  const std::string reason = abort.error.message.substr(0, kLongestReason);
  std::string rest;
  for (const HostId host : abort.hosts) rest += encode(host);
  rest += reason;
  Head head{.key = abort.key,
            .hosts = static_cast<uint32_t>(abort.hosts.size()),
            .code = static_cast<uint16_t>(abort.error.code),
            .reason_bytes = static_cast<uint16_t>(reason.size()),
            .hash_of_rest = hash_of(rest)};
  head.checksum = head.expected_checksum();
  const std::string record = encode(head, rest);
  if (const std::optional<uint64_t> at = reserve(log, round_up(record.size(), kWord))) {
    std::ignore = pwrite(log.get(), record.data(), record.size(), static_cast<off_t>(*at));
  }
}

std::vector<LoggedAbort> read_aborts(const Descriptor& log) {
  std::vector<LoggedAbort> aborts;
  const std::string bytes = contents_of(log);
  size_t hashed = 0;
  for (size_t at = kWord; at + sizeof(Head) <= bytes.size(); at += kWord) {
    std::string_view rest = std::string_view(bytes).substr(at);
    const Head head = *take<Head>(rest);
    if (head.checksum != head.expected_checksum()) continue;
    const size_t length = head.hosts * sizeof(HostId) + head.reason_bytes;
    if (length > rest.size()) continue;
    rest = rest.substr(0, length);
    // Honest records hardly overlap. A tenant's could, to keep the daemon hashing.
    hashed += length;
    if (hashed > 2 * bytes.size()) break;
    if (hash_of(rest) != head.hash_of_rest) continue;
    LoggedAbort& abort = aborts.emplace_back(LoggedAbort{.key = head.key});
    while (abort.hosts.size() < head.hosts) abort.hosts.push_back(*take<HostId>(rest));
    const auto code = std::min(head.code, static_cast<uint16_t>(ErrorCode::kStorage));
    abort.error = {static_cast<ErrorCode>(code), as_one_line(rest)};
  }
  return aborts;
}

}  // namespace weft::clients
