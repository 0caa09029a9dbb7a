#pragma once

#include <chrono>
#include <cstdio>
#include <map>
#include <string>
#include <string_view>

#include "core/topology/node_id.h"

namespace weft {

// Writes raw IPv6 packets as pcapng, with an interface for each direction of a link. libpcap can
// read that format, but writes only the older one, which could not say where a packet was seen.
class PcapWriter {
 public:
  // Errors are left for the caller to find in `file`.
  explicit PcapWriter(std::FILE* file);

  // `bytes` is the start of a packet of `size` bytes.
  void write(Link link, std::chrono::nanoseconds unix_time, uint32_t size, std::string_view bytes);

 private:
  uint32_t interface_of(Link link);
  void write_block(uint32_t type, const std::string& body);

  std::FILE* file_;
  std::map<Link, uint32_t> interfaces_;
};

}  // namespace weft
