#include "core/wire/kept_hashes.h"

#include <bit>

#include "core/base/cache.h"
#include "core/base/random.h"
#include "core/base/rounding.h"

namespace weft {
namespace {

// A shorter body is hashed about as quickly as its hash is found.
constexpr size_t kLeastBytes = 512;

}  // namespace

void KeptHashes::restart(uint64_t seed) {
  seed_ = seed;
  secret_.clear();
  entries_.clear();
}

// It begins a cache line, so that no load of it spans two. A longer one gives other fingerprints.
const std::byte* KeptHashes::secret_for(size_t bytes) {
  if (const size_t words = (round_up(bytes, kCacheLine) + kCacheLine) / sizeof(uint64_t);
      secret_.size() < words) {
    secret_.resize(words);
    Random random(seed_);
    for (uint64_t& word : secret_) word = random.next();
    entries_.assign(kEntries, {});
  }
  const auto* first = reinterpret_cast<const std::byte*>(secret_.data());
  return first + -std::bit_cast<uintptr_t>(first) % kCacheLine;
}

Tag KeptHashes::tag(Gmac& gmac, NodeId destination, const Gmac::Nonce& nonce,
                    std::span<const std::byte> header, std::span<const std::byte> body,
                    SideWork side) {
  BodyHasher* const hasher = gmac.body_hasher();
  if (hasher == nullptr || body.size() < kLeastBytes) return gmac.tag(nonce, header, body, side);
  const std::byte* const secret = secret_for(body.size());
  Entry& entry = entries_[std::bit_cast<uintptr_t>(body.data()) / body.size() % kEntries];
  // A digest takes a third longer than a tag, and most payloads have one receiver. What goes to the
  // same host again is nearly always the next call's.
  if (entry.body != body.data() || entry.bytes != body.size() ||
      entry.first_sent_to == destination) {
    entry = {body.data(), static_cast<uint32_t>(body.size()), destination};
    return gmac.tag(nonce, header, body, side);
  }
  if (entry.has_digest && entry.digest.fingerprint == hasher->fingerprint(body, secret, side)) {
    ++reuses_;
  } else {
    entry.digest = hasher->digest(body, secret, side);
    entry.has_digest = true;
  }
  if (side.sum != nullptr) *side.sum = entry.digest.sum;
  return hasher->tag_by_digest(nonce, header, body.size(), entry.digest);
}

}  // namespace weft
