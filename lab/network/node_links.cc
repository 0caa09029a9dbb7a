#include "lab/network/node_links.h"

#include <iterator>

namespace weft {

NodeLinks::NodeLinks(const Settings& settings, NodeId self, uint64_t seed)
    : self_(self),
      background_(settings, self, seed),
      reaction_(settings.shape, self),
      light_(self),
      shape_(settings.shape),
      finest_bin_(16 * settings.packet_time()) {
  ports_.reserve(shape_.ports(self));
  for (Port port = 0; port < shape_.ports(self); ++port) {
    const uint64_t link_seed = mix(seed, mix(self.bits(), port));
    ports_.push_back({ShapedLink(settings.link_rate, background_.packet().size(), link_seed),
                      nullptr, LoadMeter(settings)});
  }
}

void NodeLinks::inject(int id, const Fault& fault, Instant origin) {
  add(id, fault, origin);
  spread_faults();
}

void NodeLinks::inject_all(std::span<const Fault> faults, Instant origin) {
  faults_.reserve(faults.size());
  for (int id = 0; id < std::ssize(faults); ++id) add(id, faults[id], origin);
  spread_faults();
}

void NodeLinks::add(int id, const Fault& fault, Instant origin) {
  std::erase_if(faults_, [id](const InjectedFault& known) { return known.id == id; });
  if (faults_.size() == kMostFaults) {
    faults_.erase(std::ranges::min_element(faults_, {}, &InjectedFault::until));
  }
  faults_.push_back(InjectedFault::of(id, fault, origin));
  if (fault.node.is_plane()) {
    faults_.back().first_leaf = shape_.leaf_at(fault.node.index(), 0);
    faults_.back().leaves = shape_.leaves;
  }
}

void NodeLinks::heal(int id, Instant now) {
  for (InjectedFault& injected : faults_) {
    if (injected.id == id) injected.until = std::min(injected.until, now);
  }
  spread_faults();
}

void NodeLinks::spread_faults() {
  for (Port port = 0; port < std::ssize(ports_); ++port) {
    const Link link = shape_.link_from(self_, port);
    InjectedFaults covering;
    std::ranges::copy_if(faults_, std::back_inserter(covering),
                         [link](const InjectedFault& injected) { return injected.covers(link); });
    ports_[port].link.set_faults(std::move(covering));
  }
  background_.set_faults(faults_);
  if (self_.is_host()) reaction_.set_faults(faults_);
  if (!self_.is_host() || shape_.planes > 1) light_.set_faults(faults_);
}

// Returns when the link is free of it.
Instant NodeLinks::send_background_until(Port port, Instant time) {
  for (Instant due; (due = background_.next_arrival()) <= time;) {
    ShapedLink& link = ports_[background_.take()].link;
    link.send(background_.packet(), std::max(due, link.free_at()));
  }
  return std::max(time, ports_[port].link.free_at());
}

LinkMeasures NodeLinks::measures(Instant now) {
  LinkMeasures all{.last_packet = reaction_.last_packet()};
  for (auto& [link, history, load] : ports_) {
    load.close_bins(now, link);
    all.merge({.packets_hit = link.packets_hit(),
               .data_packets_hit = link.data_packets_hit(),
               .longest_overload = load.longest_overload(),
               .peak_load = load.peak_load()});
  }
  return all;
}

}  // namespace weft
