#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

// Two standard message authentication codes. One thread at a time may use an object of either
// class.
namespace weft {

using AesBlock = std::array<std::byte, 16>;

// Tags are cut to 96 bits. A shorter GMAC tag leaks its key to a patient forger (NIST SP 800-38D,
// appendix C).
using Tag = std::array<std::byte, 12>;

// Takes the same time wherever the tags differ, so timing tells a forger nothing.
bool are_equal(const Tag& one, const Tag& other);

// Work on a body that hides behind its tag's multiplications.
struct SideWork {
  // As many bytes as the body has are asked of the cache. They need not exist.
  const std::byte* upcoming = nullptr;

  // The body is copied here. The tag is that of the copy, even if the body changes meanwhile.
  std::byte* copy = nullptr;

  // Is given the body's sum_of_words().
  uint64_t* sum = nullptr;
};

// What there is to know of a body, under one key, without reading it again.
struct BodyDigest {
  AesBlock hash{};
  uint64_t sum = 0;
  uint64_t fingerprint = 0;
};

// GMAC's hash is linear, so a body that has been hashed can be put behind any header for the cost
// of one multiplication. Bodies must not be empty.
//
// A fingerprint takes a third of a hash's time. It is NH (RFC 4418): for whoever does not know
// `secret`, two bodies of one length have the same with a chance of at most 2^-32. The secret is as
// long as the body, rounded up to whole cache lines.
class BodyHasher {
 public:
  using Nonce = std::array<std::byte, 12>;

  // Both leave SideWork::sum alone.
  virtual BodyDigest digest(std::span<const std::byte> body, const std::byte* secret,
                            SideWork side) = 0;
  virtual uint64_t fingerprint(std::span<const std::byte> body, const std::byte* secret,
                               SideWork side) = 0;

  // The header is of whole blocks.
  virtual Tag tag_by_digest(const Nonce& nonce, std::span<const std::byte> header,
                            size_t body_bytes, const BodyDigest& digest) = 0;

 protected:
  ~BodyHasher() = default;
};

// AES-128-GMAC (NIST SP 800-38D). It is fast, but two messages under one key and one nonce let an
// eavesdropper forge under that key.
class Gmac {
 public:
  using Nonce = BodyHasher::Nonce;

  // The tags are the same whichever computes them: OpenSSL, or our loop on vectors of so many bits.
  enum class Method { kOpenSsl, kVectors128, kVectors256, kVectors512 };

  // Those that this processor can run, the fastest last.
  static std::vector<Method> methods();

  explicit Gmac(Method method = methods().back());
  Gmac(Gmac&&) noexcept;
  Gmac& operator=(Gmac&&) noexcept;
  ~Gmac();

  void set_key(const AesBlock& key);

  // The tag of `header` followed by `body`.
  Tag tag(const Nonce& nonce, std::span<const std::byte> header, std::span<const std::byte> body,
          SideWork side = {});

  // Under the same key. Null for OpenSSL, which does not show its hashes.
  BodyHasher* body_hasher();

  class Engine;

 private:
  std::unique_ptr<Engine> engine_;
};

// AES-256-CMAC (NIST SP 800-38B). It needs no nonce, and takes several times as long for each byte.
class Cmac {
 public:
  explicit Cmac(std::span<const std::byte, 32> key);
  Cmac(Cmac&&) noexcept;
  Cmac& operator=(Cmac&&) noexcept;
  ~Cmac();

  AesBlock of(std::span<const std::byte> header, std::span<const std::byte> body = {});

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace weft
