// Times the NCCL plugin between two hosts, with no GPU: nccl_rate PLUGIN SOCKET SOCKET
//
// Like NCCL's proxy thread, each end polls two connections with up to eight messages in flight.

#include <dlfcn.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <vector>

#include "plugins/nccl/abi.h"

namespace weft::nccl {
namespace {

constexpr size_t kSteps = 8;
constexpr size_t kConnections = 2;

void require(bool holds, const char* what) {
  if (holds) return;
  std::fprintf(stderr, "nccl_rate: %s\n", what);
  std::_Exit(1);
}

void succeed(Outcome outcome) {
  require(outcome == kSuccess, "a call of the plugin failed");
}

struct Proxy {
  const InterfaceV10& net;
  bool is_sender;
};

void* open_connection(const Proxy& proxy, int side_channel) {
  std::array<char, kHandleBytes> handle{};
  void* connection = nullptr;
  if (proxy.is_sender) {
    require(read(side_channel, handle.data(), handle.size()) > 0, "the receiver has gone");
    while (connection == nullptr) {
      succeed(proxy.net.connect(0, nullptr, handle.data(), &connection, nullptr));
    }
    return connection;
  }
  void* listener = nullptr;
  succeed(proxy.net.listen(0, handle.data(), &listener));
  require(write(side_channel, handle.data(), handle.size()) > 0, "the sender has gone");
  while (connection == nullptr) succeed(proxy.net.accept(listener, &connection, nullptr));
  succeed(proxy.net.conclusion.close_listener(listener));
  return connection;
}

// Each message has its number in its first and last word.
struct Flow {
  void* connection;
  std::vector<std::vector<size_t>> buffers;
  std::array<void*, kSteps> requests{};
  size_t posted = 0;
  size_t done = 0;

  void advance(const Proxy& proxy, size_t messages) {
    const size_t depth = buffers.size();
    if (posted < std::min(messages, done + depth)) {
      std::vector<size_t>& buffer = buffers[posted % depth];
      void** const request = &requests[posted % depth];
      void* data = buffer.data();
      size_t bytes = buffer.size() * sizeof(size_t);
      int tag = 0;
      buffer.front() = buffer.back() = proxy.is_sender ? posted : SIZE_MAX;
      succeed(
          proxy.is_sender
              ? proxy.net.send(connection, data, bytes, tag, nullptr, nullptr, request)
              : proxy.net.receive(connection, 1, &data, &bytes, &tag, nullptr, nullptr, request));
      posted += *request != nullptr;
    }
    if (done == posted) return;
    int is_done = 0;
    succeed(proxy.net.conclusion.test(requests[done % depth], &is_done, nullptr));
    if (is_done == 0) return;
    const std::vector<size_t>& buffer = buffers[done % depth];
    require(buffer.front() == done && buffer.back() == done, "a message is wrong");
    ++done;
  }
};

void measure(const Proxy& proxy, const std::vector<void*>& connections, size_t bytes,
             size_t depth) {
  const size_t messages = std::min<size_t>(2000, (size_t{512} << 20) / bytes);
  std::vector<Flow> flows;
  flows.reserve(connections.size());
  for (void* connection : connections) {
    flows.push_back({connection, {depth, std::vector<size_t>(bytes / sizeof(size_t))}});
  }
  const auto start = std::chrono::steady_clock::now();
  while (std::ranges::any_of(flows, [&](const Flow& flow) { return flow.done < messages; })) {
    for (Flow& flow : flows) flow.advance(proxy, messages);
  }
  const std::chrono::duration<double, std::micro> took = std::chrono::steady_clock::now() - start;
  const double each = took.count() / static_cast<double>(messages);
  if (!proxy.is_sender) return;
  std::printf("%8zu B, %zu deep: %6.1f us, %5.1f Gb/s\n", bytes, depth, each,
              static_cast<double>(8 * bytes * flows.size()) / each / 1e3);
}

int run(const char* plugin, const char* senders_socket, const char* receivers_socket) {
  std::array<int, 2> ends{};
  require(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, ends.data()) == 0, "cannot make sockets");
  const bool is_sender = fork() != 0;
  close(ends[!is_sender]);
  setenv("WEFT_SOCKET", is_sender ? senders_socket : receivers_socket, 1);
  void* const library = dlopen(plugin, RTLD_NOW);
  require(library != nullptr, "cannot load the plugin");
  const Proxy proxy{*static_cast<InterfaceV10*>(dlsym(library, "ncclNetPlugin_v10")), is_sender};
  succeed(proxy.net.initialize(nullptr, nullptr));
  std::vector<void*> connections(kConnections);
  for (void*& connection : connections) connection = open_connection(proxy, ends[is_sender]);
  for (const size_t bytes : {64, 32 << 10}) measure(proxy, connections, bytes, 1);
  for (const size_t bytes : {64, 32 << 10, 128 << 10, 256 << 10, 1 << 20}) {
    measure(proxy, connections, bytes, kSteps);
  }
  for (void* connection : connections) succeed(proxy.net.conclusion.close_sender(connection));
  int status = 0;
  if (is_sender) wait(&status);
  return status != 0;
}

}  // namespace
}  // namespace weft::nccl

int main(int count, char** arguments) {
  weft::nccl::require(count == 4, "give the plugin, and the sockets of two hosts");
  return weft::nccl::run(arguments[1], arguments[2], arguments[3]);
}
