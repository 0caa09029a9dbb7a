#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>
#include <string_view>

#include "core/base/result.h"
#include "core/wire/fabric_key.h"

namespace weft::testbed {

// One end of a TLS 1.3 connection, in which both ends prove that they hold a pre-shared key. It
// does no I/O: its owner carries the bytes to and from a socket.
class TlsSession {
 public:
  enum class Side { kClient, kServer };

  TlsSession(Side side, const FabricKey& key);
  TlsSession(const TlsSession&) = delete;  // OpenSSL holds a pointer to the key.

  // Takes bytes from the peer, and appends what they decrypt to. A failure ends the session.
  Status decrypt(std::string_view ciphertext, std::string& plaintext);

  // Bytes given before the handshake has ended are held until then.
  void encrypt(std::string_view plaintext);

  // Appends all that must go to the peer: handshake messages, data and alerts.
  void take_output(std::string& ciphertext);

 private:
  FabricKey key_;
  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
  std::string held_;
};

}  // namespace weft::testbed
