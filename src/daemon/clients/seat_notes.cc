#include "daemon/clients/seat_notes.h"

#include <algorithm>
#include <atomic>

namespace weft::clients {

SeatNotes::SeatNotes(std::span<uint64_t> words) : words_(words) {
  for (uint64_t& word : words_) {
    const auto share = static_cast<UserId>(word >> 32);
    const auto kept = static_cast<uint32_t>(word);
    if (kept == 0 || shares_.contains(share) || vacant_ + kept > words_.size()) {
      word = 0;
      continue;
    }
    shares_[share] = {.kept = kept, .word = &word};
    vacant_ += kept;
  }
}

void SeatNotes::note_arrival(UserId share) {
  Seats& seats = shares_[share];
  if (seats.taken++ < seats.kept) --vacant_;
  write(share);
}

void SeatNotes::note_departure(UserId share) {
  Seats& seats = shares_.at(share);
  if (--seats.taken < seats.kept) ++vacant_;
  write(share);
}

size_t SeatNotes::kept_for(UserId share) const {
  const auto found = shares_.find(share);
  return found != shares_.end() ? found->second.kept : 0;
}

void SeatNotes::stop_keeping() {
  vacant_ = 0;
  for (auto next = shares_.begin(); next != shares_.end();) {
    auto& [share, seats] = *next++;
    seats.kept = 0;
    write(share);
  }
}

// Places that are kept are passed on, since this daemon too may end before their clients are back.
void SeatNotes::write(UserId share) {
  Seats& seats = shares_.at(share);
  if (seats.word == nullptr) {
    if (const auto empty = std::ranges::find(words_, 0); empty != words_.end()) {
      seats.word = &*empty;
    }
  }
  const uint32_t count = std::max(seats.taken, seats.kept);
  if (seats.word != nullptr) {
    std::atomic_ref<uint64_t>(*seats.word).store(count == 0 ? 0 : uint64_t{share} << 32 | count);
  }
  if (count == 0) shares_.erase(share);
}

}  // namespace weft::clients
