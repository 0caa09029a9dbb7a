#pragma once

#include <cstdint>
#include <span>

#include "core/base/random.h"
#include "core/transport/request.h"

namespace weft {

// The latest operations that succeeded here, in a ring of memory that outlives the daemon.
//
// A peer that missed the last acknowledgement asks again. If the ranks have exited by then, and the
// daemon has restarted, nothing else knows the answer. An entry never becomes false, so an old or
// an empty log is safe: it can only leave that peer to time out.
//
// An entry answers for one host's number, so a host that has moved finds its log empty.
class SuccessLog {
 public:
  static constexpr size_t words_for(size_t entries) { return 1 + entries * kEntryWords; }

  SuccessLog() = default;
  SuccessLog(std::span<uint64_t> words, HostId self) : words_(words), self_(self) {}

  void append(const OperationId& id, Incarnation incarnation) {
    if (capacity() == 0) return;
    const std::span<uint64_t> words = entry(appended()++);
    words[0] = id.group;
    words[1] = id.sequence;
    words[2] = incarnation;
    words[3] = checksum(words);
  }

  // Calls `visit(id, incarnation)`, the oldest first. Leaves out an entry that a crash has torn.
  template <typename Visit>
  void for_each(Visit visit) const {
    for (size_t age = 0; age < capacity(); ++age) {
      const std::span<uint64_t> words = entry(appended() + age);
      if (words[3] == checksum(words)) visit(OperationId{words[0], words[1]}, words[2]);
    }
  }

 private:
  static constexpr size_t kEntryWords = 4;

  uint64_t checksum(std::span<const uint64_t> entry) const {
    return mix(mix(entry[0], entry[1]), mix(entry[2], self_)) | 1;
  }
  size_t capacity() const { return words_.empty() ? 0 : (words_.size() - 1) / kEntryWords; }
  uint64_t& appended() const { return words_[0]; }
  std::span<uint64_t> entry(uint64_t number) const {
    return words_.subspan(1 + number % capacity() * kEntryWords, kEntryWords);
  }

  std::span<uint64_t> words_;
  HostId self_ = 0;
};

}  // namespace weft
