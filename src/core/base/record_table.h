#pragma once

#include <cstdint>
#include <cstring>
#include <functional>
#include <span>
#include <type_traits>
#include <utility>
#include <vector>

namespace weft {

// Small records in memory that outlives the daemon, which may be killed at any instruction. Each
// has a row with a checksum, so it is there whole or not at all.
//
// Nothing is synced, and a table may be full, old or missing. So a record must never become false,
// and its loss may cost time, but never a right answer.
class RecordTable {
 public:
  enum class Kind : uint8_t {
    kRank,
    kSuccesses,
    kFailure,
    kClient,
    kFilledPiece,
    kDeadLink,
    kIncarnation,
    kLatestDate
  };
  using Row = uint32_t;
  static constexpr Row kNoRow = UINT32_MAX;
  static constexpr size_t kRowWords = 8;
  static constexpr size_t kMostWords = kRowWords << 22;

  // Gives the same words followed by more, so many in all, or none if it cannot.
  using Grow = std::function<std::span<uint64_t>(size_t words)>;

  RecordTable() = default;  // Keeps nothing.

  // Only the records of the same `owner` count.
  RecordTable(std::span<uint64_t> words, uint64_t owner, Grow grow = {});

  // kNoRow if there is no room. A Record is plain bytes, and names its kind as `kKind`.
  template <typename Record>
  Row add(const Record& record) {
    static_assert(std::is_trivially_copyable_v<Record> && sizeof record <= kRecordBytes);
    return add(Record::kKind, &record, sizeof record);
  }

  void erase(Row row);

  // Either or both are there at every moment.
  template <typename Record>
  void replace(Row& row, const Record& record) {
    if (const Row added = add(record); added != kNoRow) erase(std::exchange(row, added));
  }

  // The oldest first.
  template <typename Record>
  std::vector<std::pair<Row, Record>> read() const {
    std::vector<std::pair<Row, Record>> records;
    for (const Row row : rows_of(Record::kKind)) {
      void* const record = &records.emplace_back(row, Record()).second;
      std::memcpy(record, &words_of(row)[kHeadWords], sizeof(Record));
    }
    return records;
  }

 private:
  // The checksum of the rest, and then a serial number above the kind.
  static constexpr size_t kHeadWords = 2;
  static constexpr size_t kRecordBytes = (kRowWords - kHeadWords) * sizeof(uint64_t);

  Row add(Kind kind, const void* record, size_t bytes);
  std::vector<Row> rows_of(Kind kind) const;
  void take_over(std::span<uint64_t> words);
  std::span<uint64_t> words_of(Row row) const { return words_.subspan(row * kRowWords, kRowWords); }
  uint64_t checksum(Row row) const;
  bool is_in_use(Row row) const {
    return words_of(row)[0] != 0 && words_of(row)[0] == checksum(row);
  }

  std::span<uint64_t> words_;
  uint64_t owner_ = 0;
  Grow grow_;
  size_t refusals_ = 0;
  uint64_t last_serial_ = 0;
  std::vector<Row> free_;
};

}  // namespace weft
