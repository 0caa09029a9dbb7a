#pragma once

#include "lab/network/injected_fault.h"
#include "srv6/tc_filter.h"

// The BPF filters of kernel switches. All sit at the receiving end of a link, so that a packet has
// used the link's time before it is lost.
namespace weft {

// SRv6's uN: a switch that finds its own segment first shifts it out. Routes do the rest.
Result<Descriptor> load_shift_program(NodeId node);
srv6::TcFilter shift_filter(const std::string& port);

// Drops what the fault would, or for `degrade` only counts. It reads the clock for each packet, so
// the fault starts and ends on time however late its launcher wakes. `counters` is an array map,
// with the entries below.
Result<Descriptor> load_fault_program(const InjectedFault& injected, const Descriptor& counters);
srv6::TcFilter fault_filter(int id, Link link);

constexpr int packets_hit_entry(int id) {
  return 2 * id;
}
constexpr int data_packets_hit_entry(int id) {
  return 2 * id + 1;
}

}  // namespace weft
