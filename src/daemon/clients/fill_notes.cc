#include "daemon/clients/fill_notes.h"

#include <algorithm>
#include <atomic>
#include <fstream>

namespace weft::clients {
namespace {

// The start of the kernel's boot id, which is drawn anew each time that the machine starts.
uint64_t read_boot_id() {
  uint64_t id = 0;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> std::hex >> id;
  return id;
}

}  // namespace

size_t FillNotes::words_for(size_t places) {
  return 1 + 2 * places;
}

FillNotes::FillNotes(std::span<uint64_t> words) {
  if (words.empty()) return;
  words_ = words.subspan(1);
  if (const uint64_t boot = read_boot_id(); words[0] != boot) {
    std::ranges::fill(words_, 0);
    std::atomic_ref<uint64_t>(words[0]).store(boot);
  }
  for (size_t place = places(); place-- > 0;) {
    if (!read(place)) empty_.push_back(place);
  }
}

size_t FillNotes::places() const {
  return words_.size() / 2;
}

std::optional<FillNotes::Note> FillNotes::read(size_t place) const {
  if (words_[2 * place] == 0) return std::nullopt;
  const uint64_t rest = words_[2 * place + 1];
  return Note{words_[2 * place], static_cast<UserId>(rest >> 32), static_cast<uint32_t>(rest)};
}

// The first word is written last, so that a daemon which is killed leaves no half of a note.
FillNotes::Place FillNotes::add(const Note& note) {
  if (empty_.empty()) return std::nullopt;
  const size_t place = empty_.back();
  empty_.pop_back();
  words_[2 * place + 1] = uint64_t{note.share} << 32 | note.piece;
  std::atomic_ref<uint64_t>(words_[2 * place]).store(note.memory);
  return place;
}

void FillNotes::erase(Place place) {
  if (!place) return;
  words_[2 * *place] = 0;
  empty_.push_back(*place);
}

}  // namespace weft::clients
