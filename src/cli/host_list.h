#pragma once

#include <string>
#include <vector>

#include "config/cluster.h"

namespace weft::cli {

// The machines that `weft init` is given.
struct HostList {
  // Each word is a name or an address, with an optional :PORT and then an optional @RACK.
  static Result<HostList> parse(const std::vector<std::string>& words, int port);

  // One host for each machine, on an IP network. Hosts are numbered rack by rack, as if every rack
  // were as large as the largest. Without racks, each `hosts_per_rack` in a row make one.
  struct Layout {
    Shape shape;
    Cabling cabling;            // Planned only if racks have names or differ in size.
    std::vector<NodeId> hosts;  // By machine.
  };
  Result<Layout> lay_out(int hosts_per_rack) const;

  std::vector<Address> addresses;
  std::vector<std::string> racks;  // By machine, or empty.
};

}  // namespace weft::cli
