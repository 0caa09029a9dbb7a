// Ethernet frames at an adapter's queue, from somebody without the key: genuine ones with changes.
#include <algorithm>
#include <vector>

#include "core/base/check.h"
#include "daemon/bypass/adapter_clock.h"
#include "daemon/bypass/ethernet.h"
#include "input.h"

namespace weft {
namespace {

constexpr NodeId kSender = NodeId::host(0);
constexpr NodeId kReceiver = NodeId::host(1);

// Whatever an adapter's clock does, a frame is dated within the time in which it must have come.
void check_stamps(Input& input) {
  bypass::AdapterClock clock;
  Instant now;
  for (size_t stamps = input.below(8); stamps > 0; --stamps) {
    const Instant empty_at = now + input.number<uint16_t>() * 10us;
    now = empty_at + input.number<uint8_t>() * 1us;
    const Instant time = clock.translate(input.number<uint64_t>(), empty_at, now);
    WEFT_CHECK(time > empty_at - 1ns && time < now + 1ns);
  }
}

}  // namespace

void fuzz(Input input) {
  const KeyRing keys = KeyRing::of({});
  Codec sender(keys, kSender, 0);
  Codec receiver(keys, kReceiver, 0);
  Packet genuine{.segments = {{kReceiver}}, .source = kSender, .destination = kReceiver};
  genuine.kind = static_cast<PacketKind>(input.below(kPacketKinds));
  genuine.lane = static_cast<uint8_t>(input.below(kLanesOnWire));
  const std::span body = input.bytes(input.below(200));
  genuine.length = static_cast<uint16_t>(body.size());
  genuine.payload = Payload::copy_of(body);
  std::vector<std::byte> original(bypass::frame_size(genuine));
  bypass::write_frame({}, genuine, sender, original.data());
  check_stamps(input);

  const auto lane = static_cast<int>(genuine.lane ^ input.below(2));
  std::vector frame = original;
  if (input.below(2) == 1) frame.resize(input.below(400));
  frame.shrink_to_fit();
  while (!input.empty() && !frame.empty()) {
    const size_t place = input.below(frame.size());
    frame[place] ^= input.number<std::byte>();
  }
  Packet packet;
  if (!bypass::read_frame(frame, nullptr, lane, receiver, packet)) {
    WEFT_CHECK(frame != original || lane != genuine.lane);
    WEFT_CHECK(receiver.discards().malformed + receiver.discards().bad_tags == 1);
    return;
  }
  constexpr size_t kOursAt = sizeof(bypass::EthernetHeader) + kIpv6Bytes + kUdpBytes;
  WEFT_CHECK(
      std::ranges::equal(std::span(frame).subspan(kOursAt), std::span(original).subspan(kOursAt)));
  WEFT_CHECK(lane == genuine.lane && packet.source == kSender &&
             std::ranges::equal(packet.body(), body));
  WEFT_CHECK(!bypass::read_frame(original, nullptr, lane, receiver, packet));
}

}  // namespace weft
