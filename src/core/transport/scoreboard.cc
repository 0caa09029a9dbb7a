#include "core/transport/scoreboard.h"

#include <bit>
#include <utility>

namespace weft {
namespace {

constexpr size_t kRecordsWorthForgetting = 48;

}  // namespace

void Scoreboard::restart_at(uint64_t slot) {
  first_ = slot;
  entries_.clear();
  repeats_.clear();
  in_flight_ = arrived_beyond_gap_ = guesses_ = 0;
  in_plane_ = {};
  places_.resize(static_cast<size_t>(spines_ + 1) * planes_);
}

uint8_t Scoreboard::record_send(uint64_t slot, PathId path, Instant now) {
  const auto plane = static_cast<uint8_t>(plane_of_path(path, spines_, planes_));
  Entry sent{now, path, 0, State::kInFlight, plane};
  count_in_flight(sent, 1);
  record_of(path).last_slot = slot;
  first_with_last_slot_ = std::min(first_with_last_slot_, index_of(path));
  if (slot == next_new()) {
    entries_.push(sent);
    return 0;
  }
  repeats_.pop();
  if (is_guess(slot)) {
    guesses_ = open_guesses() + 1;
    guessed_at_ = now;
  }
  Entry& entry = entries_[slot - first_];
  sent.attempt = static_cast<uint8_t>(entry.attempt % Receipt::kLastAttempt + 1);
  entry = sent;
  return sent.attempt;
}

std::optional<Scoreboard::Sent> Scoreboard::take_last_on_a_path() {
  while (first_with_last_slot_ < places_.size()) {
    const uint16_t place = places_[first_with_last_slot_++];
    if (place == 0) continue;
    const uint64_t slot = std::exchange(records_[place - 1].last_slot, kNoSlot);
    if (!holds(slot)) continue;
    const Entry& entry = entries_[slot - first_];
    if (entry.state == State::kInFlight) return Sent{slot, entry.path, entry.attempt};
  }
  return std::nullopt;
}

void Scoreboard::take_back_repeats() {
  while (!repeats_.empty()) {
    const uint64_t slot = repeats_.pop();
    if (!needs_repeat(slot)) continue;
    entries_[slot - first_].state = State::kInFlight;
    count_in_flight(entries_[slot - first_], 1);
  }
}

void Scoreboard::apply(const Ack& ack) {
  for (const Receipt& receipt : ack.receipts) {
    const uint64_t last = receipt.slot + receipt.count - 1;
    if (receipt.of == Receipt::Of::kScout || receipt.of == Receipt::Of::kReference ||
        !holds(last)) {
      continue;
    }
    const Entry& entry = entries_[last - first_];
    if (entry.attempt != receipt.attempt || entry.path != receipt.path) {
      continue;
    }
    // A tail probe stands for a packet that left just after the one that it names.
    const Instant sent_at = entry.sent_at + Duration(receipt.of == Receipt::Of::kTailProbe ? 1 : 0);
    newest_arrived_ = std::max(newest_arrived_, sent_at);
    Instant& on_path = record_of(entry.path).newest_arrived;
    on_path = std::max(on_path, sent_at);
  }

  for (; first_ < ack.received && !entries_.empty(); ++first_) {
    mark_arrived(entries_.front());
    entries_.pop();
    --arrived_beyond_gap_;
  }
  first_ = std::max(first_, ack.received);
  if (records_.size() > kRecordsWorthForgetting + entries_.size()) forget_idle_paths();

  uint64_t base = ack.received / 8 * 8;
  for (std::byte byte : ack.bitmap) {
    for (auto bits = std::to_integer<unsigned>(byte); bits != 0; bits &= bits - 1) {
      const uint64_t slot = base + std::countr_zero(bits);
      if (holds(slot)) mark_arrived(entries_[slot - first_]);
    }
    base += 8;
  }
}

// A record matters only while a slot that took its path has yet to arrive.
void Scoreboard::forget_idle_paths() {
  const std::vector<uint16_t> places =
      std::exchange(places_, std::vector<uint16_t>(places_.size()));
  const std::vector<PathRecord> records = std::exchange(records_, {});
  records_.reserve(records.size());
  const auto keep = [&](size_t index) {
    if (places[index] != 0) record_at(index) = records[places[index] - 1];
  };
  for (size_t index = 0; index < entries_.size(); ++index) {
    if (entries_[index].state != State::kArrived) keep(index_of(entries_[index].path));
  }
  // The last slot of a path may since have gone again by another.
  for (size_t index = first_with_last_slot_; index < places.size(); ++index) {
    if (places[index] != 0 && holds(records[places[index] - 1].last_slot)) keep(index);
  }
}

void Scoreboard::mark_arrived(Entry& entry) {
  if (entry.state == State::kInFlight) count_in_flight(entry, -1);
  arrived_beyond_gap_ += entry.state != State::kArrived;
  entry.state = State::kArrived;
}

// Marks this slot, and those in flight that left with it by its path. Returns how many.
int Scoreboard::mark_run_for_repeat(uint64_t first) {
  const Entry run = entries_[first - first_];
  int packets = 0;
  for (uint64_t slot = first; holds(slot); ++slot, ++packets) {
    if (entries_[slot - first_] != run) break;
    mark_for_repeat(slot);
  }
  return packets;
}

void Scoreboard::mark_for_repeat(uint64_t slot) {
  entries_[slot - first_].state = State::kToRepeat;
  count_in_flight(entries_[slot - first_], -1);
  repeats_.push(slot);
}

}  // namespace weft
