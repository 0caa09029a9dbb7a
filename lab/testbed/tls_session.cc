#include "lab/testbed/tls_session.h"

#include <fmt/core.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <array>
#include <cstring>

namespace weft::testbed {
namespace {

constexpr char kKeyIdentity[] = "weft";

unsigned copy_key(SSL* ssl, const char* /*identity*/, unsigned char* key, unsigned room) {
  const FabricKey::Bytes& bytes = static_cast<const FabricKey*>(SSL_get_app_data(ssl))->bytes;
  WEFT_CHECK(room >= bytes.size());
  std::memcpy(key, bytes.data(), bytes.size());
  return bytes.size();
}

unsigned offer_key(SSL* ssl, const char* /*hint*/, char* identity, unsigned identity_room,
                   unsigned char* key, unsigned room) {
  WEFT_CHECK(identity_room >= sizeof(kKeyIdentity));
  std::memcpy(identity, kKeyIdentity, sizeof(kKeyIdentity));
  return copy_key(ssl, identity, key, room);
}

SSL_CTX* make_context() {
  SSL_CTX* context = SSL_CTX_new(TLS_method());
  WEFT_CHECK(context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
             SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1);
  SSL_CTX_set_psk_client_callback(context, offer_key);
  SSL_CTX_set_psk_server_callback(context, copy_key);
  SSL_CTX_set_num_tickets(context, 0);
  return context;
}

SSL_CTX* shared_context() {
  static SSL_CTX* const context = make_context();
  return context;
}

}  // namespace

TlsSession::TlsSession(Side side, const FabricKey& key)
    : key_(key.derive("testbed TLS")), ssl_(SSL_new(shared_context()), SSL_free) {
  WEFT_CHECK(ssl_ != nullptr);
  SSL_set_app_data(ssl_.get(), &key_);
  SSL_set_bio(ssl_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  if (side == Side::kServer) {
    SSL_accept(ssl_.get());
    return;
  }
  // A server may ignore the key and present a certificate instead. We load no authorities, so
  // verifying refuses every certificate.
  SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER, nullptr);
  SSL_connect(ssl_.get());
}

Status TlsSession::decrypt(std::string_view ciphertext, std::string& plaintext) {
  ERR_clear_error();
  BIO_write(SSL_get_rbio(ssl_.get()), ciphertext.data(), static_cast<int>(ciphertext.size()));
  std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> record;
  int count = 0;
  while ((count = SSL_read(ssl_.get(), record.data(), record.size())) > 0) {
    plaintext.append(record.data(), count);
  }
  if (SSL_get_error(ssl_.get(), count) != SSL_ERROR_WANT_READ) {
    const char* reason = ERR_reason_error_string(ERR_get_error());
    return Error{ErrorCode::kPeerLost, fmt::format("TLS: {}", reason ? reason : "closed")};
  }
  encrypt({});
  return {};
}

void TlsSession::encrypt(std::string_view plaintext) {
  held_ += plaintext;
  if (held_.empty() || !SSL_is_init_finished(ssl_.get())) return;
  size_t written = 0;
  if (SSL_write_ex(ssl_.get(), held_.data(), held_.size(), &written) == 1) held_.clear();
}

void TlsSession::take_output(std::string& ciphertext) {
  BIO* output = SSL_get_wbio(ssl_.get());
  const size_t start = ciphertext.size();
  const size_t count = BIO_ctrl_pending(output);
  ciphertext.resize(start + count);
  BIO_read(output, ciphertext.data() + start, static_cast<int>(count));
}

}  // namespace weft::testbed
