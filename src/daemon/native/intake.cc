#include "daemon/native/intake.h"

#include <algorithm>

#include "io/clock.h"
#include "srv6/addresses.h"

namespace weft {

Intake::Intake(const Descriptor& socket, const FabricKey& key, NodeId self)
    : socket_(socket), self_(self), codec_(KeyRing::of(key), self, fresh_seed()) {}

void Intake::read(Arrivals& arrivals) {
  arrivals.authentic.clear();
  arrivals.rejected = 0;
  const std::span messages = arrivals.raw.read(socket_);
  for (const ReceiveBatch::Message& message : messages) check(message, arrivals);
  arrivals.socket_may_hold_more = messages.size() == ReceiveBatch::kMostMessages;
}

void Intake::check(const ReceiveBatch::Message& message, Arrivals& arrivals) {
  const std::optional<NodeId> source = srv6::node_at(message.from);
  // Packets that different processors took in may be stamped a little out of order.
  last_arrival_ = std::max(last_arrival_, message.arrived_at);
  std::span rest = message.bytes;
  do {
    const size_t size = std::min(message.each, rest.size());
    Packet packet{.segments = {{self_}}, .hop_limit = static_cast<uint8_t>(message.hop_limit)};
    if (source && codec_.decode_datagram(*source, rest.first(size), packet) == Decoded::kAccepted) {
      arrivals.authentic.push_back({std::move(packet), last_arrival_});
    } else {
      ++arrivals.rejected;
    }
    rest = rest.subspan(size);
  } while (!rest.empty());
}

}  // namespace weft
