#include "daemon/clients/failure_log.h"

#include <cstring>

#include "client_protocol/protocol.h"
#include "core/base/hash.h"

namespace weft::clients {
namespace {

constexpr size_t kFrameWords = 2;

// Followed by the hosts, and then the message.
struct Head {
  GroupId group = 0;
  Instant until;
  UserId share = kOperator;
  uint32_t hosts = 0;
  uint32_t code = 0;
  int32_t culprit = -1;
};

size_t words_for(size_t bytes) {
  return kFrameWords + (bytes + sizeof(uint64_t) - 1) / sizeof(uint64_t);
}

std::string bytes_of(const FailureLog::Record& record) {
  const Error& error = record.error;
  std::string bytes = encode(Head{.group = record.group,
                                  .until = record.until,
                                  .share = record.share,
                                  .hosts = static_cast<uint32_t>(record.hosts.size()),
                                  .code = static_cast<uint32_t>(error.code),
                                  .culprit = error.culprit ? *error.culprit : -1});
  for (const HostId host : record.hosts) bytes += encode(host);
  return bytes + error.message;
}

std::optional<FailureLog::Record> parse(std::string_view bytes) {
  const std::optional<Head> head = take<Head>(bytes);
  if (!head) return std::nullopt;
  FailureLog::Record record{.group = head->group, .share = head->share, .until = head->until};
  while (record.hosts.size() < head->hosts) {
    const std::optional<HostId> host = take<HostId>(bytes);
    if (!host) return std::nullopt;
    record.hosts.push_back(*host);
  }
  record.error = {static_cast<ErrorCode>(head->code), std::string(bytes)};
  if (head->culprit >= 0) record.error.culprit = static_cast<HostId>(head->culprit);
  return record;
}

}  // namespace

void FailureLog::append(const Record& record, const IsNeeded& is_needed) {
  const std::string bytes = bytes_of(record);
  const size_t words = words_for(bytes.size());
  if (words >= words_.size()) return;
  if (end_ + words >= words_.size()) make_room(words, is_needed);
  words_[end_ + words] = 0;
  std::memcpy(&words_[end_ + kFrameWords], bytes.data(), bytes.size());
  words_[end_ + 1] = hash_of(bytes, self_);
  words_[end_] = bytes.size();
  end_ += words;
}

// Half of it must be free afterwards, or it would be read through for every few records.
void FailureLog::make_room(size_t words, const IsNeeded& is_needed) {
  std::vector<Record> needed = records();
  std::erase_if(needed, [&](const Record& record) { return is_needed && !is_needed(record); });
  for (const Record& record : needed) words += words_for(bytes_of(record).size());
  if (words > words_.size() / 2) {
    const auto larger =
        grow_ && words_.size() < kMostWords ? grow_(2 * words_.size()) : std::span<uint64_t>();
    if (larger.empty()) return clear();
    words_ = larger;
    return;
  }
  clear();
  for (const Record& record : needed) append(record);
}

void FailureLog::clear() {
  end_ = 0;
  if (!words_.empty()) words_[0] = 0;
}

std::vector<FailureLog::Record> FailureLog::records() const {
  std::vector<Record> records;
  for (std::span<const uint64_t> rest = words_; rest.size() > kFrameWords;) {
    const std::span<const uint64_t> body = rest.subspan(kFrameWords);
    if (rest[0] > body.size_bytes()) break;
    const std::string_view bytes(reinterpret_cast<const char*>(body.data()), rest[0]);
    std::optional<Record> record = rest[1] == hash_of(bytes, self_) ? parse(bytes) : std::nullopt;
    if (!record) break;
    records.push_back(std::move(*record));
    rest = rest.subspan(words_for(bytes.size()));
  }
  return records;
}

}  // namespace weft::clients
