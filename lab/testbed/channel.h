#pragma once

#include <google/protobuf/message_lite.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "core/wire/fabric_key.h"
#include "io/event_loop.h"

namespace weft::testbed {

// Authenticated messages over a stream socket.
//
// Each end first sends a random challenge. Every message then carries an HMAC over both challenges,
// its direction, its number and its bytes, so that none can be forged, replayed or reflected.
class Channel {
 public:
  enum class Side : char { kCaller = 'c', kCalled = 's' };

  // Either may destroy the channel. A message that its handler returns false for closes it.
  struct Handlers {
    std::function<bool(const std::string& message)> received;
    std::function<void(const std::string& reason)> closed;
  };

  // The socket may still be connecting.
  Channel(EventLoop& loop, Descriptor socket, Side side, const FabricKey& key, Handlers handlers);

  // Never waits, and never calls a handler.
  void send(const google::protobuf::MessageLite& message);

  // Whether the other end has sent its challenge, and whether it has shown that it holds the key.
  bool has_answered() const { return session_.has_value(); }
  bool is_trusted() const { return received_ > 0; }

 private:
  void handle(uint32_t events);
  void take_challenge();
  bool deliver_one();
  void seal(const std::string& body);
  void flush();
  void close(const std::string& reason);
  std::string tag_of(Side sender, uint64_t number, std::string_view body) const;

  Descriptor socket_;
  std::optional<Watch> watch_;
  Side side_;
  FabricKey key_;
  Handlers handlers_;
  std::string challenge_;
  std::optional<FabricKey> session_;

  std::vector<std::string> held_;  // Until the other end's challenge has come.
  std::string incoming_;
  std::string outgoing_;
  bool waits_for_room_ = false;
  uint64_t sent_ = 0;
  uint64_t received_ = 0;
  std::shared_ptr<int> lifetime_ = std::make_shared<int>();
};

// Makes a handler of bytes from a handler of messages.
template <typename Message, typename Handler>
std::function<bool(const std::string&)> parsing(Handler handler) {
  return [handler](const std::string& bytes) {
    Message message;
    if (!message.ParseFromString(bytes)) return false;
    handler(message);
    return true;
  };
}

// Two connected stream sockets.
Result<std::pair<Descriptor, Descriptor>> socket_pair();

}  // namespace weft::testbed
