#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "core/wire/codec.h"

namespace weft::kept_hashes_test {
namespace {

constexpr NodeId kSender = NodeId::host(0);
constexpr uint16_t kSlot = 8896;
constexpr int kReceivers = 31;

KeyRing keys_named(std::string_view name) {
  return KeyRing::of(FabricKey{}.derive(name));
}

// Every packet must be the very bytes that a codec which keeps nothing would send.
class KeptHashesTest : public testing::Test {
 protected:
  KeptHashesTest() { std::iota(words_.begin(), words_.end(), 1); }

  void SetUp() override {
    if (Gmac().body_hasher() == nullptr) GTEST_SKIP() << "OpenSSL does not show its hashes";
  }

  void send(int receiver, size_t slot = 0, uint16_t length = kSlot, uint8_t attempt = 0) {
    const Packet borrowing{
        .attempt = attempt,
        .source = kSender,
        .destination = NodeId::host(receiver),
        .length = length,
        .stream_id = static_cast<uint64_t>(receiver),
        .payload = Payload::borrow(&std::as_bytes(std::span(words_))[slot * kSlot])};
    // The drivers take turns, so that each meets the hashes that the other has kept.
    const bool is_for_adapter = packets_++ % 3 == 1;
    const auto encode = [&](Codec& codec, const Packet& packet) {
      std::vector<std::byte> frame(packet.size());
      if (is_for_adapter) {
        codec.encode_for_adapter(packet, frame.data());
      } else {
        std::ranges::copy(codec.encode_header(packet), frame.begin());
      }
      return frame;
    };
    EXPECT_TRUE(encode(keeping_, borrowing) == encode(plain_, borrowing.with_own_payload()));
    EXPECT_EQ(plain_.hashes_reused(), 0);
  }

  void have_hash_kept() {
    for (const int receiver : {1, 2, 3}) send(receiver);
    EXPECT_EQ(keeping_.hashes_reused(), 1);
  }

  uint64_t hashes_made() const { return packets_ - keeping_.hashes_reused(); }

  std::vector<uint32_t> words_ = std::vector<uint32_t>(4 * kSlot);
  Codec plain_{keys_named("first"), kSender, 7};
  Codec keeping_{keys_named("first"), kSender, 7};
  uint64_t packets_ = 0;
};

TEST_F(KeptHashesTest, AResultIsHashedOnlyForItsFirstTwoReceivers) {
  for (int receiver = 1; receiver <= kReceivers; ++receiver) {
    for (size_t slot = 0; slot < 16; ++slot) send(receiver, slot);
  }
  EXPECT_EQ(hashes_made(), 2 * 16);
}

// Otherwise its packet would be lost, and a link blamed for it.
TEST_F(KeptHashesTest, APayloadThatHasChangedIsHashedAgain) {
  have_hash_kept();
  words_[kSlot / 4 - 1] ^= 1;
  send(4);
  std::swap(words_[0], words_[16]);  // No checksum shows this.
  send(5);
  send(6);
  EXPECT_EQ(keeping_.hashes_reused(), 2);
}

TEST_F(KeptHashesTest, ARepeatIsHashedAfresh) {
  have_hash_kept();
  send(4, 0, kSlot, /*attempt=*/1);
  EXPECT_EQ(keeping_.hashes_reused(), 1);
}

TEST_F(KeptHashesTest, AHashIsUsedOnlyUnderItsKey) {
  have_hash_kept();
  plain_.set_keys(keys_named("second"));
  keeping_.set_keys(keys_named("second"));
  send(4);
  EXPECT_EQ(keeping_.hashes_reused(), 1);
}

TEST_F(KeptHashesTest, AHashIsUsedOnlyInItsSession) {
  Authenticator plain(keys_named("first"), kSender, 7, UINT32_MAX - 1);
  Authenticator keeping(keys_named("first"), kSender, 7, UINT32_MAX - 1);
  const std::span body = std::as_bytes(std::span(words_)).first(kSlot);
  for (const int receiver : {1, 2, 3, 3, 4, 5}) {  // The fourth uses up its receiver's counter.
    const NodeId to = NodeId::host(receiver);
    EXPECT_EQ(keeping.tag_and_keep_hash(keeping.next_parameters(to), to, {}, body, {}),
              plain.tag(plain.next_parameters(to), to, {}, body));
  }
  EXPECT_EQ(keeping.hashes_reused(), 2);
}

TEST_F(KeptHashesTest, PayloadsOfManyLengthsMayShareAnAddress) {
  std::ranges::fill(words_, 0);
  words_[0] = 1;
  for (const uint16_t length : {1000, 0, 1020, 8896, 8890, 1, 1000, 8896}) {
    for (const int receiver : {1, 2, 3}) send(receiver, 0, length);
  }
  EXPECT_EQ(keeping_.hashes_reused(), 6);
}

}  // namespace
}  // namespace weft::kept_hashes_test
