#include "io/http/client.h"

#include <fmt/core.h>
#include <poll.h>

#include <array>
#include <regex>

#include "io/clock.h"
#include "io/descriptor.h"
#include "io/http/codec.h"

namespace weft::http {
namespace {

Status wait_for(const Descriptor& socket, int16_t event, Instant deadline) {
  pollfd wanted{.fd = socket.get(), .events = event};
  for (Instant now = clock_now(); now < deadline; now = clock_now()) {
    const auto left = std::chrono::ceil<std::chrono::milliseconds>(deadline - now);
    if (poll(&wanted, 1, static_cast<int>(left.count())) > 0) return {};
  }
  return Error{ErrorCode::kTimedOut, "no answer in time"};
}

Status send_all(const Descriptor& socket, std::string_view bytes, Instant deadline) {
  while (!bytes.empty()) {
    if (Status ready = wait_for(socket, POLLOUT, deadline); !ready) return ready;
    const ssize_t count = send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (count < 0 && errno != EAGAIN) return system_error("no answer");
    if (count > 0) bytes.remove_prefix(count);
  }
  return {};
}

Result<Response> receive_reply(const Descriptor& socket, size_t most_bytes, Instant deadline) {
  Parser<Response> parser(most_bytes);
  std::array<char, 64 << 10> bytes;
  Progress progress = Progress::kIncomplete;
  while (progress == Progress::kIncomplete) {
    if (Status ready = wait_for(socket, POLLIN, deadline); !ready) return ready.error();
    const ssize_t count = recv(socket.get(), bytes.data(), bytes.size(), 0);
    if (count < 0 && errno != EAGAIN) return system_error("no answer");
    if (count >= 0) progress = parser.feed({bytes.data(), static_cast<size_t>(count)});
  }
  if (progress == Progress::kComplete) return parser.take();
  return Error{ErrorCode::kUnavailable,
               progress == Progress::kTooLarge
                   ? fmt::format("its answer is longer than {} bytes", most_bytes)
                   : "its answer is cut short, or is not HTTP"};
}

}  // namespace

Result<Response> fetch(const Address& server, Request request, const ClientLimits& limits) {
  const Instant start = clock_now();
  const Descriptor socket(::socket(server.family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket.is_open() ||
      (connect(socket.get(), server.raw(), server.size()) != 0 && errno != EINPROGRESS)) {
    return system_error("no answer");
  }
  request.headers["host"] = server.text();
  Status status = wait_for(socket, POLLOUT, start + limits.time_to_connect);
  if (status) status = send_all(socket, encode(request), start + limits.time_in_all);
  if (!status) return status.error();
  return receive_reply(socket, limits.reply_bytes, start + limits.time_in_all);
}

Result<Address> resolve_url(std::string_view url) {
  static const std::regex kUrl(R"((?:http://)?(?:\[([^\]]+)\]|([^:/]+))(?::(\d{1,5}))?/?)");
  std::match_results<std::string_view::const_iterator> parts;
  if (!std::regex_match(url.begin(), url.end(), parts, kUrl)) {
    return Error{ErrorCode::kInvalid, fmt::format("{} is not of the form http://HOST:PORT", url)};
  }
  return Address::resolve(parts[1].matched ? parts[1] : parts[2],
                          parts[3].matched ? std::stoi(parts[3]) : 80);
}

}  // namespace weft::http
