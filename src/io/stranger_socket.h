#pragma once

#include <span>

#include "io/address.h"
#include "io/descriptor.h"

// A second queue on a UDP port, for senders that know no pass. Their flood then fills that queue
// alone, before any tag is checked, whatever addresses it comes from.
namespace weft {

// `known` is bound to `local`. The port stays closed to open_udp_socket().
Result<Descriptor> open_stranger_socket(const Descriptor& known, const Address& local,
                                        int buffer_bytes);

// From now on `known` gets only the datagrams that end in one of these, in network order.
Status expect_passes(const Descriptor& known, std::span<const uint64_t> passes);

}  // namespace weft
