#include "daemon/udp/udp_nic.h"

#include "config/key_watch.h"
#include "daemon/arrival_batch.h"
#include "daemon/udp/udp_link.h"
#include "io/clock.h"

namespace weft {
namespace {

// A fast sender can keep the socket from ever running dry, and acknowledgements must still leave.
constexpr int kMostReadsAtOnce = 4;

class UdpNic final : public Nic {
 public:
  UdpNic(EventLoop& loop, NodeId self, KeyWatch keys, UdpLink link, UdpNic* first_port)
      : loop_(loop),
        keys_(std::move(keys)),
        codec_(keys_.keys(), self, fresh_seed()),
        decoder_(first_port != nullptr ? first_port->codec_ : codec_),
        link_(std::move(link)),
        wake_on_arrival_(loop, link_.descriptor(), [](uint32_t) {}) {}

  void receive(const Receiver& receiver) override {
    keys_.refresh(codec_);
    const auto decode = [&](std::span<const std::byte> bytes, Instant arrived_at) {
      Packet packet;
      if (decoder_.decode(bytes, pool_.block(), packet) != Decoded::kAccepted) return;
      arrivals_.add({arrived_at, std::move(packet)});
    };
    for (int reads = 0; reads < kMostReadsAtOnce && link_.receive(loop_, pool_, decode); ++reads) {
      arrivals_.hand_to(receiver);
    }
  }

  Instant next_start(Instant ready_at) const override {
    return link_.is_blocked() ? kNever : std::max(ready_at, loop_.now());
  }

  void send(const Burst& burst, Instant start) override {
    burst.for_each_packet([&](const Packet& packet) {
      link_.enqueue(Frame::of(codec_.encode_header(packet), packet, start));
    });
  }

  Instant flush() override {
    link_.flush(loop_);
    return link_.next_flush(loop_.refresh_now());
  }

  int receive_capacity() const override { return link_.receive_capacity(); }
  Discards discards() const override { return link_.discards() += codec_.discards(); }

 private:
  EventLoop& loop_;
  KeyWatch keys_;
  Codec codec_;
  Codec& decoder_;  // The first port's, so that a packet cannot be replayed at another port.
  ReceivePool pool_;
  ArrivalBatch arrivals_;
  UdpLink link_;
  Watch wake_on_arrival_;
};

}  // namespace

Result<Nics> open_udp_nics(EventLoop& loop, const Cluster& cluster, NodeId self) {
  const Result<KeyWatch> keys = KeyWatch::start(cluster);
  if (!keys) return keys.error();
  if (const Status fits = check_mtu(cluster); !fits) return fits.error();
  Nics nics;
  UdpNic* first = nullptr;
  for (Port port = 0; port < cluster.settings().shape.planes; ++port) {
    Result<UdpLink> link = UdpLink::open(cluster, self, port);
    if (!link) return link.error();
    auto nic = std::make_unique<UdpNic>(loop, self, *keys, std::move(*link), first);
    if (port == 0) first = nic.get();
    nics.push_back(std::move(nic));
  }
  return nics;
}

}  // namespace weft
