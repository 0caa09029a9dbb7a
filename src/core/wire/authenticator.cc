#include "core/wire/authenticator.h"

#include "core/base/check.h"
#include "core/wire/bytes.h"

namespace weft {
namespace {

// The destination is not in our header. Putting it in the nonce brings it under the tag all the
// same, so a packet that is steered to another host fails there.
Gmac::Nonce nonce_of(NodeId source, NodeId destination, uint32_t counter) {
  Gmac::Nonce nonce;
  ByteWriter writer(nonce.data());
  writer.put(source.bits());
  writer.put(destination.bits());
  writer.put(uint64_t{counter});
  return nonce;
}

}  // namespace

Authenticator::Authenticator(const KeyRing& keys, NodeId self, uint64_t entropy,
                             uint32_t first_counter)
    : self_(self), next_{keys.sending, entropy & TagParameters::kSessionMask, first_counter} {
  for (int number = 0; number < KeyRing::kNumbers; ++number) {
    const std::optional<FabricKey>& key = keys.accepted[number];
    if (key) derivers_[number].emplace(key->derive("packets").bytes);
  }
  WEFT_CHECK(derivers_.at(keys.sending).has_value());
}

// NIST SP 800-108 in counter mode, with CMAC.
void Authenticator::derive(SessionKey& key, NodeId source, const TagParameters& parameters) {
  AesBlock input;
  ByteWriter writer(input.data());
  writer.put(uint8_t{1});  // The first block of output, and the only one.
  writer.put_text("W2");   // The label.
  writer.put(uint8_t{0});
  writer.put(source.bits());
  writer.put(parameters.session);
  writer.put(uint16_t{8 * sizeof(AesBlock)});
  key.gmac.set_key(derivers_[parameters.key_number]->of(input));
  key.source = source;
  key.key_number = parameters.key_number;
  key.session = parameters.session;
  ++keys_derived_;
}

TagParameters Authenticator::next_parameters() {
  const TagParameters parameters = next_;
  // At 400 Gb/s the counter runs out every six minutes.
  if (++next_.counter == 0) next_.session = (next_.session + 1) & TagParameters::kSessionMask;
  return parameters;
}

Tag Authenticator::tag(const TagParameters& parameters, NodeId destination,
                       std::span<const std::byte> header, std::span<const std::byte> body) {
  if (!own_.is_for(self_, parameters)) derive(own_, self_, parameters);
  return own_.gmac.tag(nonce_of(self_, destination, parameters.counter), header, body);
}

bool Authenticator::verify(const Tag& tag, const TagParameters& parameters, NodeId source,
                           std::span<const std::byte> header, std::span<const std::byte> body) {
  if (!derivers_.at(parameters.key_number)) return false;
  const auto is_made_with = [&](SessionKey& key) {
    return are_equal(tag, key.gmac.tag(nonce_of(source, self_, parameters.counter), header, body));
  };
  const size_t index = source.index() % kMostCachedKeys;
  if (index < cache_.size() && cache_[index] && cache_[index]->is_for(source, parameters)) {
    return is_made_with(*cache_[index]);
  }

  // Derivations are not rationed, because a stranger could then use up the ration and shut out a
  // peer that has just restarted.
  if (!candidate_) candidate_ = std::make_unique<SessionKey>();
  if (!candidate_->is_for(source, parameters)) derive(*candidate_, source, parameters);
  if (!is_made_with(*candidate_)) return false;
  if (index >= cache_.size()) cache_.resize(index + 1);
  std::swap(cache_[index], candidate_);
  return true;
}

}  // namespace weft
