#pragma once

#include <map>
#include <optional>
#include <set>
#include <tuple>
#include <vector>

#include "core/base/random.h"
#include "core/steering/planes.h"
#include "core/wire/packet.h"

namespace weft {

// Settles each Silence that lasts, whatever the traffic. Streams cannot: a short one ends before a
// long queue lets its scout through, and rare ones take long to prove anything.
//
// A check is two full-size packets of no stream, on one path: a reference, which goes by the
// priority class, and a scout. An answer to the scout ends the silence, however late it comes. An
// answer to the reference shows that the peer would have answered, and counts as a missing scout.
class SilenceChecks {
 public:
  SilenceChecks(const Timing& timing, Planes& steering, uint16_t bytes, uint64_t seed)
      : timing_(timing), steering_(steering), bytes_(bytes), random_(seed) {}

  // A scout to `peer` is missing on this path or, with kNoPath, in the whole plane.
  void watch(Port port, HostId peer, PathId path, Instant now);

  Instant deadline() const {
    return due_.empty() ? kNever : std::max(due_.begin()->first, rests_until_);
  }
  std::vector<Packet> take_due(Instant now);

  static bool is_check(const Packet& packet) {
    return packet.stream_id == 0 && packet.kind != PacketKind::kData;
  }
  // Returns the answer to its source, if one is due.
  std::optional<Packet> receive(const Packet& check, Instant now);

 private:
  // A path is the same for all hosts of its leaf, and a plane's way is to one host.
  using Subject = std::tuple<Port, PathId, int>;
  using Token = uint64_t;  // Drawn, so that no answer to an earlier watch passes for a new one.

  struct Watch {
    Subject subject;
    HostId peer = 0;
    int unanswered = 0;  // References in a row.
  };

  Silence* silence_of(const Watch& watch) const;
  PathId path_for(const Watch& watch) const;
  bool is_drained(const Watch& watch) const;

  const Timing& timing_;
  Planes& steering_;
  uint16_t bytes_;
  Random random_;
  std::map<Subject, Token> tokens_;
  std::map<Token, Watch> watches_;
  std::set<std::pair<Instant, Token>> due_;  // Each watch once.
  Instant rests_until_ = Instant::min();
};

}  // namespace weft
