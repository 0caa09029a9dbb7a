#include "daemon/native/transmitter.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <system_error>

#include "io/clock.h"

namespace weft {
namespace {

constexpr Duration kComplaintPeriod = 10s;

bool measures_delay(PacketKind kind) {
  return kind == PacketKind::kData || kind == PacketKind::kScout || kind == PacketKind::kReference;
}

}  // namespace

Transmitter::Transmitter(const Descriptor& socket, const FabricKey& key, NodeId self, bool groups)
    : socket_(socket), codec_(KeyRing::of(key), self, fresh_seed()), queue_(groups) {}

void Transmitter::push(std::span<Departure> departures) {
  const Instant now = clock_now();
  for (auto& [packet, at] : departures) {
    // The wait in our own queues is no sign of congestion, so the stamp says when that will end.
    if (measures_delay(packet.kind)) packet.sent_at = Timestamp::of(std::max(at, now));
    queue_.push(codec_.encode_own_header(packet), packet);
  }
}

bool Transmitter::flush() {
  if (const int refusal = queue_.flush(socket_); refusal != 0) complain(refusal);
  return queue_.empty();
}

// The interface was in order at the start, so somebody has changed it since. Sending resumes by
// itself once it has been mended.
void Transmitter::complain(int refusal) {
  const Instant now = clock_now();
  if (now < next_complaint_) return;
  next_complaint_ = now + kComplaintPeriod;
  spdlog::error(
      "event=cannot_send error=\"{}\" advice=\"the interface has lost its address, route or MTU; "
      "as root, run `weft setup` again\"",
      std::generic_category().message(refusal));
}

}  // namespace weft
