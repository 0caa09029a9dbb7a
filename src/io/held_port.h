#pragma once

#include <sys/socket.h>

#include "io/address.h"
#include "io/descriptor.h"

// Any user may bind a free port, and so keep a node that is down from starting. A socket with
// SO_REUSEPORT shares its port only with those of the same user, so an idle one keeps others out.
namespace weft {

// An idle socket of this type, which takes nothing that is meant for a node's. It is not open if
// the port cannot be had, and errno then says why.
Descriptor hold_port(const Address& local, int type);

// As bind(), and for a stream listen(). But a port that this user only holds counts as free, and
// may be held afterwards. After a failure the socket must be closed.
bool bind_beside_holder(const Descriptor& socket, const sockaddr* local, socklen_t size);

}  // namespace weft
