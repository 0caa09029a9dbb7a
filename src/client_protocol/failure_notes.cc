#include "client_protocol/failure_notes.h"

#include <algorithm>
#include <cstring>

namespace weft::clients {

void FailureNotes::write(uint32_t place, MemberNumber member, const Error& error) {
  if (place >= kPlaces) return;
  Note& note = notes_[place];
  note.member = 0;
  note.code = error.code;
  note.message[error.message.copy(note.message.data(), note.message.size() - 1)] = '\0';
  note.member = member;
  places_used_ = std::max(places_used_.load(), place + 1);
}

std::vector<FailureNotes::Failure> FailureNotes::read() const {
  std::vector<Failure> failures;
  for (const Note& note : std::span(notes_).first(std::min(places_used_.load(), kPlaces))) {
    const MemberNumber member = note.member;
    if (member == 0) continue;
    const size_t length = strnlen(note.message.data(), note.message.size());
    failures.push_back({member, {note.code, std::string(note.message.data(), length)}});
  }
  return failures;
}

}  // namespace weft::clients
