#include "lab/soak/partitions.h"

#include <algorithm>

#include "lab/soak/checker.h"

namespace weft::soak {
namespace {

// Hosts ask less often the longer they wait, and links must be tested before they return. So a
// partition costs more time than it lasts, and one of half a timeout may run the timeout out.
constexpr double kShareOfATimeout = 0.5;
constexpr int kSamples = 128;

// The faults that are active at some moment between two times.
class Damage {
 public:
  Damage(const Shape& shape, std::span<const Fault> faults, Duration from, Duration until)
      : shape_(shape) {
    for (const Fault& fault : faults) {
      if (fault.at <= until && from < fault.until) faults_.push_back(&fault);
    }
  }

  // Adds the nodes at which the way from one host to another is cut, and says if there are any.
  bool cuts(HostId from, HostId to, std::set<NodeId>& culprits) const {
    std::set<NodeId> found;
    for (int plane = 0; plane < shape_.planes; ++plane) {
      if (!cuts_in(plane, from, to, found)) return false;
    }
    culprits.merge(found);
    return true;
  }

 private:
  bool cuts_in(int plane, HostId from, HostId to, std::set<NodeId>& culprits) const {
    const bool is_sender_away = is_away(plane, from, culprits);
    if (is_away(plane, to, culprits) || is_sender_away) return true;
    const LeafId near = shape_.leaf_of(from, plane);
    const LeafId far = shape_.leaf_of(to, plane);
    if (near == far) return false;
    for (int at = 0; at < shape_.spines; ++at) {
      const SpineId spine = shape_.spine_at(plane, at);
      if (!is_cut(Link::up(near, spine)) && !is_cut(Link::down(spine, far))) return false;
    }
    culprits.insert({NodeId::host(from), NodeId::host(to), NodeId::leaf(near), NodeId::leaf(far)});
    return true;
  }

  bool is_away(int plane, HostId host, std::set<NodeId>& culprits) const {
    const Link link{NodeId::host(host), NodeId::leaf(shape_.leaf_of(host, plane))};
    if (is_cut(link) || is_cut(link.reversed())) {
      culprits.insert({link.from, link.to});
      return true;
    }
    if (std::ranges::count(faults_, link.from, &Fault::node) == 0) return false;
    culprits.insert(link.from);
    return true;
  }

  // Light loss slows a link down, but never for a whole timeout.
  bool is_cut(Link link) const {
    return std::ranges::any_of(faults_, [link](const Fault* fault) {
      return harms(*fault, link) && (fault->share == 0 || fault->share >= 0.1);
    });
  }

  const Shape& shape_;
  std::vector<const Fault*> faults_;
};

}  // namespace

void Partitions::node_started(NodeId node, Instant now) {
  if (origin_ == kNever || !node.is_host()) return;
  if (!catching_up_.try_emplace(node.index(), faults_.size()).second) return;
  faults_.push_back({.kind = FaultKind::kPause, .node = node, .at = now - origin_});
}

void Partitions::look() {
  std::erase_if(catching_up_, [this](const auto& entry) {
    const Host* host = fabric_.host(entry.first).machine();
    if (host == nullptr || !host->is_ready()) return false;
    faults_[entry.second].until = fabric_.now() - origin_;
    return true;
  });
}

bool Partitions::were_ever_apart(HostId one, HostId other, Duration from, Duration until) const {
  const Damage damage(shape_, faults_, from, until);
  std::set<NodeId> culprits;
  return damage.cuts(one, other, culprits) || damage.cuts(other, one, culprits);
}

std::set<NodeId> Partitions::culprits_of_silence(std::span<const HostId> hosts, Duration timeout,
                                                 Duration now) const {
  std::set<NodeId> culprits;
  int split = 0;
  for (int sample = 0; sample < kSamples; ++sample) {
    const Duration time = now - timeout * sample / kSamples;
    const Damage damage(shape_, faults_, time, time);
    bool is_split = false;
    for (const HostId from : hosts) {
      for (const HostId to : hosts) is_split |= damage.cuts(from, to, culprits);
    }
    split += is_split;
  }
  if (split < kShareOfATimeout * kSamples) culprits.clear();
  return culprits;
}

}  // namespace weft::soak
