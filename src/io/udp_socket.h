#pragma once

#include "io/address.h"
#include "io/descriptor.h"

namespace weft {

// A socket that never blocks, with buffers as large as the system allows up to `buffer_bytes`.
Result<Descriptor> open_udp_socket(const Address& local, int buffer_bytes);

// Returns whether the kernel took it.
bool set_socket_option(const Descriptor& socket, int level, int option, int value);

// A datagram that is too long for a link is then lost there, whatever ICMP has said before. Sent in
// fragments it would take several routes, and be lost with any of them.
void forbid_fragments(const Descriptor& socket);

// The MTU of the route to `remote`, as far as the kernel knows. 0 if there is no route.
int mtu_towards(const Address& remote);

// The bytes of IP's and UDP's headers.
inline int udp_overhead(int family) {
  return family == AF_INET ? 28 : 48;
}

inline constexpr int kLinkBufferBytes = 4 << 20;

// How much a socket that asks for that can really hold, the kernel's own overhead included.
int granted_link_buffer();

// How many packets with such payloads can wait to be read.
int packets_held_by(const Descriptor& socket, int payload_bytes);

// Whether `count` ports from the address's own are free.
Status check_ports(const Address& first, int count);

}  // namespace weft
