#include "lab/testbed/channel.h"

#include <gtest/gtest.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include "lab/testbed/messages.h"

namespace weft::testbed::channel_test {
namespace {

using Side = TlsSession::Side;

FabricKey key_named(const char* name) {
  return FabricKey().derive(name);
}

SSL* server_with_certificate() {
  EVP_PKEY* key = EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519");
  X509* certificate = X509_new();
  X509_gmtime_adj(X509_getm_notBefore(certificate), -60);
  X509_gmtime_adj(X509_getm_notAfter(certificate), 3600);
  X509_set_pubkey(certificate, key);
  X509_sign(certificate, key, nullptr);
  SSL_CTX* context = SSL_CTX_new(TLS_server_method());
  SSL_CTX_use_cert_and_key(context, certificate, key, nullptr, 1);
  SSL* server = SSL_new(context);
  SSL_set_bio(server, BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  SSL_CTX_free(context);
  X509_free(certificate);
  EVP_PKEY_free(key);
  return server;
}

struct End {
  End(EventLoop& loop, Descriptor socket, Side side, const FabricKey& key)
      : channel(loop, std::move(socket), std::make_unique<TlsSession>(side, key),
                {parsing<Failure>(
                     [this](const Failure& message) { heard.push_back(message.message()); }),
                 [this](const std::string& reason) { closed = reason; }}) {}

  void say(const std::string& words) { channel.send(failure_of({ErrorCode::kInvalid, words})); }

  Channel channel;
  std::vector<std::string> heard;
  std::string closed;
};

// Stands between a client and a server, where it can read, repeat and forge their bytes.
class Channels : public testing::Test {
 protected:
  void open(const FabricKey& client_key) {
    auto near = socket_pair();
    auto far = socket_pair();
    client_.emplace(loop_, std::move(near->first), Side::kClient, client_key);
    server_.emplace(loop_, std::move(far->first), Side::kServer, key_named("ours"));
    to_client_ = std::move(near->second);
    to_server_ = std::move(far->second);
  }

  void connect(const FabricKey& client_key) {
    open(client_key);
    handshake_.clear();
    for (int round = 0; round < 2; ++round) {
      handshake_.push_back(take(to_client_));
      give(to_server_, handshake_.back());
      give(to_client_, take(to_server_));
    }
    // Otherwise every refusal below would pass on a connection that never worked.
    EXPECT_EQ(server_->closed.empty(), client_key == key_named("ours")) << server_->closed;
  }

  static std::string take(const Descriptor& socket) {
    std::string bytes(4096, '\0');
    bytes.resize(
        std::max<ssize_t>(0, recv(socket.get(), bytes.data(), bytes.size(), MSG_DONTWAIT)));
    return bytes;
  }

  void give(const Descriptor& socket, const std::string& bytes) {
    const ssize_t sent = send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    ASSERT_TRUE(sent == std::ssize(bytes) || errno == EPIPE);  // That end may have closed.
    loop_.run_once(clock_now());
  }

  std::string overhear(const std::string& words) {
    client_->say(words);
    return take(to_client_);
  }

  EventLoop loop_;
  std::optional<End> client_;
  std::optional<End> server_;
  Descriptor to_client_;
  Descriptor to_server_;
  std::vector<std::string> handshake_;  // What the client sent in it.
};

TEST_F(Channels, DeliverMessagesHoweverTheyAreCut) {
  connect(key_named("ours"));
  const std::string first = overhear("one");
  for (char byte : first + overhear("two")) give(to_server_, {byte});
  EXPECT_EQ(server_->heard, (std::vector<std::string>{"one", "two"}));
}

TEST_F(Channels, RefuseAnotherKey) {
  connect(key_named("theirs"));
  give(to_server_, overhear("kill"));
  EXPECT_TRUE(server_->heard.empty());
  EXPECT_FALSE(server_->closed.empty());
}

TEST_F(Channels, RefuseARepeatedMessage) {
  connect(key_named("ours"));
  const std::string message = overhear("kill");
  give(to_server_, message + message);
  EXPECT_EQ(server_->heard.size(), 1);
  EXPECT_FALSE(server_->closed.empty());
}

TEST_F(Channels, RefuseAMessageFromAnEarlierConnection) {
  connect(key_named("ours"));
  const std::string message = overhear("kill");
  connect(key_named("ours"));
  give(to_server_, message);
  EXPECT_TRUE(server_->heard.empty());
  EXPECT_FALSE(server_->closed.empty());
}

TEST_F(Channels, RefuseAWholeEarlierConnection) {
  connect(key_named("ours"));
  const std::string message = overhear("kill");
  open(key_named("ours"));
  for (const std::string& bytes : handshake_) give(to_server_, bytes);
  give(to_server_, message);
  EXPECT_TRUE(server_->heard.empty());
  EXPECT_FALSE(server_->closed.empty());
}

TEST_F(Channels, RefuseToBufferAStrangersMegabyte) {
  open(key_named("ours"));
  // A handshake record that begins a ClientHello of 1 MiB.
  give(to_server_, std::string("\x16\x03\x01\x00\x04\x01\x10\x00\x00", 9));
  EXPECT_FALSE(server_->closed.empty());
}

TEST_F(Channels, RefuseAServerWithACertificateInsteadOfTheKey) {
  const std::unique_ptr<SSL, void (*)(SSL*)> impostor(server_with_certificate(), SSL_free);
  open(key_named("ours"));
  client_->say("secret");
  const std::string hello = take(to_client_);
  BIO_write(SSL_get_rbio(impostor.get()), hello.data(), static_cast<int>(hello.size()));
  ASSERT_EQ(SSL_get_error(impostor.get(), SSL_accept(impostor.get())), SSL_ERROR_WANT_READ);
  std::string reply(4096, '\0');
  reply.resize(BIO_read(SSL_get_wbio(impostor.get()), reply.data(), 4096));
  give(to_client_, reply);
  EXPECT_EQ(client_->closed, "TLS: certificate verify failed");
}

TEST_F(Channels, RefuseTheirOwnMessageSentBack) {
  connect(key_named("ours"));
  give(to_client_, overhear("kill"));
  EXPECT_TRUE(client_->heard.empty());
  EXPECT_FALSE(client_->closed.empty());
}

TEST(Channel, CarriesMoreThanItsSocketHolds) {
  EventLoop loop;
  auto sockets = socket_pair();
  End client(loop, std::move(sockets->first), Side::kClient, {});
  End server(loop, std::move(sockets->second), Side::kServer, {});
  const std::string much(5 << 20, 'x');
  client.say("hello");
  client.say(much);
  while (server.heard.size() < 2 && server.closed.empty()) loop.run_once();
  EXPECT_TRUE(server.heard.back() == much);
}

}  // namespace
}  // namespace weft::testbed::channel_test
