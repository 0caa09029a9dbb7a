#include "core/wire/mac.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

#include "core/wire/gmac_engine.h"

namespace weft {
namespace {

// Hosts with different processors must accept each other's packets.
TEST(GmacTest, BothLibrariesGiveTheSameTagAtEveryLength) {
  if (!make_vector_gmac()) GTEST_SKIP() << "this build, on this processor, has only OpenSSL's";
  std::mt19937 random(1);
  const auto fill = [&](std::span<std::byte> bytes) {
    for (std::byte& byte : bytes) byte = static_cast<std::byte>(random());
  };
  Gmac fastest;
  Gmac openssl(Gmac::Library::kOpenSsl);
  for (size_t length = 0; length <= 9000; ++length) {
    AesBlock key;
    Gmac::Nonce nonce;
    std::vector<std::byte> body(length);
    fill(key);
    fill(nonce);
    fill(body);
    fastest.set_key(key);
    openssl.set_key(key);
    for (const size_t header_length : {size_t{36}, length % 49}) {
      std::vector<std::byte> header(header_length);
      fill(header);
      ASSERT_EQ(fastest.tag(nonce, header, body), openssl.tag(nonce, header, body)) << length;
    }
  }
}

}  // namespace
}  // namespace weft
