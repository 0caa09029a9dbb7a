#include "core/wire/mac.h"

#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/modes.h>

#include <string>

#include "core/base/cache.h"
#include "core/base/check.h"
#include "core/wire/gmac_engine.h"
#include "core/wire/word_sum.h"

namespace weft {
namespace {

template <typename Object>
using Owned = std::unique_ptr<Object, void (*)(Object*)>;

const unsigned char* raw(std::span<const std::byte> bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

void encrypt_block(const unsigned char* input, unsigned char* output, const void* aes) {
  auto* context = static_cast<EVP_CIPHER_CTX*>(const_cast<void*>(aes));
  WEFT_CHECK(EVP_Cipher(context, output, input, sizeof(AesBlock)) > 0);
}

// This is OpenSSL's low-level interface to GCM. Its EVP_MAC interface gives the same tags, and
// spends about 250 ns more on each (journal/authentication.md).
class OpenSslGmac final : public Gmac::Engine {
 public:
  OpenSslGmac() {
    WEFT_CHECK(
        EVP_EncryptInit_ex(aes_.get(), EVP_aes_128_ecb(), nullptr, raw(AesBlock{}), nullptr) == 1);
    gcm_.reset(CRYPTO_gcm128_new(aes_.get(), encrypt_block));
    WEFT_CHECK(gcm_ != nullptr);
  }

  void set_key(const AesBlock& key) override {
    WEFT_CHECK(EVP_EncryptInit_ex(aes_.get(), nullptr, nullptr, raw(key), nullptr) == 1);
    CRYPTO_gcm128_init(gcm_.get(), aes_.get(), encrypt_block);
  }

  Tag tag(const Gmac::Nonce& nonce, std::span<const std::byte> header,
          std::span<const std::byte> body, SideWork side) override {
    if (side.upcoming != body.data()) fetch_lines(side.upcoming, 0, body.size());
    if (side.copy != nullptr) body = {side.copy, std::copy(body.begin(), body.end(), side.copy)};
    if (side.sum != nullptr) *side.sum = sum_of_words(body);
    GCM128_CONTEXT* gcm = gcm_.get();
    CRYPTO_gcm128_setiv(gcm, raw(nonce), nonce.size());
    CRYPTO_gcm128_aad(gcm, raw(header), header.size());
    if (!body.empty()) CRYPTO_gcm128_aad(gcm, raw(body), body.size());
    Tag tag;
    CRYPTO_gcm128_tag(gcm, reinterpret_cast<unsigned char*>(tag.data()), tag.size());
    return tag;
  }

 private:
  Owned<EVP_CIPHER_CTX> aes_{EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free};
  Owned<GCM128_CONTEXT> gcm_{nullptr, CRYPTO_gcm128_release};
};

}  // namespace

bool are_equal(const Tag& one, const Tag& other) {
  return CRYPTO_memcmp(one.data(), other.data(), one.size()) == 0;
}

std::vector<Gmac::Method> Gmac::methods() {
  std::vector methods{Method::kOpenSsl};
#if defined(__x86_64__)
  if (!__builtin_cpu_supports("aes") || !__builtin_cpu_supports("pclmul") ||
      !__builtin_cpu_supports("ssse3")) {
    return methods;
  }
  methods.push_back(Method::kVectors128);
  if (!__builtin_cpu_supports("avx2") || !__builtin_cpu_supports("vpclmulqdq")) return methods;
  methods.push_back(Method::kVectors256);
  if (!__builtin_cpu_supports("avx512bw") || !__builtin_cpu_supports("avx512vl")) return methods;
  methods.push_back(Method::kVectors512);
#endif
  return methods;
}

Gmac::Gmac(Method method) {
  if (method == Method::kOpenSsl) engine_ = std::make_unique<OpenSslGmac>();
#if defined(__x86_64__)
  if (method == Method::kVectors128) engine_ = make_gmac_128();
  if (method == Method::kVectors256) engine_ = make_gmac_256();
  if (method == Method::kVectors512) engine_ = make_gmac_512();
#endif
  WEFT_CHECK(engine_ != nullptr);
}

Gmac::Gmac(Gmac&&) noexcept = default;
Gmac& Gmac::operator=(Gmac&&) noexcept = default;
Gmac::~Gmac() = default;

void Gmac::set_key(const AesBlock& key) {
  engine_->set_key(key);
}

Tag Gmac::tag(const Nonce& nonce, std::span<const std::byte> header,
              std::span<const std::byte> body, SideWork side) {
  if (side.upcoming == nullptr) side.upcoming = body.data();
  return engine_->tag(nonce, header, body, side);
}

BodyHasher* Gmac::body_hasher() {
  return engine_->body_hasher();
}

struct Cmac::State {
  Owned<EVP_MAC> algorithm{EVP_MAC_fetch(nullptr, "CMAC", nullptr), EVP_MAC_free};
  Owned<EVP_MAC_CTX> context{EVP_MAC_CTX_new(algorithm.get()), EVP_MAC_CTX_free};
};

Cmac::Cmac(std::span<const std::byte, 32> key) : state_(std::make_unique<State>()) {
  std::string cipher = "AES-256-CBC";
  const std::array parameters{
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_CIPHER, cipher.data(), 0),
      OSSL_PARAM_construct_end()};
  WEFT_CHECK(EVP_MAC_init(state_->context.get(), raw(key), key.size(), parameters.data()) == 1);
}

Cmac::Cmac(Cmac&&) noexcept = default;
Cmac& Cmac::operator=(Cmac&&) noexcept = default;
Cmac::~Cmac() = default;

AesBlock Cmac::of(std::span<const std::byte> header, std::span<const std::byte> body) {
  EVP_MAC_CTX* context = state_->context.get();
  AesBlock result;
  size_t size = 0;
  WEFT_CHECK(EVP_MAC_init(context, nullptr, 0, nullptr) == 1);  // Keeps the key.
  WEFT_CHECK(EVP_MAC_update(context, raw(header), header.size()) == 1);
  WEFT_CHECK(EVP_MAC_update(context, raw(body), body.size()) == 1);
  WEFT_CHECK(EVP_MAC_final(context, reinterpret_cast<unsigned char*>(result.data()), &size,
                           result.size()) == 1);
  return result;
}

}  // namespace weft
