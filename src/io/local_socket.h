#pragma once

#include <filesystem>
#include <span>
#include <string_view>
#include <vector>

#include "core/base/result.h"
#include "io/descriptor.h"

// Unix sockets that keep message boundaries, pass descriptors and never block.
namespace weft::clients {

// The directory may have a path of any length. Replaces a socket left by an earlier process.
Result<Descriptor> listen_at(const std::filesystem::path& path);
Result<Descriptor> connect_to(const std::filesystem::path& path);

enum class Transfer { kDone, kLater, kClosed };

Transfer send_message(int socket, std::string_view message, int attachment = -1);

struct Received {
  Transfer transfer = Transfer::kClosed;  // Also for a message too long for the buffer.
  std::string_view message;
  Descriptor attachment;
  bool lost_attachment = false;     // One was sent, but this process may open no more.
  std::vector<Descriptor> surplus;  // Any that came after the first.
};
Received receive_message(int socket, std::span<char> buffer);

// The user at the other end, as the kernel vouches.
Result<uid_t> user_of_peer(int socket);

// Whether that is this process's own user, or root.
bool is_peer_trusted(int socket);

}  // namespace weft::clients
