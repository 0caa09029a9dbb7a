#pragma once

#include <memory>

#include "core/wire/mac.h"

namespace weft {

// One library's way to compute a Gmac.
class Gmac::Engine {
 public:
  virtual ~Engine() = default;

  virtual void set_key(const AesBlock& key) = 0;
  virtual Tag tag(const Nonce& nonce, std::span<const std::byte> header,
                  std::span<const std::byte> body) = 0;
};

// Intel's ipsec-mb, which multiplies four blocks in one instruction where OpenSSL 3.0 takes one.
// Null if the build lacks that library, or the processor that instruction.
std::unique_ptr<Gmac::Engine> make_vector_gmac();

}  // namespace weft
