#include "core/wire/mac.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

namespace weft::mac_test {
namespace {

using GmacTest = testing::TestWithParam<Gmac::Method>;

// Hosts with different processors must accept each other's packets.
TEST_P(GmacTest, GivesTheTagOfOpenSslAtEveryLength) {
  std::mt19937 random(1);
  const auto fill = [&](std::span<std::byte> bytes) {
    for (std::byte& byte : bytes) byte = static_cast<std::byte>(random());
  };
  Gmac ours(GetParam());
  Gmac openssl(Gmac::Method::kOpenSsl);
  for (size_t length = 0; length <= UINT16_MAX; length += length < 9000 ? 1 : 257) {
    AesBlock key;
    Gmac::Nonce nonce;
    std::vector<std::byte> body(length);
    fill(key);
    fill(nonce);
    fill(body);
    ours.set_key(key);
    openssl.set_key(key);
    for (const size_t header_length : {size_t{36}, size_t{48}, length % 49}) {
      std::vector<std::byte> header(header_length);
      fill(header);
      const Tag tag = openssl.tag(nonce, header, body);
      ASSERT_EQ(ours.tag(nonce, header, body), tag) << length;
      std::vector<std::byte> copy(length);
      ASSERT_EQ(ours.tag(nonce, header, body, {.copy = copy.data()}), tag) << length;
      ASSERT_EQ(copy, body);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Methods, GmacTest, testing::ValuesIn(Gmac::methods()),
                         [](const auto& each) { return std::to_string(each.index); });

}  // namespace
}  // namespace weft::mac_test
