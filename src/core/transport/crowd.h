#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>

#include "core/base/time.h"

namespace weft {

// Counts what waits on one lane. Each waiting operation repeats its own opens and queries, and
// however many there are, these must take only a small part of the processor. So beyond a few, each
// adds to the pause of all. But a client never pauses for longer than if every other had as many as
// it has, so that one job's crowd does not slow another's repairs.
class Crowd {
 public:
  // Senders are counted apart, so that a lost open is repeated at once beside thousands whose peers
  // are late.
  enum Kind { kOperations, kQueriesInRound, kUnansweredSenders, kEarlySenders, kKinds };

  // Is counted as so many of one kind, or as nothing.
  class Member {
   public:
    Member(Crowd& crowd, uint64_t client, Kind kind, size_t count = 1)
        : crowd_(crowd), client_(client), count_(count) {
      move_to(kind);
    }
    Member(const Member&) = delete;
    Member& operator=(const Member&) = delete;
    ~Member() { move_to(std::nullopt); }

    void move_to(std::optional<Kind> kind) {
      if (kind == kind_) return;
      const auto own = crowd_.by_client_.try_emplace(client_).first;
      for (Counts* counts : {&crowd_.all_, &own->second}) {
        if (kind_) (*counts)[*kind_] -= count_;
        if (kind) (*counts)[*kind] += count_;
      }
      if (own->second == Counts{}) crowd_.by_client_.erase(own);
      kind_ = kind;
    }

    // For a sender. One operation bounds its own senders.
    Duration between_opens() const {
      if (!kind_) return {};
      return std::min(crowd_.pause(client_, *kind_), crowd_.between_looks(client_));
    }

   private:
    Crowd& crowd_;
    uint64_t client_;
    size_t count_;
    std::optional<Kind> kind_;
  };

  static constexpr size_t kFew = 256;

  // The link is offered for every packet. In a long line, whoever declines it after some others
  // have, for whatever reason, stands aside until those move on or something concerns it.
  static bool stands_aside(size_t in_line, int refusals_before) {
    return in_line > kFew && refusals_before >= 8;
  }

  Duration between_looks(uint64_t client) const {
    return pause(client, kOperations);
  }  // At a backlog.
  Duration between_queries(uint64_t client) const { return pause(client, kQueriesInRound); }

 private:
  using Counts = std::array<size_t, kKinds>;

  Duration pause(uint64_t client, Kind kind) const {
    if (all_[kind] <= kFew) return {};
    const auto own = by_client_.find(client);
    const size_t if_all_alike = own != by_client_.end() ? own->second[kind] * by_client_.size() : 0;
    return static_cast<int64_t>(std::clamp(if_all_alike, kFew, all_[kind]) - kFew) * 200us;
  }

  Counts all_{};
  std::map<uint64_t, Counts> by_client_;
};

}  // namespace weft
