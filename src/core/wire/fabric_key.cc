#include "core/wire/fabric_key.h"

#include <fmt/format.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <charconv>
#include <cstdint>
#include <cstring>

#include "core/base/check.h"

namespace weft {

std::optional<FabricKey> FabricKey::parse(std::string_view text) {
  text = text.substr(0, text.find_last_not_of(" \t\r\n") + 1);
  FabricKey key;
  if (text.size() != 2 * key.bytes.size()) return std::nullopt;
  const char* digits = text.data();
  for (std::byte& byte : key.bytes) {
    uint8_t value = 0;
    if (std::from_chars(digits, digits + 2, value, 16).ptr != digits + 2) return std::nullopt;
    byte = std::byte{value};
    digits += 2;
  }
  return key;
}

std::string FabricKey::to_text() const {
  std::string text;
  for (std::byte byte : bytes) text += fmt::format("{:02x}", std::to_integer<int>(byte));
  return text;
}

FabricKey FabricKey::derive(std::string_view purpose) const {
  FabricKey derived;
  WEFT_CHECK(HMAC(EVP_sha256(), bytes.data(), static_cast<int>(bytes.size()),
                  reinterpret_cast<const unsigned char*>(purpose.data()), purpose.size(),
                  reinterpret_cast<unsigned char*>(derived.bytes.data()), nullptr) != nullptr);
  return derived;
}

uint64_t FabricKey::hash(std::string_view text) const {
  uint64_t word = 0;
  std::memcpy(&word, derive(text).bytes.data(), sizeof word);
  return word;
}

uint64_t FabricKey::predecessors_mark() const {
  uint64_t word = 0;
  std::memcpy(&word, bytes.data(), sizeof word);
  return word;
}

void FabricKey::succeed(const FabricKey& predecessor) {
  const uint64_t word = predecessor.mark();
  std::memcpy(bytes.data(), &word, sizeof word);
}

}  // namespace weft
