#include "lab/testbed/channel.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include "lab/testbed/messages.h"

namespace weft::testbed {
namespace {

FabricKey key_named(const char* name) {
  return FabricKey().derive(name);
}

struct End {
  End(EventLoop& loop, Descriptor socket, Channel::Side side, const FabricKey& key)
      : channel(loop, std::move(socket), side, key,
                {parsing<Failure>(
                     [this](const Failure& message) { heard.push_back(message.message()); }),
                 [this](const std::string& reason) { closed = reason; }}) {}

  void say(const std::string& words) { channel.send(failure_of({ErrorCode::kInvalid, words})); }

  Channel channel;
  std::vector<std::string> heard;
  std::string closed;
};

// Stands between a caller and the called end.
class Channels : public testing::Test {
 protected:
  void connect(const FabricKey& caller_key) {
    auto near = socket_pair();
    auto far = socket_pair();
    caller_.emplace(loop_, std::move(near->first), Channel::Side::kCaller, caller_key);
    called_.emplace(loop_, std::move(far->first), Channel::Side::kCalled, key_named("ours"));
    to_caller_ = std::move(near->second);
    to_called_ = std::move(far->second);
    give(to_called_, take(to_caller_));
    give(to_caller_, take(to_called_));
  }

  static std::string take(const Descriptor& socket) {
    std::string bytes(4096, '\0');
    bytes.resize(
        std::max<ssize_t>(0, recv(socket.get(), bytes.data(), bytes.size(), MSG_DONTWAIT)));
    return bytes;
  }

  void give(const Descriptor& socket, const std::string& bytes) {
    ASSERT_EQ(write(socket.get(), bytes.data(), bytes.size()), std::ssize(bytes));
    loop_.run_once(clock_now());
  }

  std::string overhear(const std::string& words) {
    caller_->say(words);
    return take(to_caller_);
  }

  EventLoop loop_;
  std::optional<End> caller_;
  std::optional<End> called_;
  Descriptor to_caller_;
  Descriptor to_called_;
};

TEST_F(Channels, DeliverMessagesHoweverTheyAreCut) {
  connect(key_named("ours"));
  const std::string first = overhear("one");
  for (char byte : first + overhear("two")) give(to_called_, {byte});
  EXPECT_EQ(called_->heard, (std::vector<std::string>{"one", "two"}));
}

TEST_F(Channels, RefuseAnotherKey) {
  connect(key_named("theirs"));
  give(to_called_, overhear("kill"));
  EXPECT_TRUE(called_->heard.empty());
  EXPECT_FALSE(called_->closed.empty());
}

TEST_F(Channels, RefuseARepeatedMessage) {
  connect(key_named("ours"));
  const std::string message = overhear("kill");
  give(to_called_, message + message);
  EXPECT_EQ(called_->heard.size(), 1);
  EXPECT_FALSE(called_->closed.empty());
}

TEST_F(Channels, RefuseAMessageFromAnEarlierConnection) {
  connect(key_named("ours"));
  const std::string message = overhear("kill");
  connect(key_named("ours"));
  give(to_called_, message);
  EXPECT_TRUE(called_->heard.empty());
}

TEST_F(Channels, RefuseTheirOwnMessageSentBack) {
  connect(key_named("ours"));
  give(to_caller_, overhear("kill"));
  EXPECT_TRUE(caller_->heard.empty());
  EXPECT_FALSE(caller_->closed.empty());
}

TEST(Channel, CarriesMoreThanItsSocketHolds) {
  EventLoop loop;
  auto sockets = socket_pair();
  End caller(loop, std::move(sockets->first), Channel::Side::kCaller, {});
  End called(loop, std::move(sockets->second), Channel::Side::kCalled, {});
  const std::string much(5 << 20, 'x');
  caller.say("hello");
  caller.say(much);
  while (called.heard.size() < 2 && called.closed.empty()) loop.run_once();
  EXPECT_TRUE(called.heard.back() == much);
}

}  // namespace
}  // namespace weft::testbed
