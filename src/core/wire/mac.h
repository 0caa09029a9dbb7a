#pragma once

#include <array>
#include <cstddef>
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

// Waits for memory that hide behind a tag's arithmetic.
struct SideWork {
  // As many bytes as the body has are asked of the cache. They need not exist.
  const std::byte* upcoming = nullptr;

  // The body is copied here. The tag is that of the copy, even if the body changes meanwhile.
  std::byte* copy = nullptr;
};

// AES-128-GMAC (NIST SP 800-38D). It is fast, but two messages under one key and one nonce let an
// eavesdropper forge under that key.
class Gmac {
 public:
  using Nonce = std::array<std::byte, 12>;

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
