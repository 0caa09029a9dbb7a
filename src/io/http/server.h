#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "io/address.h"
#include "io/event_loop.h"
#include "io/http/message.h"

namespace weft::http {

// Each kind of request has its own threads and its own queue, so a flood of one delays no other.
enum class Lane {
  kQuick,    // Anybody may ask, and the answer is at hand.
  kSlow,     // Anybody may ask, and the answer must be waited for.
  kTrusted,  // The request has shown a credential.
  kOrders,   // Likewise, and its answer may take minutes.
};

struct ServerLimits {
  size_t connections = 256;
  size_t request_bytes = 16 << 10;
  size_t unsent_bytes = 64 << 20;  // Of all replies together.
  Duration time_to_ask = 5s;       // From connecting to the request's last byte.
  Duration time_to_read = 30s;     // For the whole reply.
};

// An HTTP server for a port that strangers can reach. All sockets are served by the event loop, so
// a slow peer holds no thread. A connection carries one request. When connections or memory run
// out, the stranger that has kept us waiting longest makes room.
class Server {
 public:
  struct Handlers {
    std::function<Lane(const Request&)> choose_lane;  // Called on the loop's thread.
    std::function<Response(const Request&)> answer;   // Called on the lane's threads.
  };

  static Result<Descriptor> listen(const Address& address);

  Server(EventLoop& loop, Descriptor listener, Handlers handlers, const ServerLimits& limits = {});

  // Abandons the requests, and waits for their handlers. The loop must not run again afterwards.
  ~Server();

 private:
  struct Connection;
  struct Pool;

  void accept();
  void serve(Connection& connection);
  void read_request(Connection& connection);
  void dispatch(Connection& connection, Request request);
  void start_reply(Connection& connection, Response response);
  void write_reply(Connection& connection);
  void discard_input(Connection& connection);
  void watch(Connection& connection, uint32_t events, Duration patience);
  void close(const Connection& connection);
  bool close_oldest(const std::function<bool(const Connection&)>& is_eligible);

  EventLoop& loop_;
  Handlers handlers_;
  ServerLimits limits_;
  Descriptor listener_;
  Watch listener_watch_;
  Timer listener_rest_;
  std::atomic<bool> is_closing_ = false;
  uint64_t accepted_ = 0;
  size_t unsent_bytes_ = 0;
  std::map<uint64_t, std::unique_ptr<Connection>> connections_;  // The oldest comes first.
  std::vector<std::unique_ptr<Pool>> pools_;                     // By lane.
};

}  // namespace weft::http
