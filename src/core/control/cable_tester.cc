#include "core/control/cable_tester.h"

#include <algorithm>
#include <array>

#include "core/control/messages.pb.h"
#include "core/wire/health_messages.h"

namespace weft {
namespace {

// For each port and order. The probes come back together, and must fit in a queue beside a job's
// data. Only a rack with few hosts and many spines needs more.
constexpr int kMostTestsAtOnce = 32;

}  // namespace

// kNoPort unless the cable is this host's own, or an uplink of one of its leaves.
Port CableTester::port_for(Link cable) const {
  const bool is_own = settings_.shape.contains(cable) && (cable.to == self_ || cable.to.is_spine());
  return is_own ? settings_.shape.port_towards(self_, cable.from) : kNoPort;
}

void CableTester::take_order(const pb::CableTest& order, pb::CableTest& passed) {
  if (std::exchange(test_id_, order.id()) != order.id()) cables_.clear();
  passed.set_id(test_id_);
  std::vector<Link> owed;
  for (const uint32_t bits : order.cables()) {
    const Link cable = Link::from_bits(bits);
    if (port_for(cable) == kNoPort) continue;
    if (cables_[cable].has_passed) {
      passed.add_cables(bits);
    } else {
      owed.push_back(cable);
    }
  }
  // Cables that never pass must not keep the others from their turn.
  std::ranges::stable_sort(owed, {}, [this](Link cable) { return cables_[cable].last_order; });
  ++orders_;
  unsent_.clear();
  std::array<int, kMostPorts> tests{};
  for (const Link cable : owed) {
    if (++tests[port_for(cable)] > kMostTestsAtOnce) continue;
    cables_[cable].last_order = orders_;
    unsent_.push_back(cable);
  }
}

std::optional<Packet> CableTester::take_unsent(Port port) {
  const auto next = std::ranges::find(unsent_, port, [this](Link one) { return port_for(one); });
  if (next == unsent_.end()) return std::nullopt;
  const Link cable = *next;
  unsent_.erase(next);
  const SegmentList loop = cable.to == self_
                               ? SegmentList{{cable.from, self_}}
                               : SegmentList{{cable.from, cable.to, cable.from, self_}};
  Packet test = make_probe(self_, loop, test_id_, cable.bits(), settings_.payload_bytes);
  test.wants_ack = true;
  test.traffic_class = kDataDscp << 2;
  return test;
}

void CableTester::receive(const Packet& test) {
  if (test.source != self_ || test.stream_id != test_id_) return;
  const auto found = cables_.find(Link::from_bits(static_cast<uint32_t>(test.offset)));
  if (found != cables_.end()) found->second.has_passed = true;
}

}  // namespace weft
