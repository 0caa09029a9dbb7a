#include "io/local_socket.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <array>
#include <cstring>

namespace weft::clients {
namespace {

using Attach = int (*)(int socket, const sockaddr* address, socklen_t length);

// A socket's address holds only 107 bytes, so a longer path goes through its open directory.
Result<Descriptor> open_socket(const std::filesystem::path& path, Attach attach) {
  sockaddr_un address{.sun_family = AF_UNIX};
  std::string name = path.string();
  Descriptor directory;
  if (name.size() >= sizeof address.sun_path) {
    directory = Descriptor(open(path.parent_path().c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
    if (!directory.is_open()) return system_error(path.native());
    name = fmt::format("/proc/self/fd/{}/{}", directory.get(), path.filename().string());
  }
  if (name.size() >= sizeof address.sun_path) {
    return system_error(path.native(), ErrorCode::kInvalid, ENAMETOOLONG);
  }
  name.copy(address.sun_path, name.size());
  Descriptor socket(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket.is_open() ||
      attach(socket.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0) {
    return system_error(path.native());
  }
  return socket;
}

Transfer transfer_after_error() {
  const bool passing = errno == EAGAIN || errno == EINTR || errno == ENOBUFS || errno == ENOMEM ||
                       errno == ETOOMANYREFS;
  return passing ? Transfer::kLater : Transfer::kClosed;
}

constexpr size_t kMostDescriptorsInMessage = 253;  // The kernel's SCM_MAX_FD.

template <size_t kDescriptors>
struct alignas(cmsghdr) Control {
  std::array<char, CMSG_SPACE(kDescriptors * sizeof(int))> bytes{};
};

}  // namespace

Result<Descriptor> listen_at(const std::filesystem::path& path) {
  unlink(path.c_str());
  Result<Descriptor> socket = open_socket(path, bind);
  if (socket && listen(socket->get(), SOMAXCONN) != 0) return system_error(path.native());
  return socket;
}

Result<Descriptor> connect_to(const std::filesystem::path& path) {
  return open_socket(path, connect);
}

Transfer send_message(int socket, std::string_view message, int attachment) {
  iovec bytes{const_cast<char*>(message.data()), message.size()};
  msghdr header{.msg_iov = &bytes, .msg_iovlen = 1};
  Control<1> control;
  if (attachment >= 0) {
    header.msg_control = control.bytes.data();
    header.msg_controllen = control.bytes.size();
    cmsghdr* rights = CMSG_FIRSTHDR(&header);
    rights->cmsg_len = CMSG_LEN(sizeof attachment);
    rights->cmsg_level = SOL_SOCKET;
    rights->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(rights), &attachment, sizeof attachment);
  }
  return sendmsg(socket, &header, MSG_NOSIGNAL) >= 0 ? Transfer::kDone : transfer_after_error();
}

Received receive_message(int socket, std::span<char> buffer) {
  iovec bytes{buffer.data(), buffer.size()};
  // The kernel would close, on this thread, any descriptor that it had no room for.
  Control<kMostDescriptorsInMessage> control;
  msghdr header{.msg_iov = &bytes,
                .msg_iovlen = 1,
                .msg_control = control.bytes.data(),
                .msg_controllen = control.bytes.size()};
  const ssize_t length = recvmsg(socket, &header, MSG_CMSG_CLOEXEC);
  if (length < 0) return {transfer_after_error()};

  Received received;
  const cmsghdr* rights = CMSG_FIRSTHDR(&header);
  if (rights != nullptr && rights->cmsg_type == SCM_RIGHTS) {
    for (size_t at = 0; CMSG_LEN(at + sizeof(int)) <= rights->cmsg_len; at += sizeof(int)) {
      int number = -1;
      std::memcpy(&number, CMSG_DATA(rights) + at, sizeof number);
      (at == 0 ? received.attachment : received.surplus.emplace_back()) = Descriptor(number);
    }
  }
  received.lost_attachment = !received.attachment.is_open() && (header.msg_flags & MSG_CTRUNC) != 0;
  if (length > 0 && (header.msg_flags & MSG_TRUNC) == 0) {
    received.transfer = Transfer::kDone;
    received.message = {buffer.data(), static_cast<size_t>(length)};
  }
  return received;
}

Result<uid_t> user_of_peer(int socket) {
  ucred peer{};
  socklen_t length = sizeof peer;
  if (getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &length) != 0) {
    return system_error("cannot tell who is at the other end of a local socket");
  }
  return peer.uid;
}

bool is_peer_trusted(int socket) {
  const Result<uid_t> user = user_of_peer(socket);
  return user && (*user == geteuid() || *user == 0);
}

}  // namespace weft::clients
