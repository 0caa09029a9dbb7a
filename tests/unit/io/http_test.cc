#include <gtest/gtest.h>

#include <array>
#include <thread>

#include "io/http/client.h"
#include "io/http/codec.h"
#include "io/http/server.h"

namespace weft::http::http_test {
namespace {

constexpr size_t kLargeReply = 4 << 20;
constexpr ClientLimits kPatient{60s, 60s, 2 * kLargeReply};

TEST(HttpCodecTest, ReadsWhatItWritesByteByByte) {
  const Request sent{"POST", "/a", {{"from", "a b&c=%"}, {"to", ""}}, {{"x", "y"}}, "body"};
  Parser<Request> parser(1000);
  Progress progress = Progress::kIncomplete;
  for (const char byte : encode(sent)) {
    ASSERT_EQ(progress, Progress::kIncomplete);
    progress = parser.feed({&byte, 1});
  }
  ASSERT_EQ(progress, Progress::kComplete);
  const Request read = parser.take();
  EXPECT_EQ(std::tie(read.method, read.path, read.query, read.body),
            std::tie(sent.method, sent.path, sent.query, sent.body));
  EXPECT_EQ(value_of(read.headers, "x"), "y");
}

TEST(HttpCodecTest, RefusesWhatIsAnnouncedAsTooLongOrOutgrowsAField) {
  const std::string folded = "X: a\r\n " + std::string(8000, 'b') + "\r\n\r\n";
  for (const std::string& rest :
       {std::string("Content-Length: 99999999999999\r\n\r\nx"),
        std::string("Transfer-Encoding: chunked\r\n\r\nffffffffffff\r\nx"), folded}) {
    EXPECT_EQ(Parser<Request>(16 << 10).feed("POST / HTTP/1.1\r\n" + rest), Progress::kTooLarge);
  }
}

TEST(HttpCodecTest, AReplyThatIsCutShortIsNoReply) {
  Parser<Response> parser(1000);
  EXPECT_EQ(parser.feed("HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nabc"), Progress::kIncomplete);
  EXPECT_EQ(parser.feed(""), Progress::kMalformed);
}

TEST(HttpClientTest, UnderstandsUrls) {
  EXPECT_EQ(resolve_url("http://127.0.0.9:2379/")->text(), "127.0.0.9:2379");
  EXPECT_EQ(resolve_url("127.0.0.9")->text(), "127.0.0.9:80");
  EXPECT_FALSE(resolve_url("https://127.0.0.9:2379"));
}

class HttpServerTest : public testing::Test {
 protected:
  ~HttpServerTest() override {
    loop_.post([this] { loop_.stop(); });
    thread_.join();
  }

  void start(const ServerLimits& limits) {
    Descriptor listener = std::move(*Server::listen(address_));
    socklen_t size = address_.size();
    getsockname(listener.get(), address_.raw(), &size);
    const Server::Handlers handlers{
        [](const Request&) { return Lane::kQuick; },
        [](const Request&) { return Response{.body = std::string(kLargeReply, 'x')}; }};
    server_.emplace(loop_, std::move(listener), handlers, limits);
    thread_ = std::thread([this] { loop_.run(); });
  }

  Descriptor connect_and_send(std::string_view bytes) {
    Descriptor peer(socket(AF_INET, SOCK_STREAM, 0));
    EXPECT_EQ(connect(peer.get(), address_.raw(), address_.size()), 0);
    send(peer.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    return peer;
  }

  static size_t bytes_until_closed(const Descriptor& peer) {
    std::array<char, 64 << 10> bytes;
    size_t total = 0;
    for (ssize_t count = 0; (count = recv(peer.get(), bytes.data(), bytes.size(), 0)) > 0;) {
      total += count;
    }
    return total;
  }

  Address address_ = *Address::resolve("127.0.0.1");
  EventLoop loop_;
  std::optional<Server> server_;
  std::thread thread_;
};

TEST_F(HttpServerTest, AnUnfinishedRequestRunsOutOfTime) {
  start({.time_to_ask = 20ms});
  EXPECT_EQ(bytes_until_closed(connect_and_send("GET / HT")), 0);
}

TEST_F(HttpServerTest, TheOldestIdleConnectionMakesRoom) {
  start({.connections = 2, .time_to_ask = 3600s});
  const Descriptor oldest = connect_and_send("");
  const Descriptor younger = connect_and_send("GET / HTTP/1.1\r\n");
  EXPECT_TRUE(fetch(address_, {.path = "/"}, kPatient));
  EXPECT_EQ(bytes_until_closed(oldest), 0);
  send(younger.get(), "\r\n", 2, MSG_NOSIGNAL);
  EXPECT_GT(bytes_until_closed(younger), kLargeReply);
}

TEST_F(HttpServerTest, AReplyThatNobodyReadsMakesRoom) {
  start({.unsent_bytes = kLargeReply * 3 / 2, .time_to_read = 3600s});
  const Descriptor deaf = connect_and_send("GET / HTTP/1.1\r\n\r\n");
  char first = 0;
  ASSERT_EQ(recv(deaf.get(), &first, 1, 0), 1);
  EXPECT_EQ(fetch(address_, {.path = "/"}, kPatient)->body.size(), kLargeReply);
  EXPECT_LT(bytes_until_closed(deaf), kLargeReply);
}

TEST_F(HttpServerTest, AClientTakesNoMoreBytesOrTimeThanItAllows) {
  start({});
  EXPECT_FALSE(fetch(address_, {.path = "/"}, {60s, 60s, kLargeReply / 2}));

  const Descriptor mute = std::move(*Server::listen(address_.with_port(0)));
  Address address = address_;
  socklen_t size = address.size();
  getsockname(mute.get(), address.raw(), &size);
  EXPECT_EQ(fetch(address, {.path = "/"}, {60s, 20ms, 100}).error().code, ErrorCode::kTimedOut);
}

}  // namespace
}  // namespace weft::http::http_test
