#include "client/side_listener.h"

namespace weft::clients {
namespace {

Descriptor make_socket() {
  return Descriptor(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

}  // namespace

Descriptor SideAddress::listen() {
  Descriptor listener = make_socket();
  auto* const name = reinterpret_cast<sockaddr*>(&address);
  length = sizeof address;
  if (bind(listener.get(), name, sizeof(sa_family_t)) == 0 &&
      ::listen(listener.get(), SOMAXCONN) == 0 && getsockname(listener.get(), name, &length) == 0) {
    return listener;
  }
  length = 0;
  return {};
}

Descriptor SideAddress::connect() const {
  Descriptor link = make_socket();
  if (::connect(link.get(), reinterpret_cast<const sockaddr*>(&address), length) != 0) return {};
  return link;
}

Descriptor accept_from(pid_t process, const Descriptor& listener) {
  for (;;) {
    Descriptor link(accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    ucred peer{};
    socklen_t length = sizeof peer;
    if (getsockopt(link.get(), SOL_SOCKET, SO_PEERCRED, &peer, &length) != 0) return {};
    if (peer.pid == process) return link;
  }
}

}  // namespace weft::clients
