// A stranger at a launcher's port, who may also echo what it is sent. Nothing may be believed.
#include <sys/socket.h>

#include "input.h"
#include "lab/testbed/channel.h"
#include "lab/testbed/messages.pb.h"

namespace weft {

void fuzz(Input input) {
  EventLoop loop;
  auto [ours, theirs] = std::move(*testbed::socket_pair());
  testbed::Channel channel(
      loop, std::move(ours), testbed::Channel::Side::kCalled, FabricKey{},
      {.received = [](const std::string&) { return true; }, .closed = [](const std::string&) {}});
  channel.send(testbed::AgentRequest{});
  for (int moves = 0; moves < 20 && !input.empty(); ++moves) {
    std::string bytes(input.text(input.below(64)));
    if (bytes.empty()) {
      bytes.resize(256);
      bytes.resize(std::max<ssize_t>(recv(theirs.get(), bytes.data(), 256, MSG_DONTWAIT), 0));
    }
    send(theirs.get(), bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    loop.run_once(loop.now());
    WEFT_CHECK(!channel.is_trusted());
  }
}

}  // namespace weft
