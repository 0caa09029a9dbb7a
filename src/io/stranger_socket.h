#pragma once

#include <span>

#include "io/address.h"
#include "io/descriptor.h"

// A second queue on a UDP port, for senders that are not expected. Their flood then fills that
// queue alone, before any tag is checked. A forged source address gets past this.
namespace weft {

// `known` is bound to `local`. The port stays closed to open_udp_socket().
Result<Descriptor> open_stranger_socket(const Descriptor& known, const Address& local,
                                        int buffer_bytes);

// From now on `known` gets the datagrams of these senders. If they are many and scattered, it also
// gets those of addresses that lie between them.
Status expect_senders(const Descriptor& known, std::span<const Address> senders);

}  // namespace weft
