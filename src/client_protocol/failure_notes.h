#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <vector>

#include "client_protocol/protocol.h"
#include "client_protocol/slot.h"
#include "core/base/result.h"

namespace weft::clients {

// Which of a client's groups have failed, and why. It lies at the end of the client's memory, so
// that the library can tell the next daemon even of a failure that no operation has reported.
//
// A note never becomes false, since a group stays failed and a member's number is not used again.
class FailureNotes {
 public:
  static constexpr uint32_t kPlaces = 8192;  // No client may have more members.

  struct Failure {
    MemberNumber member = 0;
    Error error;
  };

  // By the daemon, which chooses the place.
  void write(uint32_t place, MemberNumber member, const Error& error);

  // How far the daemon may write for a client that has never had more members than this.
  static constexpr uint64_t bytes_for(size_t members) {
    return (std::min<size_t>(members, kPlaces) + 1) * sizeof(Note);
  }

  // By the library, while no daemon knows its members.
  std::vector<Failure> read() const;

 private:
  struct Note {
    std::atomic<MemberNumber> member;  // Zero while the rest is being written.
    ErrorCode code;
    std::array<char, 948> message;
  };

  std::atomic<uint32_t> places_used_;  // The pages of the others take no memory.
  std::array<Note, kPlaces> notes_;
};

inline constexpr uint64_t kFailureNotesBytes = 8 << 20;
inline constexpr uint64_t kFailureNotesOffset = kClientMemoryBytes - kFailureNotesBytes;
static_assert(sizeof(FailureNotes) <= kFailureNotesBytes);

}  // namespace weft::clients
