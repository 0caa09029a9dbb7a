// A peer without the key, at either end of a machine agent's connection. It sends any bytes, echoes
// what it is sent, replays an earlier connection, and speaks correct TLS under another key. None of
// its messages may be believed.
#include <sys/socket.h>

#include "input.h"
#include "lab/testbed/channel.h"
#include "lab/testbed/messages.pb.h"

namespace weft {
namespace {

using testbed::TlsSession;
using Side = TlsSession::Side;

constexpr std::string_view kEmptyMessage("\0\0\0\0", 4);

Side opposite(Side side) {
  return side == Side::kClient ? Side::kServer : Side::kClient;
}

std::string take(const Descriptor& socket) {
  std::string bytes(4096, '\0');
  bytes.resize(std::max<ssize_t>(recv(socket.get(), bytes.data(), bytes.size(), MSG_DONTWAIT), 0));
  return bytes;
}

// All that was sent to `listener` on a genuine connection, up to and including an empty message.
std::string record_connection(Side listener) {
  TlsSession ours(listener, FabricKey{});
  TlsSession theirs(opposite(listener), FabricKey{});
  theirs.encrypt(kEmptyMessage);
  std::string recording;
  for (std::string heard; heard != kEmptyMessage;) {
    std::string to_them;
    std::string to_us;
    ours.take_output(to_them);
    WEFT_CHECK(theirs.decrypt(to_them, heard).ok());
    theirs.take_output(to_us);
    WEFT_CHECK(ours.decrypt(to_us, heard).ok());
    recording += to_us;
  }
  return recording;
}

}  // namespace

void fuzz(Input input) {
  const Side side = input.below(2) == 0 ? Side::kServer : Side::kClient;
  std::string recording = record_connection(side);
  // Neither made-up nor replayed bytes can finish a handshake, whether or not the key is checked.
  TlsSession impostor(opposite(side), FabricKey{}.derive("another"));
  impostor.encrypt(kEmptyMessage);
  EventLoop loop;
  auto [ours, theirs] = std::move(*testbed::socket_pair());
  testbed::Channel channel(
      loop, std::move(ours), std::make_unique<TlsSession>(side, FabricKey{}),
      {.received = [](const std::string&) { return true; }, .closed = [](const std::string&) {}});
  channel.send(testbed::AgentRequest{});
  for (int moves = 0; moves < 20 && !input.empty(); ++moves) {
    std::string bytes;
    if (const auto move = input.below(4); move == 0) {
      bytes = input.text(input.below(64));
    } else if (move == 1) {
      bytes = take(theirs);
    } else if (move == 2) {
      std::string heard;
      std::ignore = impostor.decrypt(take(theirs), heard);
      WEFT_CHECK(heard.empty());
      impostor.take_output(bytes);
    } else {
      bytes = recording.substr(0, input.below(256));
      recording.erase(0, bytes.size());
    }
    send(theirs.get(), bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    loop.run_once(loop.now());
    WEFT_CHECK(!channel.is_trusted());
  }
}

}  // namespace weft
