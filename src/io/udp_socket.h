#pragma once

#include "io/address.h"
#include "io/descriptor.h"

namespace weft {

// A socket that never blocks, with buffers as large as the system allows up to `buffer_bytes`.
Result<Descriptor> open_udp_socket(const Address& local, int buffer_bytes);

// Returns whether the kernel took it.
bool set_socket_option(const Descriptor& socket, int level, int option, int value);

inline constexpr int kLinkBufferBytes = 4 << 20;

// How much a socket that asks for that can really hold, the kernel's own overhead included.
int granted_link_buffer();

// How many packets with such payloads can wait to be read.
int packets_held_by(const Descriptor& socket, int payload_bytes);

// Whether `count` ports from the address's own are free.
Status check_ports(const Address& first, int count);

}  // namespace weft
