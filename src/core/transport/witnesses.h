#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "core/base/random.h"
#include "core/steering/planes.h"
#include "core/wire/packet.h"

namespace weft {

// A host tests its own link with echoes: packets to itself, by way of a switch. An IP network hands
// those back without their leaving the host. So there an echo is held until another host, a
// witness, has answered a packet of the same size and class.
class Witnesses {
 public:
  Witnesses(Planes& steering, Random& random) : steering_(steering), random_(random) {}

  // Returns the questions to send in place of `echo`. There are none if the host has only one peer,
  // which is then taken to be at fault: the echo should go as it is.
  std::vector<Packet> ask(const Packet& echo);

  // The echo that this answer sets free, if it is the first.
  std::optional<Packet> receive(const Packet& answer);

 private:
  struct Held {
    uint64_t token;
    Packet echo;
  };

  std::vector<HostId> choose(const Packet& echo);

  Planes& steering_;
  Random& random_;
  std::deque<Held> held_;  // The oldest first.
};

}  // namespace weft
