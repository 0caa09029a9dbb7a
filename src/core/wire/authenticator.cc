#include "core/wire/authenticator.h"

#include <openssl/evp.h>
#include <openssl/modes.h>

#include <bit>

#include "core/base/check.h"

namespace weft {
namespace {

static_assert(std::endian::native == std::endian::little, "Tags are made from words in memory.");

using AesBlock = std::array<uint64_t, 2>;

class Aes {
 public:
  explicit Aes(const FabricKey& key) {
    WEFT_CHECK(EVP_EncryptInit_ex(context_.get(), EVP_aes_128_ecb(), nullptr,
                                  reinterpret_cast<const unsigned char*>(key.bytes.data()),
                                  nullptr) == 1);
  }

  void encrypt(const void* input, void* output) const {
    WEFT_CHECK(EVP_Cipher(context_.get(), static_cast<unsigned char*>(output),
                          static_cast<const unsigned char*>(input), sizeof(AesBlock)) > 0);
  }

  // CBC-MAC is a pseudorandom function as long as all inputs under one key have one length.
  template <size_t kWords>
  uint64_t cbc_mac(const std::array<uint64_t, kWords>& words) const {
    static_assert(kWords % 2 == 0);
    AesBlock state;
    encrypt(words.data(), state.data());
    for (size_t next = 2; next < kWords; next += 2) {
      state = {state[0] ^ words[next], state[1] ^ words[next + 1]};
      encrypt(state.data(), state.data());
    }
    return state[0];
  }

 private:
  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_{EVP_CIPHER_CTX_new(),
                                                                           EVP_CIPHER_CTX_free};
};

// GMAC with a fixed nonce, which is GHASH under a secret key, plus a constant. Two of its outputs
// would give the key away, so they must only ever be fed to a pseudorandom function.
class UniversalHash {
 public:
  explicit UniversalHash(const FabricKey& key)
      : aes_(key), context_(CRYPTO_gcm128_new(&aes_, encrypt), CRYPTO_gcm128_release) {
    WEFT_CHECK(context_ != nullptr);
  }

  AesBlock digest(std::span<const std::byte> bytes) {
    constexpr std::array<unsigned char, 12> kNonce{};
    AesBlock digest;
    CRYPTO_gcm128_setiv(context_.get(), kNonce.data(), kNonce.size());
    CRYPTO_gcm128_aad(context_.get(), reinterpret_cast<const unsigned char*>(bytes.data()),
                      bytes.size());
    CRYPTO_gcm128_tag(context_.get(), reinterpret_cast<unsigned char*>(digest.data()),
                      sizeof(digest));
    return digest;
  }

 private:
  static void encrypt(const unsigned char* input, unsigned char* output, const void* aes) {
    static_cast<const Aes*>(aes)->encrypt(input, output);
  }

  Aes aes_;
  std::unique_ptr<GCM128_CONTEXT, decltype(&CRYPTO_gcm128_release)> context_;
};

}  // namespace

struct Authenticator::Primitives {
  explicit Primitives(const FabricKey& key)
      : for_words(key.derive("words")),
        for_digests(key.derive("digests")),
        hash(key.derive("hash")) {}

  Aes for_words;
  Aes for_digests;
  UniversalHash hash;
};

Authenticator::Authenticator(const FabricKey& key)
    : primitives_(std::make_unique<Primitives>(key)) {}
Authenticator::Authenticator(Authenticator&&) noexcept = default;
Authenticator& Authenticator::operator=(Authenticator&&) noexcept = default;
Authenticator::~Authenticator() = default;

uint64_t Authenticator::tag(const Words& words) {
  return primitives_->for_words.cbc_mac(words);
}

uint64_t Authenticator::tag(const Words& context, std::span<const std::byte> bytes) {
  const AesBlock digest = primitives_->hash.digest(bytes);  // It covers their length too.
  return primitives_->for_digests.cbc_mac(
      std::array{context[0], context[1], context[2], context[3], digest[0], digest[1]});
}

}  // namespace weft
