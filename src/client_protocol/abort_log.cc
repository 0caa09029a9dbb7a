#include "client_protocol/abort_log.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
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

// In place of an error's code. The key is then the transfer, and the reason is the file's name.
constexpr uint16_t kLeftSend = 0xffff;

// Likewise. The reason is then a PastSuccesses.
constexpr uint16_t kSuccesses = 0xfffe;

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

struct Record {
  GroupKey key{};
  std::vector<HostId> hosts;
  uint16_t code = 0;
  std::string reason;
};

std::optional<uint64_t> reserve(const Descriptor& log, uint64_t bytes, uint64_t ring_bytes) {
  // A store to a page for which there is no space would be a fatal signal.
  if (posix_fallocate(log.get(), 0, kWord) != 0) return std::nullopt;
  void* const count = mmap(nullptr, kWord, PROT_READ | PROT_WRITE, MAP_SHARED, log.get(), 0);
  if (count == MAP_FAILED) return std::nullopt;
  const uint64_t before = std::atomic_ref(*static_cast<uint64_t*>(count)).fetch_add(bytes);
  munmap(count, kWord);
  return kWord + before % ring_bytes;
}

std::string contents_of(const Descriptor& log) {
  struct stat status {};
  if (fstat(log.get(), &status) != 0) return {};
  std::string bytes(std::min<uint64_t>(status.st_size, kAbortLogBytes + kLongestRecord), '\0');
  bytes.resize(std::max<ssize_t>(pread(log.get(), bytes.data(), bytes.size(), 0), 0));
  return bytes;
}

std::string bytes_of(const Record& record) {
  const std::string reason = record.reason.substr(0, kLongestReason);
  std::string rest;
  for (const HostId host : record.hosts) rest += encode(host);
  rest += reason;
  Head head{.key = record.key,
            .hosts = static_cast<uint32_t>(record.hosts.size()),
            .code = record.code,
            .reason_bytes = static_cast<uint16_t>(reason.size()),
            .hash_of_rest = hash_of(rest)};
  head.checksum = head.expected_checksum();
  return encode(head, rest);
}

// By offset.
std::map<uint32_t, Record> read_records(std::string_view bytes) {
  std::map<uint32_t, Record> records;
  size_t hashed = 0;
  for (size_t at = kWord; at + sizeof(Head) <= bytes.size(); at += kWord) {
    std::string_view rest = bytes.substr(at);
    const Head head = *take<Head>(rest);
    if (head.checksum != head.expected_checksum()) continue;
    const size_t length = head.hosts * sizeof(HostId) + head.reason_bytes;
    if (length > rest.size()) continue;
    rest = rest.substr(0, length);
    // Honest records hardly overlap. A tenant's could, to keep the daemon hashing.
    hashed += length;
    if (hashed > 2 * bytes.size()) break;
    if (hash_of(rest) != head.hash_of_rest) continue;
    Record& record = records[at] = {.key = head.key, .code = head.code};
    while (record.hosts.size() < head.hosts) record.hosts.push_back(*take<HostId>(rest));
    record.reason = head.code == kSuccesses ? std::string(rest) : as_one_line(rest);
  }
  return records;
}

std::string record_of(const LoggedAbort& abort) {
  return bytes_of(
      {abort.key, abort.hosts, static_cast<uint16_t>(abort.error.code), abort.error.message});
}

LoggedAbort abort_in(Record record) {
  const auto code = std::min(record.code, static_cast<uint16_t>(ErrorCode::kStorage));
  return {record.key, std::move(record.hosts), {static_cast<ErrorCode>(code), record.reason}};
}

}  // namespace

uint32_t append_record(const Descriptor& log, std::string_view record, uint64_t ring_bytes) {
  const std::optional<uint64_t> at = reserve(log, round_up(record.size(), kWord), ring_bytes);
  return at && pwrite(log.get(), record.data(), record.size(), static_cast<off_t>(*at)) > 0 ? *at
                                                                                            : 0;
}

void append_abort(const Descriptor& log, const LoggedAbort& abort) {
  append_record(log, record_of(abort));
}

std::vector<LoggedAbort> read_aborts(const Descriptor& log) {
  std::vector<LoggedAbort> aborts;
  for (auto& [offset, record] : read_records(contents_of(log))) {
    if (record.code != kLeftSend) aborts.push_back(abort_in(std::move(record)));
  }
  return aborts;
}

std::string record_of(const LeftSend& send) {
  return bytes_of({{send.transfer, 0}, {send.receiver}, kLeftSend, send.name});
}

void erase_left_send(const Descriptor& log, const LogEntry& entry) {
  const uint32_t offset = entry.offset;
  Head head;
  std::ignore = pread(log.get(), &head, sizeof(head), offset);
  if (head.checksum != head.expected_checksum() || head.code != kLeftSend) return;
  if (entry.transfer.value_or(head.key[0]) != head.key[0]) return;
  head = {};
  std::ignore = pwrite(log.get(), &head, sizeof(head), offset);
}

std::map<uint32_t, LeftSend> read_left_sends(const Descriptor& log) {
  std::map<uint32_t, LeftSend> sends;
  for (const auto& [offset, record] : read_records(contents_of(log))) {
    if (record.code != kLeftSend || record.hosts.empty()) continue;
    sends[offset] = {record.key[0], record.hosts.front(), record.reason};
  }
  return sends;
}

std::string records_of(const SavedOutcomes& outcomes) {
  std::string records;
  const auto append = [&](std::string record) {
    record.resize(round_up(record.size(), kWord));
    if (records.size() + record.size() > kOutcomeLogBytes / 2) return false;
    records += record;
    return true;
  };
  const auto& [aborts, successes] = outcomes;
  for (auto abort = aborts.rbegin(); abort != aborts.rend(); ++abort) {
    if (!append(record_of(*abort))) break;
  }
  for (auto past = successes.rbegin(); past != successes.rend(); ++past) {
    if (!append(bytes_of({past->key, {}, kSuccesses, encode(*past)}))) break;
  }
  return records;
}

SavedOutcomes read_outcomes(std::string_view log, size_t most) {
  std::map<uint32_t, Record> records = read_records(log);
  const uint64_t end = kWord + take<uint64_t>(log).value_or(0) % kOutcomeLogBytes;
  SavedOutcomes outcomes;
  auto next = records.lower_bound(end);
  for (size_t left = std::min(most, records.size()); left > 0; --left) {
    next = std::prev(next == records.begin() ? records.end() : next);
    std::string_view reason = next->second.reason;
    if (next->second.code != kSuccesses) {
      outcomes.aborts.push_back(abort_in(std::move(next->second)));
    } else if (const std::optional<PastSuccesses> past = take<PastSuccesses>(reason)) {
      outcomes.successes.push_back(*past);
    }
  }
  return outcomes;
}

}  // namespace weft::clients
