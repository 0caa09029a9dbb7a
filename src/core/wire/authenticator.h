#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>

#include "core/wire/fabric_key.h"

namespace weft {

// Makes 64-bit tags that only a holder of the key can predict. It needs no nonce, so nothing goes
// wrong when a node restarts with an old disk or none. One thread at a time may use it.
class Authenticator {
 public:
  using Words = std::array<uint64_t, 4>;

  explicit Authenticator(const FabricKey& key);
  Authenticator(Authenticator&&) noexcept;
  Authenticator& operator=(Authenticator&&) noexcept;
  ~Authenticator();

  uint64_t tag(const Words& words);

  // A tag on `bytes` that is valid in no other `context`. The context must be the thing itself,
  // never a tag of it: two tags of 64 bits are equal by chance after about 2^32 of them.
  uint64_t tag(const Words& context, std::span<const std::byte> bytes);

 private:
  struct Primitives;
  std::unique_ptr<Primitives> primitives_;
};

}  // namespace weft
