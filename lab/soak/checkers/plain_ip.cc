#include "lab/soak/checker.h"

namespace weft::soak {
namespace {

// On switches that hash, hosts look for no link's fault, and fall silent when their work is over.
class PlainIp final : public Checker {
 public:
  explicit PlainIp(RunState& state) : Checker("plain IP", state) {}

  bool packet_sent(Link link, const Packet& packet, const Passage&, Instant now) override {
    if (!link.from.is_host()) return true;
    last_sent_at_ = now;
    last_sender_ = link.from;
    if (packet.kind == PacketKind::kProbe || packet.kind == PacketKind::kLossReport ||
        packet.kind == PacketKind::kNotice) {
      report_violation("{} sent a packet of kind {}, which is about links", link.from.name(),
                       static_cast<int>(packet.kind));
    }
    return true;
  }

  std::optional<std::string> awaited() override {
    if (state_.fabric.now() - last_sent_at_ > kRoundTripsOfQuiet * state_.plan.round_trip) {
      return {};
    }
    return fmt::format("{} still sends, long after all work has ended", last_sender_.name());
  }

 private:
  Instant last_sent_at_{};
  NodeId last_sender_;
};

}  // namespace

std::unique_ptr<Checker> check_plain_ip(RunState& state) {
  return std::make_unique<PlainIp>(state);
}

}  // namespace weft::soak
