#include "core/wire/mac.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <vector>

#include "core/wire/word_sum.h"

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
      uint64_t sum = 0;
      ASSERT_EQ(ours.tag(nonce, header, body, {.sum = &sum}), tag) << length;
      ASSERT_EQ(sum, sum_of_words(body)) << length;
    }
  }
}

std::vector<std::byte> random_bytes(std::mt19937& random, size_t size) {
  std::vector<std::byte> bytes(size);
  for (std::byte& byte : bytes) byte = static_cast<std::byte>(random());
  return bytes;
}

std::vector<Gmac::Method> methods_with_hashers() {
  std::vector<Gmac::Method> methods = Gmac::methods();
  std::erase(methods, Gmac::Method::kOpenSsl);
  return methods;
}

using BodyHasherTest = GmacTest;

TEST_P(BodyHasherTest, ADigestGivesTheSameTagBehindAnyHeader) {
  std::mt19937 random(2);
  const std::vector<std::byte> secret = random_bytes(random, UINT16_MAX + 1);
  Gmac gmac(GetParam());
  BodyHasher& hasher = *gmac.body_hasher();
  for (size_t length = 1; length <= UINT16_MAX; length += length < 1200 ? 1 : 1021) {
    gmac.set_key({static_cast<std::byte>(length)});
    const std::vector<std::byte> body = random_bytes(random, length);
    std::vector<std::byte> first_copy(length);
    std::vector<std::byte> second_copy(length);
    const BodyDigest digest = hasher.digest(body, secret.data(), {.copy = first_copy.data()});
    ASSERT_EQ(digest.sum, sum_of_words(body));
    ASSERT_EQ(hasher.fingerprint(body, secret.data(), {.copy = second_copy.data()}),
              digest.fingerprint);
    ASSERT_EQ(first_copy, body);
    ASSERT_EQ(second_copy, body);
    for (const uint8_t receiver : {1, 2}) {
      const Gmac::Nonce nonce{std::byte{receiver}};
      const std::vector<std::byte> header = random_bytes(random, 48);
      ASSERT_EQ(hasher.tag_by_digest(nonce, header, length, digest), gmac.tag(nonce, header, body))
          << length;
    }
  }
}

TEST_P(BodyHasherTest, AFingerprintNoticesAnyBitAndAnyExchangeOfWords) {
  std::mt19937 random(3);
  const std::vector<std::byte> secret = random_bytes(random, 320);
  std::vector<std::byte> body = random_bytes(random, 299);
  Gmac gmac(GetParam());
  const auto fingerprint = [&] { return gmac.body_hasher()->fingerprint(body, secret.data(), {}); };
  const uint64_t original = fingerprint();
  for (size_t bit = 0; bit < 8 * body.size(); ++bit) {
    body[bit / 8] ^= std::byte{1} << bit % 8;
    ASSERT_NE(fingerprint(), original) << bit;
    body[bit / 8] ^= std::byte{1} << bit % 8;
  }
  for (size_t other = 4; other + 4 <= body.size(); other += 4) {
    std::swap_ranges(&body[0], &body[4], &body[other]);
    ASSERT_NE(fingerprint(), original) << other;
    std::swap_ranges(&body[0], &body[4], &body[other]);
  }
}

GTEST_ALLOW_UNINSTANTIATED_PARAMETERIZED_TEST(BodyHasherTest);
INSTANTIATE_TEST_SUITE_P(Methods, BodyHasherTest, testing::ValuesIn(methods_with_hashers()),
                         [](const auto& each) { return std::to_string(each.index); });

INSTANTIATE_TEST_SUITE_P(Methods, GmacTest, testing::ValuesIn(Gmac::methods()),
                         [](const auto& each) { return std::to_string(each.index); });

}  // namespace
}  // namespace weft::mac_test
