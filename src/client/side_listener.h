#pragma once

#include <sys/socket.h>
#include <sys/un.h>

#include "io/descriptor.h"

namespace weft::clients {

// Where a thread or a side process that has none of our descriptors can reach us.
struct SideAddress {
  // The kernel chooses the address. If this fails, so does connect().
  Descriptor listen();

  Descriptor connect() const;  // It allocates nothing.

  sockaddr_un address{.sun_family = AF_UNIX};
  socklen_t length = 0;
};

// Any process can connect, so only that one is heard. It must have connected already.
Descriptor accept_from(pid_t process, const Descriptor& listener);

}  // namespace weft::clients
