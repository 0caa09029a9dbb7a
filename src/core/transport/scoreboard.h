#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "core/base/ring.h"
#include "core/wire/messages.h"

namespace weft {

// A sender's record of the slots between the receiver's last gapless one and the last one sent:
// which are in flight, which have arrived, and which must go again.
class Scoreboard {
 public:
  explicit Scoreboard(int spines, int planes = 1) : spines_(spines), planes_(planes) {}

  // Forgets everything, and goes on from `slot`.
  void restart_at(uint64_t slot);

  uint64_t next_new() const { return first_ + entries_.size(); }
  int in_flight() const { return in_flight_; }
  using ByPlane = std::array<int, kMostPorts>;
  const ByPlane& in_flight_by_plane() const { return in_plane_; }

  // Of the latest packet with a slot that has not arrived.
  int plane_of(uint64_t slot) const { return entries_[slot - first_].plane; }

  // All slots that are known to have arrived, those beyond a gap included.
  uint64_t arrived() const { return first_ + arrived_beyond_gap_; }

  // The slot that most needs to go again, if any does.
  std::optional<uint64_t> next_repeat() {
    while (!repeats_.empty() && !needs_repeat(repeats_.front())) repeats_.pop();
    return repeats_.empty() ? std::nullopt : std::optional(repeats_.front());
  }

  // A repeat is a guess if nothing that was sent after the packet is known to have arrived. Only an
  // open has then passed it, and it may still be in the last hop's queue.
  bool is_guess(uint64_t slot) const { return entries_[slot - first_].sent_at >= newest_arrived_; }

  // Those that may still be in that queue themselves.
  int open_guesses() const { return guessed_at_ > newest_arrived_ ? guesses_ : 0; }

  // `slot` is next_repeat() or next_new(). Returns how often it was sent before.
  uint8_t record_send(uint64_t slot, PathId path, Instant now);

  struct Sent {
    uint64_t slot;
    PathId path;
    uint8_t attempt;
  };
  // A packet in flight that no other has followed on its path. Each is returned once.
  std::optional<Sent> take_last_on_a_path();

  // Only while some slot that was sent has not arrived.
  Sent first_missing() const {
    size_t index = 0;
    while (entries_[index].state == State::kArrived) ++index;
    return {first_ + index, entries_[index].path, entries_[index].attempt};
  }
  bool has_arrived(uint64_t slot) const {
    return slot < first_ || (holds(slot) && entries_[slot - first_].state == State::kArrived);
  }

  // Whether the packet of this receipt had been declared lost. To be asked before apply().
  bool had_given_up(const Receipt& receipt) const {
    if (!holds(receipt.slot)) return false;
    const Entry& entry = entries_[receipt.slot - first_];
    return entry.state == State::kToRepeat || entry.attempt != receipt.attempt;
  }

  // Holds all that waits to go again to be in flight after all.
  void take_back_repeats();

  void apply(const Ack& ack);

  // An open that was sent at this time has been answered.
  void record_answer(Instant sent_at) { answered_ = std::max(answered_, sent_at); }

  struct Loss {
    PathId path = kNoPath;
    Duration overdue{};  // Zero unless the packets might still come.
    int packets = 0;
  };

  // Declares lost each packet that was overtaken on its own path, or by more than
  // `allowance(path)` on any other, and calls `on_loss(loss)` once for those of each run.
  // Only the times of sending are compared, so a stall at either end,
  // which delays everything alike, loses nothing. An open passes the last hop's queue, so its
  // answer counts for `answer_allowance` less.
  template <typename Allowance, typename OnLoss>
  void find_losses(Allowance allowance, Duration answer_allowance, OnLoss on_loss) {
    const Instant newest = std::max(newest_arrived_, answered_ - answer_allowance);
    for (size_t index = 0; index < entries_.size(); ++index) {
      Entry& entry = entries_[index];
      if (entry.attempt == 0 && entry.sent_at >= newest) break;
      if (entry.state != State::kInFlight) continue;
      const bool is_overtaken = entry.sent_at < record_of(entry.path).newest_arrived;
      if (is_overtaken || newest - entry.sent_at > allowance(entry.path)) {
        on_loss(Loss{entry.path, is_overtaken ? Duration() : newest - entry.sent_at,
                     mark_run_for_repeat(first_ + index)});
      }
    }
  }

  void prefetch() const {
    entries_.prefetch();
    fetch_ahead(places_);
    fetch_ahead(records_);
  }

 private:
  static constexpr uint64_t kNoSlot = UINT64_MAX;

  enum class State : uint8_t { kInFlight, kArrived, kToRepeat };

  struct Entry {
    Instant sent_at;
    PathId path;
    uint8_t attempt;
    State state;
    uint8_t plane;

    bool operator==(const Entry&) const = default;
  };

  bool holds(uint64_t slot) const { return slot - first_ < entries_.size(); }
  bool needs_repeat(uint64_t slot) const {
    return holds(slot) && entries_[slot - first_].state == State::kToRepeat;
  }
  struct PathRecord {
    Instant newest_arrived;
    uint64_t last_slot = kNoSlot;
  };
  size_t index_of(PathId path) const {
    return is_within_rack(path) ? places_.size() - 1 - (kNoPath - path) : path;
  }
  PathRecord& record_of(PathId path) { return record_at(index_of(path)); }
  PathRecord& record_at(size_t index) {
    uint16_t& place = places_[index];
    if (place == 0) {
      records_.emplace_back();
      place = static_cast<uint16_t>(records_.size());
    }
    return records_[place - 1];
  }
  void count_in_flight(const Entry& entry, int packets) {
    in_flight_ += packets;
    in_plane_[entry.plane] += packets;
  }
  void forget_idle_paths();
  void mark_arrived(Entry& entry);
  void mark_for_repeat(uint64_t slot);
  int mark_run_for_repeat(uint64_t first);

  int spines_;  // In each plane.
  int planes_;
  uint64_t first_ = 0;
  Ring<Entry> entries_;
  Ring<uint64_t> repeats_;
  int in_flight_ = 0;
  ByPlane in_plane_{};
  int arrived_beyond_gap_ = 0;

  // When the latest-sent packet that is known to have arrived whole was sent.
  Instant newest_arrived_;

  // Most streams have far fewer packets in flight than there are paths. So only the paths that have
  // lately been used have records.
  std::vector<PathRecord> records_;
  std::vector<uint16_t> places_;     // By path, those within a rack last: of its record, from 1.
  size_t first_with_last_slot_ = 0;  // In those. No path before it has one.

  Instant answered_;

  int guesses_ = 0;
  Instant guessed_at_;  // When the last of them was sent.
};

}  // namespace weft
