#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "core/collective/sliced/balance.h"
#include "core/collective/sliced/sliced_call.h"

namespace weft {

// One record of a host's log, as it lies in scratch and in a packet.
struct Decisions {
  static constexpr int kMostBlocks = 7;

  Standing standing;  // Of its writer.

  // The writer's next so many blocks go to these workers.
  ByDuty<uint8_t> blocks{};
  ByDuty<std::array<uint8_t, kMostBlocks>> workers{};
};
static_assert(sizeof(Decisions) == 40);

// This host's log and those of its partners. Each has one writer, and reaches that one's partners
// by ordinary streams, so it is as reliable as the data and outlasts a restart in the same way.
// They are the first streams of their lane.
class DecisionLogs {
 public:
  // Of one log. Each record but the first decides something.
  static uint64_t bytes_for(int slices) {
    return (1 + kDuties.size() * slices) * sizeof(Decisions);
  }

  // The logs lie `at` that offset of the records.
  DecisionLogs(Builder& builder, const SlicedCall& call, int lane, int slices, uint64_t at);

  // The partner whose log an incoming stream is.
  std::optional<int> writer_of(int incoming) const {
    const int writer = incoming - logs_.front().inlet.index;
    return writer < std::ssize(logs_) ? std::optional(writer) : std::nullopt;
  }
  bool is_log(int outgoing) const { return outgoing <= outlets_.back().index; }

  // A partner's next record, once it has been saved.
  std::optional<Decisions> take(int partner, Storage& storage);

  // The record that was taken last is that partner's last.
  void close(int partner);

  // Only when all of this host's earlier records have been taken.
  bool may_write() const { return !is_writing_; }
  bool has_written() const { return is_writing_ || logs_[own_].taken > 0; }
  bool has_saved_any(const Storage& storage) const;
  void write(const Decisions& record, Storage& storage);

 private:
  struct Log {
    Inlet inlet;  // For this host's own it is local work, which only saves how long the log is.
    Place place;
    uint64_t taken = 0;
    uint64_t room = 0;  // The records that its stream has ranges for.
  };

  void make_room_ahead(Log& log);
  void save_and_send(Place record);

  Builder& builder_;
  int own_;
  uint64_t most_records_;
  std::vector<Log> logs_;
  std::vector<Outlet> outlets_;
  bool is_writing_ = false;
};

}  // namespace weft
