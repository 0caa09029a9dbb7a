#pragma once

#include <google/protobuf/message_lite.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "io/event_loop.h"
#include "lab/testbed/tls_session.h"

namespace weft::testbed {

// Protobuf messages over a stream socket, each preceded by its length.
class Channel {
 public:
  // Either handler may destroy the channel. If `received` returns false, the channel closes.
  struct Handlers {
    std::function<bool(const std::string& message)> received;
    std::function<void(const std::string& reason)> closed;
  };

  // The socket may still be connecting. `tls` may be null only for a socket_pair(), which no other
  // process can reach.
  Channel(EventLoop& loop, Descriptor socket, std::unique_ptr<TlsSession> tls, Handlers handlers);

  // Never waits, and never calls a handler.
  void send(const google::protobuf::MessageLite& message);

  // Whether any bytes have arrived.
  bool has_answered() const { return has_answered_; }

  // Whether a message has arrived, which under TLS proves that the peer holds the key.
  bool is_trusted() const { return is_trusted_; }

 private:
  void handle(uint32_t events);
  size_t announced_length() const;
  std::optional<std::string> take_message();
  void flush();
  void close(const std::string& reason);

  Descriptor socket_;
  std::optional<Watch> watch_;
  std::unique_ptr<TlsSession> tls_;
  Handlers handlers_;
  std::string incoming_;  // After decryption.
  std::string outgoing_;  // After encryption.
  bool waits_for_room_ = false;
  bool has_answered_ = false;
  bool is_trusted_ = false;
  std::shared_ptr<int> lifetime_ =
      std::make_shared<int>();  // Shows whether a handler destroyed us.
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
