#include "core/base/record_table.h"

#include <algorithm>
#include <atomic>

#include "core/base/hash.h"

namespace weft {
namespace {

constexpr int kKindBits = 8;

// A disk that is full would otherwise be asked for room at every record.
constexpr size_t kRefusalsBetweenTries = 1024;

}  // namespace

RecordTable::RecordTable(std::span<uint64_t> words, uint64_t owner, Grow grow)
    : owner_(owner), grow_(std::move(grow)) {
  take_over(words);
}

void RecordTable::take_over(std::span<uint64_t> words) {
  if (words.size() <= words_.size()) return;
  const size_t known = std::exchange(words_, words).size() / kRowWords;
  for (auto row = static_cast<Row>(words.size() / kRowWords); row-- > known;) {
    if (is_in_use(row)) {
      last_serial_ = std::max(last_serial_, words_of(row)[1] >> kKindBits);
    } else {
      free_.push_back(row);
    }
  }
}

RecordTable::Row RecordTable::add(Kind kind, const void* record, size_t bytes) {
  if (free_.empty() && grow_ && !words_.empty() && words_.size() < kMostWords &&
      refusals_ % kRefusalsBetweenTries == 0) {
    take_over(grow_(2 * words_.size()));
  }
  if (free_.empty()) {
    ++refusals_;
    return kNoRow;
  }
  const Row row = free_.back();
  free_.pop_back();
  const std::span<uint64_t> words = words_of(row);
  words[1] = ++last_serial_ << kKindBits | static_cast<uint64_t>(kind);
  std::memcpy(&words[kHeadWords], record, bytes);
  words[0] = checksum(row);
  return row;
}

// It must not overtake the stores of a record that replaces this one.
void RecordTable::erase(Row row) {
  if (row == kNoRow) return;
  std::atomic_ref<uint64_t>(words_of(row)[0]).store(0, std::memory_order_release);
  free_.push_back(row);
}

std::vector<RecordTable::Row> RecordTable::rows_of(Kind kind) const {
  std::vector<Row> rows;
  for (Row row = 0; row < words_.size() / kRowWords; ++row) {
    if (static_cast<Kind>(words_of(row)[1]) == kind && is_in_use(row)) rows.push_back(row);
  }
  std::ranges::sort(rows, {}, [this](Row row) { return words_of(row)[1]; });
  return rows;
}

uint64_t RecordTable::checksum(Row row) const {
  const std::span<const uint64_t> rest = words_of(row).subspan(1);
  return hash_of({reinterpret_cast<const char*>(rest.data()), rest.size_bytes()}, owner_) | 1;
}

}  // namespace weft
